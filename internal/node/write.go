package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node/priority"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// maxForegroundKeys is the size of the largest call for which background work yields. Larger ones are bulk loads.
const maxForegroundKeys = 1000

// bulkStallDelay is several times the duration of a bulk call on a node that keeps up.
const bulkStallDelay = time.Second

// ProvideOptions configures ProvideKeys.
type ProvideOptions struct {
	// Priority announces the keys ahead of a backlog, also those that were saved earlier and still
	// wait. A backlog does not refuse them. It applies to at most 65,536 waiting keys,
	// and to no more than the link carries in a grace.
	Priority bool
}

// ProvideResult counts the keys of a provide. The counts add up to the number of keys in the call.
type ProvideResult struct {
	Added int64 `json:"added"`
	// Unchanged counts the keys that were already saved, and repeats within the call.
	Unchanged int64 `json:"unchanged"`
	// Skipped counts identity multihashes, which are never saved.
	Skipped int64 `json:"skipped"`
	// Denied counts the distinct keys that were not saved because of Deny.
	Denied int64 `json:"denied,omitzero"`
}

// RemoveResult counts the keys of a remove. The counts add up to the number of keys in the call.
type RemoveResult struct {
	Removed int64 `json:"removed"`
	// Absent counts the keys that were not saved, and repeats within the call.
	Absent int64 `json:"absent"`
	// Held counts the distinct keys that stay announced, because a dataset holds them.
	Held int64 `json:"held,omitzero"`
}

// Provide is ProvideKeys without options and counts.
func (n *Node) Provide(ctx context.Context, keys ...multihash.Multihash) error {
	_, err := n.ProvideKeys(ctx, keys, ProvideOptions{})
	return err
}

// ProvideKeys saves keys, all or none, and succeeds once they are synced to disk.
func (n *Node) ProvideKeys(ctx context.Context, keys []multihash.Multihash, options ProvideOptions) (ProvideResult, error) {
	return n.provideKeys(ctx, catalog.Call{}, keys, options)
}

func (n *Node) provideKeys(ctx context.Context, call catalog.Call, keys []multihash.Multihash, options ProvideOptions) (result ProvideResult, err error) {
	var counts keystore.Counts
	var keyCount int
	err = n.writeKeys(ctx, writeConfirmed, keys, func(ctx context.Context, w *write, rawKeys [][]byte) (err error) {
		rawKeys = slices.DeleteFunc(rawKeys, isIdentity)
		keyCount, w.refusedKeyCount = len(rawKeys), len(rawKeys)
		counts, err = w.putKeys(ctx, call, rawKeys, options)
		return err
	})
	if err != nil {
		return result, err
	}
	n.totals.providedKeys.Add(uint64(keyCount))
	return ProvideResult{
		Added: int64(counts.Changed), Unchanged: int64(keyCount - counts.Changed - counts.Denied),
		Skipped: int64(len(keys) - keyCount), Denied: int64(counts.Denied),
	}, nil
}

// putKeys saves keys, and reserves admission for those that are not saved yet.
func (w *write) putKeys(ctx context.Context, call catalog.Call, keys [][]byte, options ProvideOptions) (counts keystore.Counts, err error) {
	hasPriority := options.Priority
	counts, err = w.node.store.Write(ctx, keys, &catalog.Request{Operation: catalog.PutKeys, Call: call, Admit: func(newKeyCount int) (err error) {
		request := capacity.Request{KeyCount: newKeyCount, IsSmall: len(keys) <= capacity.MaxSmallCallKeys, IsMarked: options.Priority}
		hasPriority, err = w.reserved.reserve(ctx, request)
		return err
	}})
	if err == nil && hasPriority {
		w.node.overlays.prioritizeKeys(keys, options.Priority)
	}
	return counts, err
}

// Remove is RemoveKeys without counts.
func (n *Node) Remove(ctx context.Context, keys ...multihash.Multihash) error {
	_, err := n.RemoveKeys(ctx, keys)
	return err
}

// RemoveKeys stops announcing keys, all or none, and succeeds once that is synced to disk.
func (n *Node) RemoveKeys(ctx context.Context, keys []multihash.Multihash) (RemoveResult, error) {
	return n.removeKeys(ctx, catalog.Call{}, keys)
}

func (n *Node) removeKeys(ctx context.Context, call catalog.Call, keys []multihash.Multihash) (result RemoveResult, err error) {
	err = n.writeKeys(ctx, writeUnconfirmed, keys, func(ctx context.Context, _ *write, rawKeys [][]byte) error {
		counts, err := n.store.Write(ctx, rawKeys, &catalog.Request{Operation: catalog.DeleteKeys, Call: call})
		if err == nil {
			n.totals.removedKeys.Add(uint64(len(keys)))
			result = RemoveResult{Removed: int64(counts.Changed), Absent: int64(len(keys) - counts.Changed - counts.Held), Held: int64(counts.Held)}
		}
		return err
	})
	return result, err
}

// yieldIfStalled makes background work take turns while a bulk call is older than bulkStallDelay. The committer and the
// flusher otherwise queue behind hundreds of transfers at every wake-up. The caller calls endCall when its call ends.
func yieldIfStalled(scheduler *priority.Scheduler) (endCall func()) {
	ended, stopped := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(bulkStallDelay, func() {
		defer close(stopped)
		for {
			// A call that stayed open would pause the background work instead.
			scheduler.StartForegroundCall()()
			select {
			case <-ended:
				return
			case <-time.After(bulkStallDelay / 2):
			}
		}
	})
	return func() {
		if close(ended); !timer.Stop() {
			<-stopped
		}
	}
}

// writeKeys validates keys and passes them to apply, within runWrite.
func (n *Node) writeKeys(ctx context.Context, kind writeKind, keys []multihash.Multihash, apply func(context.Context, *write, [][]byte) error) error {
	if len(keys) <= maxForegroundKeys {
		defer n.scheduler.StartForegroundCall()()
	} else {
		defer yieldIfStalled(n.scheduler)()
	}
	rawKeys := make([][]byte, len(keys))
	for index, key := range keys {
		if err := ValidateKey(key); err != nil {
			return fmt.Errorf("keys[%d]: %w", index, err)
		}
		rawKeys[index] = key
	}
	return n.runWrite(ctx, write{kind: kind}, func(ctx context.Context, w *write) error { return apply(ctx, w, rawKeys) })
}

// Backup writes a consistent, verified copy of the keystore into directory while the node runs.
func (n *Node) Backup(ctx context.Context, directory string) error {
	return n.runCall(ctx, func(ctx context.Context) error {
		if err := n.store.Backup(ctx, filepath.Join(directory, keystoreDirectory)); err != nil {
			return err
		}
		return ownership.CopyStateToBackup(durable.Directory{FS: n.fs, Path: n.config.DataDir}, durable.Directory{FS: n.fs, Path: directory}, n.self.String())
	})
}
