package denials

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	// maxSkippedEntries bounds the entries without keys of a shard that its next owner has to read again.
	maxSkippedEntries = 32
	// keptResults is for how many entries an Applier remembers what they changed.
	keptResults = 1024
	// unfoldedEntries is how many of a shard's last entries get a commit and a Result of their own at the start of a term. Their calls may still wait.
	unfoldedEntries = 8
	// maxFoldedKeys is the key count at which a commit takes no further entry.
	maxFoldedKeys = 50_000
)

// Shard is the part of node.ClusterNode that applies the log.
type Shard interface {
	DenyLogged(ctx context.Context, keys []multihash.Multihash, index uint64, deniedAt time.Time) (node.DenyResult, error)
	AllowLogged(ctx context.Context, keys []multihash.Multihash, index uint64) (node.AllowResult, error)
	ChangeLogged(ctx context.Context, changes map[string]catalog.DenialChange, index uint64) error
	GetDenialLogIndex(ctx context.Context) (uint64, error)
	Denials(ctx context.Context) iter.Seq2[node.DeniedKey, error]
}

// Result is what an entry has changed in a shard. It is zero if an earlier owner has applied the entry, or StartApplier has folded it.
type Result struct {
	Deny  node.DenyResult
	Allow node.AllowResult
}

// Applier applies the log to a shard during one term of its owner. It is safe for concurrent use.
type Applier struct {
	log   *Log
	shard Shard
	scope keyspace.Prefix

	// lock guards the rest. applied is the last entry that was applied or skipped, and committed the shard's own index.
	lock               chan struct{}
	applied, committed uint64
	results            map[uint64]Result
}

// StartApplier applies every entry that exists. The shard must take no write and send no record before it has returned.
func StartApplier(ctx context.Context, log *Log, shard Shard, scope keyspace.Prefix) (*Applier, error) {
	committed, err := shard.GetDenialLogIndex(ctx)
	if err != nil {
		return nil, err
	}
	// The listing includes the entry at committed, and finds a checkpoint that the shard has begun to apply.
	head, _, _, err := log.readIndices(ctx, max(committed, 1)-1)
	if err != nil {
		return nil, err
	} else if head < committed {
		// The shard would ignore the next entries.
		return nil, fmt.Errorf("the bucket's denial log ends at entry %d, but the shard has applied entry %d", head, committed)
	}
	a := &Applier{log: log, shard: shard, scope: scope, lock: make(chan struct{}, 1), applied: committed, committed: committed, results: map[uint64]Result{}}
	for isDone := false; !isDone && err == nil; {
		if isDone, err = a.foldEntries(ctx, head); errors.Is(err, errCompacted) {
			err = a.applyCheckpoint(ctx)
		}
	}
	if err == nil {
		_, err = a.ApplyDenials(ctx, head)
	}
	return a, err
}

// foldEntries applies the next entries in one commit. isDone tells that at most unfoldedEntries with keys of the shard remain up to head.
func (a *Applier) foldEntries(ctx context.Context, head uint64) (isDone bool, _ error) {
	type scopedEntry struct {
		entry
		index uint64
	}
	var unfolded []scopedEntry
	changes, lastFolded, index := map[string]catalog.DenialChange{}, a.applied, a.applied+1
	for ; index <= head && len(changes) < maxFoldedKeys; index++ {
		next, err := a.log.readEntry(ctx, index)
		if err != nil {
			return false, err
		} else if keys := next.selectKeys(a.scope); len(keys) > 0 {
			unfolded = append(unfolded, scopedEntry{entry{IsAllow: next.IsAllow, Time: next.Time, Keys: keys}, index})
		}
		if len(unfolded) > unfoldedEntries {
			unfolded[0].foldInto(changes)
			lastFolded, unfolded = unfolded[0].index, unfolded[1:]
		}
	}
	if lastFolded > a.applied {
		if err := a.shard.ChangeLogged(ctx, changes, lastFolded); err != nil {
			return false, err
		}
		a.applied, a.committed = lastFolded, lastFolded
	}
	return index > head, nil
}

// foldInto adds e to the changes of the entries before it.
func (e *entry) foldInto(changes map[string]catalog.DenialChange) {
	for _, key := range e.Keys {
		change, isChanged := changes[string(key)]
		if !e.IsAllow && (!isChanged || change.IsAllowed) {
			change.DeniedAt = e.Time
		}
		change.IsAllowed = e.IsAllow
		changes[string(key)] = change
	}
}

// ApplyDenials returns once the shard has committed the entries up to index, with the result of that one.
func (a *Applier) ApplyDenials(ctx context.Context, index uint64) (Result, error) {
	if err := lock(ctx, a.lock); err != nil {
		return Result{}, err
	}
	defer func() { <-a.lock }()
	for a.applied < index {
		err := a.applyEntry(ctx, a.applied+1, a.applied+1 == index)
		if errors.Is(err, errCompacted) {
			err = a.applyCheckpoint(ctx)
		} else if err == nil {
			a.applied++
		}
		if err != nil {
			return Result{}, err
		}
	}
	return a.results[index], nil
}

func (a *Applier) applyEntry(ctx context.Context, index uint64, isLast bool) error {
	next, err := a.log.readEntry(ctx, index)
	if err != nil {
		return err
	}
	var result Result
	delete(a.results, index-keptResults)
	switch keys := next.selectKeys(a.scope); {
	case len(keys) == 0 && (!isLast || index-a.committed < maxSkippedEntries):
		return nil
	case next.IsAllow:
		result.Allow, err = a.shard.AllowLogged(ctx, keys, index)
	default:
		result.Deny, err = a.shard.DenyLogged(ctx, keys, index, next.Time)
	}
	if err == nil {
		a.committed, a.results[index] = index, result
	}
	return err
}

// applyCheckpoint makes the shard's denials those of the newest checkpoint. Of the entries that it skips, none with a key of the shard was confirmed
// for its provider. Denials of a denylist are no part of the log, and stay.
func (a *Applier) applyCheckpoint(ctx context.Context) error {
	state, index, err := a.log.readCheckpoint(ctx)
	if err != nil {
		return err
	}
	// The index tells whether an earlier attempt has committed.
	if a.committed, err = a.shard.GetDenialLogIndex(ctx); err != nil {
		return err
	}
	isMissing := map[string]bool{}
	for _, key := range state.selectKeys(a.scope) {
		isMissing[string(key)] = true
	}
	var allowed, denied []multihash.Multihash
	for existing, err := range a.shard.Denials(ctx) {
		if err != nil {
			return err
		} else if !existing.IsFromList && !isMissing[string(existing.Key)] {
			allowed = append(allowed, existing.Key)
		} else if !existing.IsFromList {
			delete(isMissing, string(existing.Key))
		}
	}
	for key := range isMissing {
		denied = append(denied, []byte(key))
	}
	// One entry cannot both allow and deny, so there is an index for each step.
	if len(denied) == 0 {
		_, err = a.shard.AllowLogged(ctx, allowed, index)
	} else if len(allowed) > 0 {
		_, err = a.shard.AllowLogged(ctx, allowed, a.committed+1)
	}
	if err == nil && len(denied) > 0 {
		_, err = a.shard.DenyLogged(ctx, denied, index, state.Time)
	}
	if err == nil {
		a.applied, a.committed = index, index
		clear(a.results)
	}
	return err
}
