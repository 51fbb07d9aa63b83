package adapter_test

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/adapter"
	"github.com/keysweep/keysweep/internal/expectfail"
)

// fullAnnouncer refuses and counts every key of a sync.
type fullAnnouncer struct {
	fakeAnnouncer
	refusedKeys atomic.Uint64
}

func (a *fullAnnouncer) Sync(_ context.Context, keys iter.Seq2[multihash.Multihash, error]) (keysweep.SyncResult, error) {
	for _, err := range keys {
		if err != nil {
			return keysweep.SyncResult{}, err
		}
		a.refusedKeys.Add(1)
	}
	return keysweep.SyncResult{}, keysweep.ErrCapacity
}

func (a *fullAnnouncer) Stats() keysweep.Stats {
	stats := a.fakeAnnouncer.Stats()
	stats.Totals.RefusedKeys = a.refusedKeys.Load()
	return stats
}

func TestKeysThatASyncCannotSaveAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		announcer := &fullAnnouncer{}
		announcer.refusal.Store(&keysweep.ErrCapacity)
		system := adapter.New(announcer, slog.New(slog.DiscardHandler))
		defer system.Close()
		system.SetKeyProvider(newKeyProvider(generateKeys(3)...))
		time.Sleep(10 * time.Hour)
		require.EqualValues(t, 3, system.SyncStatus().UnsavedKeys)
	})
}

func TestProviderWithoutKeySourceStartsNoSync(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		time.Sleep(2 * interval)
		require.NoError(t, system.Close())
		require.Zero(t, announcer.syncCount)
	})
}

func TestKeyProviderThatClosesEarlyOnceRemovesNothing(t *testing.T) {
	for truncatedIndex := range int64(2) {
		runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
			keys := generateKeys(3)
			var callCount atomic.Int64
			system.SetKeyProvider(func(ctx context.Context) (<-chan cid.Cid, error) {
				if callCount.Add(1)-1 == truncatedIndex {
					return newKeyProvider(keys[0])(ctx)
				}
				return newKeyProvider(keys[:2]...)(ctx)
			})
			synctest.Wait()
			require.NoError(t, system.ProvideMany(t.Context(), keys))
			callCount.Store(0)
			require.Equal(t, 1, system.Clear())
			require.ElementsMatch(t, keys[:2], announcer.listKeys())
		})
	}
}

func TestDatastoreThatClosesDuringListingRemovesNothing(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(2)
		var isClosed atomic.Bool
		system.SetKeyProvider(func(ctx context.Context) (<-chan cid.Cid, error) {
			if isClosed.Swap(true) {
				return nil, os.ErrClosed
			}
			return newKeyProvider(keys[0])(ctx)
		})
		synctest.Wait()
		require.NoError(t, system.ProvideMany(t.Context(), keys))
		isClosed.Store(false)
		require.ErrorIs(t, system.Reprovide(t.Context()), os.ErrClosed)
		require.ElementsMatch(t, keys, announcer.listKeys())
	})
}

func TestKeyProviderThatClosesEarlyRemovesNothing(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(2)
		require.NoError(t, system.ProvideMany(t.Context(), keys))
		system.SetKeyProvider(newKeyProvider(keys[0]))
		require.NoError(t, system.Reprovide(t.Context()))
		var violation error
		if savedCount := len(announcer.listKeys()); savedCount < len(keys) {
			violation = fmt.Errorf("%d of %d keys are saved", savedCount, len(keys))
		}
		expectfail.Check(t, "KB4", violation)
	})
}
