package adapter

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
)

// maxListingDelay bounds how long a periodic sync waits before it lists keys.
const maxListingDelay = time.Minute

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
	for requests := p.syncRequests; ; requests = nil {
		select {
		case requests <- reply:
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
			// The sync that follows saves the keys again, and reports an error that persists.
			_ = p.saveListedKeys(1, p.announcer.Provide)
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
		case !errors.Is(err, errNoKeySource):
			retryDelay = min(2*retryDelay, timing.Grace())
			p.logger.Error("sync with the key source failed", "error", err, "retry_in", retryDelay)
			dueAt = time.Now().Add(retryDelay)
		}
	}
}

// saveListedKeys passes up to batchCount batches of listed keys to save, also those that precede an error.
func (p *Provider) saveListedKeys(batchCount int, save saveFunc) (listingErr error) {
	var keys []multihash.Multihash
	for key, err := range p.listKeys {
		if listingErr = err; err != nil {
			break
		}
		if keys = append(keys, bytes.Clone(key)); len(keys) == maxBatchKeys {
			if err := save(p.lifetime, keys...); err != nil || batchCount == 1 {
				return err
			}
			keys, batchCount = keys[:0], batchCount-1
		}
	}
	if len(keys) == 0 {
		return listingErr
	}
	return errors.Join(listingErr, save(p.lifetime, keys...))
}

// runSync starts a sync, which lists keys once waitForListing has returned nil, and records its outcome.
func (p *Provider) runSync(waitForListing func() error) (outcome syncOutcome) {
	unsavedKeyCount, refusedKeyCount := p.unsavedKeys.Load(), p.announcer.Stats().Totals.RefusedKeys
	outcome.result, outcome.err = p.announcer.Sync(p.lifetime, func(yield func(multihash.Multihash, error) bool) {
		if err := waitForListing(); err != nil {
			yield(nil, err)
			return
		}
		p.listKeys(yield)
	})
	switch {
	case outcome.err == nil:
		p.updateUnsavedCount(func(count int64) int64 { return count - unsavedKeyCount })
		p.lastSync.Store(&SyncStatus{CompletedAt: time.Now()})
	case !errors.Is(outcome.err, context.Canceled) && !errors.Is(outcome.err, errNoKeySource):
		p.lastSync.Store(&SyncStatus{CompletedAt: p.lastSync.Load().CompletedAt, Error: outcome.err.Error()})
	}
	if outcome.err != nil {
		// The sync was also refused the keys of writes that failed before a restart.
		refusedKeyCount = p.announcer.Stats().Totals.RefusedKeys - refusedKeyCount
		p.updateUnsavedCount(func(count int64) int64 { return max(count, int64(refusedKeyCount)) })
	}
	if errors.Is(outcome.err, errIncompleteListing) {
		// A failed sync may drop listed keys, and the source's error may be permanent. That error is already reported.
		_ = p.saveListedKeys(math.MaxInt, p.saveAfterBacklog)
	}
	return outcome
}

func (p *Provider) runRequestedSync(reply chan<- syncOutcome) error {
	outcome := p.runSync(func() error { return nil })
	reply <- outcome
	return outcome.err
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
