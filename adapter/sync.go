package adapter

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
)

// maxListingDelay bounds how long a periodic sync waits before it lists keys.
const maxListingDelay = time.Minute

// preemptionPeriod separates the checks of preemptSync.
const preemptionPeriod = time.Second

var errPreempted = fmt.Errorf("the next sync replaces this one: %w", context.Canceled)

// SyncStatus tells how far the saved set may differ from the key source.
type SyncStatus struct {
	// CompletedAt is when the last successful sync ended. It is zero before the first.
	CompletedAt time.Time `json:"completed_at,omitzero"`
	// Error is why the last sync failed, or empty.
	Error string `json:"error,omitempty"`
	// UnsavedKeys counts the keys, repeats included, of the failed writes that no sync has covered yet.
	// It is at least the number of keys that the last sync could not save.
	UnsavedKeys int64 `json:"unsaved_keys"`
}

type syncOutcome struct {
	result keysweep.SyncResult
	err    error
}

// savedListingError is an error of Announcer.Sync, such as the Kubo plugin's, that came after every key that the source can reach was saved.
type savedListingError interface {
	error
	HasSavedReachableKeys()
}

// SyncStatus returns the state of the syncs without waiting.
func (p *Provider) SyncStatus() SyncStatus {
	status := *p.lastSync.Load()
	status.UnsavedKeys = p.unsavedKeys.Load()
	return status
}

// sendSignal sends on signals unless a signal is already pending.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// Reprovide replaces the saved set by the key source's keys now. Unchanged
// keys cause no traffic. If ctx ends, a sync that has started continues.
func (p *Provider) Reprovide(ctx context.Context) error {
	return p.requestSync(ctx).err
}

// Clear is Reprovide that returns the number of removed keys. It stands in for
// clearing a provide queue, which the announcer does not have.
func (p *Provider) Clear() int {
	return int(p.requestSync(context.Background()).result.Removed)
}

func (p *Provider) requestSync(ctx context.Context) syncOutcome {
	reply := make(chan syncOutcome, 1)
	p.waitingRequests.Add(1)
	stopWaiting := sync.OnceFunc(func() { p.waitingRequests.Add(-1) })
	defer stopWaiting()
	for requests := p.syncRequests; ; requests = nil {
		select {
		case requests <- reply:
			stopWaiting()
		case outcome := <-reply:
			return outcome
		case <-ctx.Done():
			return syncOutcome{err: context.Cause(ctx)}
		case <-p.lifetime.Done():
			return syncOutcome{err: context.Cause(p.lifetime)}
		}
	}
}

// runSyncLoop runs all syncs, one at a time, until Close.
func (p *Provider) runSyncLoop() {
	timing := keysweep.DefaultConfig()
	timing.Interval = p.getInterval()
	listingDelay := min(timing.Grace(), maxListingDelay)
	retryDelay := listingDelay
	for dueAt := time.Now().Add(timing.Interval); ; {
		var err error
		select {
		case <-p.keySourceChanged:
			p.saveFirstKeys(maxListingDelay)
			dueAt = time.Now()
			continue
		case <-p.writeFailed:
			dueAt = time.Now().Add(min(time.Until(dueAt), retryDelay))
			continue
		case <-time.After(time.Until(dueAt)):
			dueAt = time.Now().Add(timing.Interval)
			err = p.runPeriodicSync(listingDelay)
		case reply := <-p.syncRequests:
			err = p.runRequestedSync(reply)
		case <-p.lifetime.Done():
		}
		switch {
		case p.lifetime.Err() != nil:
			return
		case err == nil:
			retryDelay = listingDelay
		case errors.Is(err, errPreempted):
			dueAt = time.Now()
		case !errors.Is(err, errNoKeySource):
			retryDelay = min(2*retryDelay, timing.Grace())
			p.logger.Error("sync with the key source failed", "error", err, "retry_in", retryDelay)
			dueAt = time.Now().Add(retryDelay)
		}
	}
}

// saveFirstKeys saves up to maxBatchKeys listed keys. Its sync ends with an error, and so removes nothing.
// A provide would undo the removal of a key that the source listed before.
func (p *Provider) saveFirstKeys(addTimeout time.Duration) {
	// The sync that follows saves the keys again, and reports an error that persists.
	p.syncKeys(addTimeout, func(yield func(multihash.Multihash, error) bool) {
		keyCount := 0
		for key, err := range p.listKeys {
			if !yield(key, err) || err != nil {
				return
			}
			if keyCount++; keyCount == maxBatchKeys {
				break
			}
		}
		yield(nil, context.Canceled)
	})
}

