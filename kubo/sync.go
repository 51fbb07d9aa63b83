package kubo

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/adapter"
	"github.com/keysweep/keysweep/internal/node"
)

// Sync is the announcer's, with the removals that an incomplete listing must not delay, and the end of a
// backup's staleness. Calls must not overlap.
func (a *blockAnnouncer) Sync(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) (node.SyncResult, error) {
	// Nothing is announced before the keys of the previous strategy are gone. A block that stays
	// unreadable must not prolong that, so the keys that only it may link to are removed with them.
	skipsUnreadable := a.hadUnreadableBlock && a.hasNewStrategy && a.isWaitingForSync.Load()
	var listingErr, removalErr error
	initialTotals := a.Stats().Totals
	// A removal wins over the running sync, also if the block has been added again before the listing.
	var returnedKeys []multihash.Multihash
	a.setRemovedDuringSync(map[[16]byte]bool{})
	defer a.setRemovedDuringSync(nil)
	result, err := a.Node.Sync(ctx, func(yield func(multihash.Multihash, error) bool) {
		for key, err := range keys {
			if listingErr = err; skipsUnreadable && errors.As(err, new(unreadableBlockError)) {
				return
			}
			// The additions that follow the error may wait for a backlog.
			if err != nil && !errors.Is(err, context.Canceled) && ctx.Err() == nil {
				removalErr = a.removeBlockedKeys(ctx)
			}
			if unreadable, _ := errors.AsType[unreadableBlockError](err); unreadable.formerKeys != nil && len(*unreadable.formerKeys) > 0 && a.hasCurrentKeys() {
				a.listKeysExcept(ctx, *unreadable.formerKeys, yield)
				return
			}
			if err == nil && a.wasRemovedDuringSync(key) {
				returnedKeys = append(returnedKeys, slices.Clone(key))
			}
			if !yield(key, err) {
				return
			}
		}
	})
	unreadable, isUnreadable := errors.AsType[unreadableBlockError](listingErr)
	a.hadUnreadableBlock = a.hadUnreadableBlock || isUnreadable
	if !isUnreadable {
		if err == nil {
			err = a.resumeAfterSync(ctx)
		}
		if err == nil {
			err = a.provideBatches(ctx, returnedKeys)
		}
		return result, errors.Join(err, removalErr)
	}
	if err == nil && skipsUnreadable {
		err = fmt.Errorf("the keys below an unreadable block are not announced: %w", unreadable)
	} else if err == nil {
		err = fmt.Errorf("listing is incomplete, so only the keys of unpinned content were removed: %w", unreadable)
	}
	// The listing's error hides that of the additions, which the totals show.
	totals := a.Stats().Totals
	if errors.Is(err, unreadable) && ctx.Err() == nil && totals.RefusedKeys == initialTotals.RefusedKeys && totals.DiskErrors == initialTotals.DiskErrors &&
		a.provideBatches(ctx, returnedKeys) == nil {
		err = savedListingError{err}
	}
	return result, errors.Join(err, removalErr)
}

// hasCurrentKeys reports whether the saved keys can stand for those below an unreadable block. A sync without an error would end each of these states.
func (a *blockAnnouncer) hasCurrentKeys() bool {
	stats := a.Stats()
	return !a.isWaitingForSync.Load() && stats.Stale == nil && len(stats.Damage) == 0
}

// listKeysExcept yields the saved keys whose digestKey is not in excluded.
func (a *blockAnnouncer) listKeysExcept(ctx context.Context, excluded digestSet, yield func(multihash.Multihash, error) bool) {
	for key, err := range a.Keys(ctx) {
		if (err != nil || !excluded[digestKey(key)]) && !yield(key, err) {
			return
		}
	}
}

// savedListingError tells the adapter that only the keys below an unreadable block are not saved.
type savedListingError struct{ error }

func (e savedListingError) Unwrap() error { return e.error }

func (savedListingError) HasSavedReachableKeys() {}

func (a *blockAnnouncer) provideBatches(ctx context.Context, keys []multihash.Multihash) error {
	for batch := range slices.Chunk(keys, maxPendingDeletes) {
		if err := a.Provide(ctx, batch...); err != nil {
			return fmt.Errorf("save the keys of blocks that were deleted and added again: %w", err)
		}
	}
	return nil
}

// newKeySource returns the listing of lister, which ends by removing the keys that a denylist has kept out of it.
// Omitting them is not enough: a provide in the minute before the listing, when the rule may not have existed, wins over the sync.
func (a *blockAnnouncer) newKeySource(lister strategyLister) adapter.KeySource {
	return func(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
		return func(yield func(multihash.Multihash, error) bool) {
			lister, withheld := lister, map[cid.Cid]bool{}
			lister.onWithheld = func(block cid.Cid) { withheld[block] = true }
			for key, err := range lister.listKeys(ctx, a.Keys) {
				// After an error, Sync removes all blocked keys.
				if !yield(key, err) || err != nil {
					return
				}
			}
			for batch := range slices.Chunk(slices.Collect(maps.Keys(withheld)), maxPendingDeletes) {
				if err := a.removeWithheld(ctx, batch); err != nil {
					yield(nil, fmt.Errorf("remove the keys on a denylist: %w", err))
					return
				}
			}
		}
	}
}

// removeWithheld removes the keys of those candidates that a denylist still blocks.
func (a *blockAnnouncer) removeWithheld(ctx context.Context, candidates []cid.Cid) error {
	a.removalMutex.Lock()
	defer a.removalMutex.Unlock()
	var keys []multihash.Multihash
	for _, candidate := range candidates {
		if node.ValidateKey(candidate.Hash()) == nil && a.denylists.isWithheld(candidate) {
			keys = append(keys, candidate.Hash())
		}
	}
	return a.Remove(ctx, keys...)
}

// removeBlockedKeys removes the saved keys that a denylist blocks.
func (a *blockAnnouncer) removeBlockedKeys(ctx context.Context) error {
	rules := a.denylists.loadSnapshot()
	if rules.isEmpty() {
		return nil
	}
	return a.visitSavedKeys(ctx, func(keys []multihash.Multihash) error {
		if keys = slices.DeleteFunc(keys, func(key multihash.Multihash) bool { return !rules.isKeyBlocked(key) }); len(keys) == 0 {
			return nil
		}
		return a.Remove(ctx, keys...)
	})
}

// visitSavedKeys passes all saved keys to visit, in batches of at most maxPendingDeletes.
func (a *blockAnnouncer) visitSavedKeys(ctx context.Context, visit func([]multihash.Multihash) error) error {
	var batch []multihash.Multihash
	for key, err := range a.Keys(ctx) {
		if err == nil && len(batch) == maxPendingDeletes {
			err, batch = visit(batch), nil
		}
		if err != nil {
			return err
		}
		batch = append(batch, key)
	}
	return visit(batch)
}
