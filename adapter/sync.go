package adapter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ipfs/boxo/provider"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
)

// maxListingDelay bounds how long a periodic sync waits before it lists keys.
const maxListingDelay = time.Minute

var errNoKeyProvider = errors.New("no key provider: call SetKeyProvider first")

type syncOutcome struct {
	result keysweep.SyncResult
	err    error
}

// SetKeyProvider makes keyProvider the source of the saved set. Its first
// 100,000 keys are saved at once. A minute later, and then once per interval,
// the set is replaced by the keys that it lists. After a failed write or sync,
// the next sync starts within the grace. A nil keyProvider is ignored, as in boxo.
func (p *Provider) SetKeyProvider(keyProvider provider.KeyChanFunc) {
	if keyProvider == nil {
		return
	}
	p.keyProvider.Store(&keyProvider)
	sendSignal(p.keyProviderChanged)
}

// sendSignal sends on signals unless a signal is already pending.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// Reprovide replaces the saved set by the key provider's keys now. Unchanged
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
	timing := keysweep.Config{Interval: p.getInterval()}
	listingDelay := min(timing.Grace(), maxListingDelay)
	for dueAt := time.Now().Add(timing.Interval); p.lifetime.Err() == nil; {
		var outcome syncOutcome
		select {
		case <-p.keyProviderChanged:
			dueAt = time.Now()
			outcome.err = p.saveFirstKeys()
		case <-p.writeFailed:
			dueAt = time.Now().Add(min(time.Until(dueAt), timing.Grace()))
		case <-time.After(time.Until(dueAt)):
			dueAt = time.Now().Add(timing.Interval)
			outcome = p.runPeriodicSync(listingDelay)
		case reply := <-p.syncRequests:
			outcome = p.runRequestedSync(reply)
		case <-p.lifetime.Done():
		}
		if outcome.err != nil && !errors.Is(outcome.err, errNoKeyProvider) && p.lifetime.Err() == nil {
			p.logger.Error("sync with the key provider failed", "error", outcome.err, "retry_in", timing.Grace())
			dueAt = time.Now().Add(timing.Grace())
		}
	}
}

// saveFirstKeys saves one batch of listed keys, so that they do not wait for the listing delay.
func (p *Provider) saveFirstKeys() error {
	var keys []multihash.Multihash
	for key, err := range p.listKeys {
		if err != nil {
			return err
		}
		if keys = append(keys, key); len(keys) == maxBatchKeys {
			break
		}
	}
	return p.ProvideMany(p.lifetime, keys)
}

func (p *Provider) runRequestedSync(reply chan<- syncOutcome) (outcome syncOutcome) {
	outcome.result, outcome.err = p.announcer.Sync(p.lifetime, p.listKeys)
	reply <- outcome
	return outcome
}

// runPeriodicSync starts a sync listingDelay before it lists keys. A sync keeps
// the keys that are provided while it runs, so a key provided just before the
// listing, for example by a pin in progress, is not removed before it is
// announced. A request during the delay replaces the sync.
func (p *Provider) runPeriodicSync(listingDelay time.Duration) (outcome syncOutcome) {
	var reply chan<- syncOutcome
	outcome.result, outcome.err = p.announcer.Sync(p.lifetime, func(yield func(multihash.Multihash, error) bool) {
		if reply == nil {
			select {
			case <-time.After(listingDelay):
				p.listKeys(yield)
				return
			case reply = <-p.syncRequests:
			case <-p.lifetime.Done():
			}
		}
		yield(nil, context.Canceled)
	})
	if reply != nil {
		return p.runRequestedSync(reply)
	}
	return outcome
}

// listKeys is an iterator over the announceable keys of the key provider.
func (p *Provider) listKeys(yield func(multihash.Multihash, error) bool) {
	keyProvider := p.keyProvider.Load()
	if keyProvider == nil {
		yield(nil, errNoKeyProvider)
		return
	}
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	cids, err := (*keyProvider)(ctx)
	if err != nil {
		yield(nil, fmt.Errorf("start the key provider: %w", err))
		return
	}
	// The channel is drained after a cancellation too, because boxo's buffered provider blocks until then.
	stopped := false
	for listed := range cids {
		key := listed.Hash()
		if announceable, _ := checkKey(key); announceable && ctx.Err() == nil && !yield(key, nil) {
			stopped = true
			cancel()
		}
	}
	// A cancelled key provider closes its channel as if the listing were complete.
	if !stopped && ctx.Err() != nil {
		yield(nil, context.Cause(ctx))
	}
}