// syncKeys runs one sync of the announcer, which preemptSync may end, and counts the keys that it was refused.
func (p *Provider) syncKeys(addTimeout time.Duration, keys iter.Seq2[multihash.Multihash, error]) (outcome syncOutcome) {
	ctx, cancel := context.WithCancelCause(p.lifetime)
	var watcher sync.WaitGroup
	watcher.Go(func() { p.preemptSync(ctx, cancel, addTimeout) })
	defer watcher.Wait()
	defer cancel(nil)
	refusedKeyCount := p.announcer.Stats().Totals.RefusedKeys
	if outcome.result, outcome.err = p.announcer.Sync(ctx, keys); outcome.err == nil {
		return outcome
	}
	if errors.Is(context.Cause(ctx), errPreempted) {
		outcome.err = errPreempted
	}
	// The sync was also refused the keys of writes that failed before a restart.
	refusedKeyCount = p.announcer.Stats().Totals.RefusedKeys - refusedKeyCount
	p.updateUnsavedCount(func(count int64) int64 { return max(count, int64(refusedKeyCount)) })
	return outcome
}

// preemptSync cancels a sync that is adding keys, for which it may wait as long as a backlog lasts, once another sync is
// requested or addTimeout has passed. The next sync then makes its removals, and adds the remaining keys.
func (p *Provider) preemptSync(ctx context.Context, cancel context.CancelCauseFunc, addTimeout time.Duration) {
	for addTime := time.Duration(0); ; {
		select {
		case <-time.After(preemptionPeriod):
		case <-ctx.Done():
			return
		}
		if p.announcer.Stats().Sync.Phase != "adding" {
			continue
		}
		if addTime > 0 && p.waitingRequests.Load() > 0 || addTime >= addTimeout {
			cancel(errPreempted)
		}
		addTime += preemptionPeriod
	}
}

// runSync starts a sync, which lists keys once waitForListing has returned nil, and records its outcome.
func (p *Provider) runSync(waitForListing func() error) (outcome syncOutcome) {
	unsavedKeyCount := p.unsavedKeys.Load()
	outcome = p.syncKeys(p.getInterval(), func(yield func(multihash.Multihash, error) bool) {
		if err := waitForListing(); err != nil {
			yield(nil, err)
			return
		}
		p.listKeys(func(key multihash.Multihash, err error) bool {
			// The sync may then wait for a backlog, and be preempted.
			if errors.Is(err, errIncompleteListing) && !errors.Is(err, context.Canceled) {
				p.recordSyncError(err)
			}
			return yield(key, err)
		})
	})
	if _, isSaved := errors.AsType[savedListingError](outcome.err); isSaved || outcome.err == nil {
		p.updateUnsavedCount(func(count int64) int64 { return count - unsavedKeyCount })
	}
	switch {
	case outcome.err == nil:
		p.lastSync.Store(&SyncStatus{CompletedAt: time.Now()})
	case !errors.Is(outcome.err, context.Canceled) && !errors.Is(outcome.err, errNoKeySource):
		p.recordSyncError(outcome.err)
	}
	return outcome
}

func (p *Provider) recordSyncError(err error) {
	p.lastSync.Store(&SyncStatus{CompletedAt: p.lastSync.Load().CompletedAt, Error: err.Error()})
}

// runRequestedSync runs syncs until one is not preempted, and then answers reply and the requests that preempted the others.
func (p *Provider) runRequestedSync(reply chan<- syncOutcome) error {
	removedCounts := map[chan<- syncOutcome]int64{reply: 0}
	for {
		outcome := p.runSync(func() error { return nil })
		for reply := range removedCounts {
			removedCounts[reply] += outcome.result.Removed
		}
		if !errors.Is(outcome.err, errPreempted) {
			for reply, removedCount := range removedCounts {
				outcome.result.Removed = removedCount
				reply <- outcome
			}
			return outcome.err
		}
		select {
		case reply := <-p.syncRequests:
			removedCounts[reply] = 0
		default:
		}
	}
}

// runPeriodicSync starts a sync listingDelay before it lists keys. A sync keeps
// the keys that are provided while it runs, so a key provided just before the
// listing, for example by a pin in progress, is not removed before it is
// announced. A request during the delay replaces the sync.
func (p *Provider) runPeriodicSync(listingDelay time.Duration) error {
	if p.keySource.Load() == nil {
		return errNoKeySource // A waiting sync would refuse those of the announcer's other users.
	}
	replacement := make(chan chan<- syncOutcome, 1)
	outcome := p.runSync(func() error {
		select {
		case <-time.After(listingDelay):
			return nil
		case reply := <-p.syncRequests:
			replacement <- reply
		case <-p.lifetime.Done():
		}
		return context.Canceled
	})
	select {
	case reply := <-replacement:
		return p.runRequestedSync(reply)
	default:
		return outcome.err
	}
}
