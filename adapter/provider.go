// Package adapter implements the content-providing interfaces of go-libp2p and
// boxo on a [keysweep.Announcer].
package adapter

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/boxo/provider"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/multiformats/go-multihash"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep"
)

const (
	// maxBatchKeys bounds the keys of one write.
	maxBatchKeys       = 100_000
	overloadRetryDelay = 250 * time.Millisecond
)

// Announcer is the part of [keysweep.Announcer] that a Provider uses.
// If the keys of Sync end with an error, it saves those before the error and removes none.
type Announcer interface {
	Provide(ctx context.Context, keys ...multihash.Multihash) error
	Sync(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) (keysweep.SyncResult, error)
	Resend(ctx context.Context, keys []multihash.Multihash) (keysweep.ResendResult, error)
	Stats() keysweep.Stats
}

// unsavedCountStore is an Announcer that keeps SyncStatus.UnsavedKeys across restarts, as that of the Kubo plugin does.
type unsavedCountStore interface {
	LoadUnsavedCount() int64
	StoreUnsavedCount(keyCount int64)
}

// Provider replaces a DHT or boxo's reprovider wherever content is announced.
// It is safe for concurrent use.
//
// Callers of these interfaces log an error and do not retry, so a refused write
// schedules a sync, which saves its keys from the key source.
type Provider struct {
	announcer              Announcer
	logger                 *slog.Logger
	failureLog, backlogLog rate.Sometimes

	// lifetime ends in Close, with the cause keysweep.ErrClosed.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	syncLoop sync.WaitGroup

	// listingMutex is held during a listing, which can outlast its sync.
	listingMutex sync.Mutex
	lastSync     atomic.Pointer[SyncStatus]
	unsavedKeys  atomic.Int64
	// unsavedMutex orders the changes of unsavedKeys.
	unsavedMutex sync.Mutex

	keySource        atomic.Pointer[KeySource]
	keySourceChanged chan struct{}
	writeFailed      chan struct{}
	syncRequests     chan chan<- syncOutcome
	// waitingRequests counts the callers that wait to send on syncRequests.
	waitingRequests atomic.Int64
}

var (
	_ routing.ContentProviding   = (*Provider)(nil)
	_ provider.System            = (*Provider)(nil)
	_ provider.MultihashProvider = (*Provider)(nil)
	_ provider.ProvideMany       = (*Provider)(nil)
)

// New returns a Provider on announcer. A nil logger selects [slog.Default].
// The caller closes the Provider, and then announcer.
func New(announcer Announcer, logger *slog.Logger) *Provider {
	p := &Provider{
		announcer:        announcer,
		logger:           cmp.Or(logger, slog.Default()),
		failureLog:       rate.Sometimes{Interval: time.Minute},
		backlogLog:       rate.Sometimes{Interval: time.Minute},
		keySourceChanged: make(chan struct{}, 1),
		writeFailed:      make(chan struct{}, 1),
		syncRequests:     make(chan chan<- syncOutcome),
	}
	p.lifetime, p.cancel = context.WithCancelCause(context.Background())
	p.lastSync.Store(&SyncStatus{})
	if store, ok := announcer.(unsavedCountStore); ok {
		p.unsavedKeys.Store(store.LoadUnsavedCount())
	}
	p.syncLoop.Go(p.runSyncLoop)
	return p
}

// Provide saves the multihash of key as ProvideMany does. It does nothing if announce is false.
func (p *Provider) Provide(ctx context.Context, key cid.Cid, announce bool) error {
	if !announce {
		return nil
	}
	return p.ProvideMany(ctx, []multihash.Multihash{key.Hash()})
}

// StartProviding is ProvideMany without a context. With force, the keys that are already saved are sent again.
//
// Blockstores call it on their write path. With a key source it therefore
// returns [keysweep.ErrBacklog] too, instead of waiting.
func (p *Provider) StartProviding(force bool, keys ...multihash.Multihash) error {
	save := p.announcer.Provide
	if p.keySource.Load() == nil {
		save = p.saveAfterBacklog
	}
	return p.saveValidKeys(context.Background(), keys, func(ctx context.Context, batch ...multihash.Multihash) error {
		// In this order, a new key is sent once.
		if force {
			if _, err := p.announcer.Resend(ctx, batch); err != nil {
				return err
			}
		}
		return save(ctx, batch...)
	})
}

