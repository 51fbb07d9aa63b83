package adapter_test

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/adapter"
)

const interval = 22 * time.Hour

// fakeAnnouncer is a set of keys with the semantics of keysweep.Announcer.
type fakeAnnouncer struct {
	// refusal, if set, is the error of Provide.
	refusal atomic.Pointer[error]

	mutex sync.Mutex
	// generations maps each saved key to the number of syncs that had started when it was last written.
	generations map[string]int
	syncCount   int
	writeCount  int
	resentKeys  []multihash.Multihash
}

func (a *fakeAnnouncer) Provide(_ context.Context, keys ...multihash.Multihash) error {
	if refusal := a.refusal.Load(); refusal != nil {
		return *refusal
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writeCount++
	for _, key := range keys {
		a.generations[string(key)] = a.syncCount
	}
	return nil
}

func (a *fakeAnnouncer) Sync(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) (result keysweep.SyncResult, err error) {
	a.mutex.Lock()
	a.syncCount++
	a.mutex.Unlock()
	for key, err := range keys {
		if err == nil {
			err = a.Provide(ctx, key)
		}
		if err != nil {
			return result, err
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key, generation := range a.generations {
		if generation < a.syncCount {
			delete(a.generations, key)
			result.Removed++
		}
	}
	return result, nil
}

func (a *fakeAnnouncer) Resend(_ context.Context, keys []multihash.Multihash) (keysweep.ResendResult, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, key := range keys {
		if _, isSaved := a.generations[string(key)]; isSaved {
			a.resentKeys = append(a.resentKeys, key)
		}
	}
	return keysweep.ResendResult{}, nil
}

func (a *fakeAnnouncer) Stats() keysweep.Stats {
	return keysweep.Stats{Keys: int64(len(a.listKeys())), IntervalSeconds: interval.Seconds()}
}

func (a *fakeAnnouncer) listKeys() (keys []multihash.Multihash) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key := range a.generations {
		keys = append(keys, multihash.Multihash(key))
	}
	return keys
}

// runWithProvider runs test in virtual time.
func runWithProvider(t *testing.T, test func(*testing.T, *adapter.Provider, *fakeAnnouncer)) {
	synctest.Test(t, func(t *testing.T) {
		announcer := &fakeAnnouncer{generations: map[string]int{}}
		system := adapter.New(announcer, slog.New(slog.DiscardHandler))
		defer system.Close()
		test(t, system, announcer)
	})
}

func generateKeys(count int) []multihash.Multihash {
	keys := make([]multihash.Multihash, count)
	for index := range keys {
		keys[index] = must(multihash.Sum(fmt.Append(nil, index), multihash.SHA2_256, -1))
	}
	return keys
}

var (
	identityKey  = must(multihash.Sum([]byte("inline content"), multihash.IDENTITY, -1))
	oversizedKey = must(multihash.Sum(nil, multihash.BLAKE3, 128))
)

func TestProvideHonoursAnnounceFlag(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(2)
		require.NoError(t, system.Provide(t.Context(), cid.NewCidV0(keys[0]), true))
		require.NoError(t, system.Provide(t.Context(), cid.NewCidV0(keys[1]), false))
		require.ErrorIs(t, system.Provide(t.Context(), cid.Undef, true), keysweep.ErrInvalidKey)
		require.Equal(t, keys[:1], announcer.listKeys())
	})
}

func TestStartProvidingResendsSavedKeysOnlyWithForce(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(2)
		require.NoError(t, system.StartProviding(false, keys[0]))
		require.NoError(t, system.StartProviding(false, keys[0]))
		require.NoError(t, system.StartProviding(true, keys...))
		require.ElementsMatch(t, keys, announcer.listKeys())
		require.Equal(t, keys[:1], announcer.resentKeys)
	})
}

func TestStartProvidingSavesValidKeysInOneWrite(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(2)
		require.NoError(t, system.StartProviding(false, identityKey))
		require.ErrorIs(t, system.StartProviding(false, keys[0], oversizedKey, identityKey, keys[1]), keysweep.ErrInvalidKey)
		require.ElementsMatch(t, keys, announcer.listKeys())
		require.Equal(t, 1, announcer.writeCount)
	})
}

func TestProvideManyWaitsForBacklog(t *testing.T) {
	for _, expected := range []error{nil, context.Canceled, keysweep.ErrClosed} {
		runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
			announcer.refusal.Store(&keysweep.ErrBacklog)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			result := make(chan error, 1)
			go func() { result <- system.ProvideMany(ctx, generateKeys(1)) }()
			time.Sleep(time.Hour)
			require.Empty(t, result)

			map[error]func(){
				nil:                func() { announcer.refusal.Store(nil) },
				context.Canceled:   cancel,
				keysweep.ErrClosed: func() { require.NoError(t, system.Close()) },
			}[expected]()
			require.Equal(t, expected, <-result)
			require.Equal(t, expected == nil, len(announcer.listKeys()) == 1)
		})
	}
}

func TestPermanentRefusalIsReturnedWithoutKeySource(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		announcer.refusal.Store(&keysweep.ErrCapacity)
		require.ErrorIs(t, system.StartProviding(false, generateKeys(1)...), keysweep.ErrCapacity)
	})
}
