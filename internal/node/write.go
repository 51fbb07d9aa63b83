package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node/priority"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// maxForegroundKeys is the size of the largest call for which background work yields. Larger ones are bulk loads.
const maxForegroundKeys = 1000

// bulkStallDelay is several times the duration of a bulk call on a node that keeps up.
const bulkStallDelay = time.Second

// maxPooledKeys is the length of the longest list that bulkKeyLists keeps.
const maxPooledKeys = 1 << 17

// bulkKeyLists holds empty *[][]byte values for writeKeys.
var bulkKeyLists = sync.Pool{New: func() any { return new([][]byte) }}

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
	results, err := n.provideKeys(ctx, []catalog.Share{{KeyCount: len(keys)}}, keys, options)
	if err != nil {
		return ProvideResult{}, err
	}
	return results[0], nil
}

// provideKeys returns a result for each of shares, which divide keys.
func (n *Node) provideKeys(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, options ProvideOptions) ([]ProvideResult, error) {
	saved, keyCount := slices.Clone(shares), 0
	err := n.writeKeys(ctx, writeConfirmed, keys, func(ctx context.Context, w *write, rawKeys [][]byte) error {
		rawKeys = dropIdentityKeys(saved, rawKeys)
		if keyCount = len(rawKeys); len(shares) == 1 {
			w.refusedKeyCount = keyCount
		}
		return w.putKeys(ctx, saved, rawKeys, options)
	})
	if err != nil {
		return nil, err
	}
	n.totals.providedKeys.Add(uint64(keyCount))
	results := make([]ProvideResult, len(shares))
	for index, share := range saved {
		results[index] = ProvideResult{
			Added: int64(share.Counts.Changed), Unchanged: int64(share.KeyCount - share.Counts.Changed - share.Counts.Denied),
			Skipped: int64(shares[index].KeyCount - share.KeyCount), Denied: int64(share.Counts.Denied),
		}
	}
	return results, nil
}

// dropIdentityKeys removes the identity multihashes from keys and from the key counts of shares, in place.
func dropIdentityKeys(shares []catalog.Share, keys [][]byte) [][]byte {
	kept := keys[:0]
	for index, share := range shares {
		own := slices.DeleteFunc(keys[:share.KeyCount], isIdentity)
		kept, keys, shares[index].KeyCount = append(kept, own...), keys[share.KeyCount:], len(own)
	}
	return kept
}

// putKeys saves keys, and reserves admission for those that are not saved yet.
func (w *write) putKeys(ctx context.Context, shares []catalog.Share, keys [][]byte, options ProvideOptions) error {
	hasPriority, isCombined := options.Priority, len(shares) > 1
	_, err := w.node.store.Write(ctx, keys, &catalog.Request{Operation: catalog.PutKeys, Shares: shares, Admit: func(newKeyCount int) (err error) {
		hasPriority, err = w.reserved.reserve(ctx, capacity.Request{
			KeyCount: newKeyCount, IsSmall: isCombined || len(keys) <= capacity.MaxSmallCallKeys, IsMarked: options.Priority, IsProvisional: isCombined,
		})
		return err
	}})
	if err == nil && hasPriority {
		w.node.overlays.prioritizeKeys(keys, options.Priority)
	}
	return err
}

// Remove is RemoveKeys without counts.
func (n *Node) Remove(ctx context.Context, keys ...multihash.Multihash) error {
	_, err := n.RemoveKeys(ctx, keys)
	return err
}

// RemoveKeys stops announcing keys, all or none, and succeeds once that is synced to disk.
func (n *Node) RemoveKeys(ctx context.Context, keys []multihash.Multihash) (RemoveResult, error) {
	results, err := n.removeKeys(ctx, []catalog.Share{{KeyCount: len(keys)}}, keys)
	if err != nil {
		return RemoveResult{}, err
	}
	return results[0], nil
}

// removeKeys returns a result for each of shares, which divide keys.
func (n *Node) removeKeys(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash) ([]RemoveResult, error) {
	shares = slices.Clone(shares)
	if err := n.writeKeys(ctx, writeUnconfirmed, keys, func(ctx context.Context, _ *write, rawKeys [][]byte) error {
		_, err := n.store.Write(ctx, rawKeys, &catalog.Request{Operation: catalog.DeleteKeys, Shares: shares})
		return err
	}); err != nil {
		return nil, err
	}
	n.totals.removedKeys.Add(uint64(len(keys)))
	results := make([]RemoveResult, len(shares))
	for index, share := range shares {
		counts := share.Counts
		results[index] = RemoveResult{Removed: int64(counts.Changed), Absent: int64(share.KeyCount - counts.Changed - counts.Held), Held: int64(counts.Held)}
	}
	return results, nil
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

// writeKeys validates keys and passes them to apply, within runWrite. apply must not retain its list.
func (n *Node) writeKeys(ctx context.Context, kind writeKind, keys []multihash.Multihash, apply func(context.Context, *write, [][]byte) error) error {
	list := new([][]byte)
	if len(keys) <= maxForegroundKeys {
		defer n.scheduler.StartForegroundCall()()
	} else {
		defer yieldIfStalled(n.scheduler)()
		if len(keys) <= maxPooledKeys {
			list = bulkKeyLists.Get().(*[][]byte)
			defer bulkKeyLists.Put(list)
		}
	}
	*list = slices.Grow(*list, len(keys))
	rawKeys := (*list)[:len(keys)]
	defer clear(rawKeys)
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
