package adapter_test

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