// ProvideMany saves keys with one synced write per 100,000, and returns before
// they are announced. It skips identity multihashes. An invalid key causes an
// error that wraps [keysweep.ErrInvalidKey], after the other keys are saved.
// It waits during a backlog, and returns every other kind of [keysweep.ErrOverloaded].
func (p *Provider) ProvideMany(ctx context.Context, keys []multihash.Multihash) error {
	return p.saveValidKeys(ctx, keys, p.saveAfterBacklog)
}

// saveFunc saves one batch of keys.
type saveFunc func(ctx context.Context, keys ...multihash.Multihash) error

func (p *Provider) saveValidKeys(ctx context.Context, keys []multihash.Multihash, save saveFunc) error {
	var firstInvalid error
	validKeys := make([]multihash.Multihash, 0, len(keys))
	for _, key := range keys {
		announceable, err := checkKey(key)
		firstInvalid = cmp.Or(firstInvalid, err)
		if announceable {
			validKeys = append(validKeys, key)
		}
	}
	remainingCount := len(validKeys)
	for batch := range slices.Chunk(validKeys, maxBatchKeys) {
		if err := save(ctx, batch...); err != nil {
			p.recordFailedWrite(remainingCount, err)
			return err
		}
		remainingCount -= len(batch)
	}
	return firstInvalid
}

// recordFailedWrite counts the keyCount keys that err left unsaved, and schedules a sync.
func (p *Provider) recordFailedWrite(keyCount int, err error) {
	unsavedCount := p.updateUnsavedCount(func(count int64) int64 { return count + int64(keyCount) })
	sendSignal(p.writeFailed)
	if !errors.Is(err, context.Canceled) && !errors.Is(err, keysweep.ErrClosed) {
		p.failureLog.Do(func() {
			p.logger.Error("new keys are not announced until a sync saves them", "unsaved_keys", unsavedCount, "error", err)
		})
	}
}

// updateUnsavedCount replaces unsavedKeys by the result of update, and returns it.
func (p *Provider) updateUnsavedCount(update func(count int64) int64) int64 {
	p.unsavedMutex.Lock()
	defer p.unsavedMutex.Unlock()
	count := update(p.unsavedKeys.Load())
	if store, ok := p.announcer.(unsavedCountStore); p.unsavedKeys.Swap(count) != count && ok {
		store.StoreUnsavedCount(count)
	}
	return count
}

// saveAfterBacklog is a saveFunc that retries until the backlog has drained, ctx ends or p is closed.
func (p *Provider) saveAfterBacklog(ctx context.Context, keys ...multihash.Multihash) error {
	for {
		err := p.announcer.Provide(ctx, keys...)
		if !errors.Is(err, keysweep.ErrBacklog) {
			return err
		}
		p.backlogLog.Do(func() { p.logger.Warn("new keys wait for the backlog", "error", err) })
		select {
		case <-time.After(overloadRetryDelay):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-p.lifetime.Done():
			return context.Cause(p.lifetime)
		}
	}
}

// checkKey reports whether key may be announced. An identity multihash
// contains its content, so a record would only disclose that content.
func checkKey(key multihash.Multihash) (announceable bool, err error) {
	if len(key) > 0 && key[0] == multihash.IDENTITY {
		return false, nil
	}
	err = keysweep.ValidateKey(key)
	return err == nil, err
}

// Stat returns the interval. boxo's other fields describe bursts of
// reprovides, which a sweep does not have; see [keysweep.Announcer.Stats].
func (p *Provider) Stat() (provider.ReproviderStats, error) {
	return provider.ReproviderStats{ReprovideInterval: p.getInterval()}, nil
}

func (p *Provider) getInterval() time.Duration {
	return time.Duration(p.announcer.Stats().IntervalSeconds * float64(time.Second))
}

// Close ends the calls that wait for a backlog, and returns once the key source is no longer in use.
// The announcer stays open.
func (p *Provider) Close() error {
	p.cancel(keysweep.ErrClosed)
	p.syncLoop.Wait()
	p.listingMutex.Lock()
	defer p.listingMutex.Unlock()
	return nil
}
