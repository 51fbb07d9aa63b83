package adapter_test

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/adapter"
)

// backloggedAnnouncer applies a complete sync, and then waits as if for a backlog until drained is closed.
type backloggedAnnouncer struct {
	fakeAnnouncer
	drained   chan struct{}
	isWaiting atomic.Bool
}

func (a *backloggedAnnouncer) Sync(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) (keysweep.SyncResult, error) {
	result, err := a.fakeAnnouncer.Sync(ctx, keys)
	if err != nil {
		return result, err
	}
	a.isWaiting.Store(true)
	defer a.isWaiting.Store(false)
	select {
	case <-a.drained:
		return result, err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (a *backloggedAnnouncer) Stats() keysweep.Stats {
	stats := a.fakeAnnouncer.Stats()
	if a.isWaiting.Load() {
		stats.Sync.Phase = "adding"
	}
	return stats
}

func TestSyncThatWaitsForBacklogDelaysNoLaterSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		announcer := &backloggedAnnouncer{fakeAnnouncer: fakeAnnouncer{generations: map[string]int{}}, drained: make(chan struct{})}
		system := adapter.New(announcer, slog.New(slog.DiscardHandler))
		defer system.Close()
		keys := generateKeys(4)
		var listedCount atomic.Int64
		listedCount.Store(4)
		system.SetKeySource(func(context.Context) iter.Seq2[multihash.Multihash, error] {
			return func(yield func(multihash.Multihash, error) bool) {
				_ = slices.ContainsFunc(keys[:listedCount.Load()], func(key multihash.Multihash) bool { return !yield(key, nil) })
			}
		})
		time.Sleep(time.Hour)

		removedCounts := make(chan int, 2)
		for range 2 {
			listedCount.Add(-1)
			go func() { removedCounts <- system.Clear() }()
			time.Sleep(5 * time.Second)
			require.ElementsMatch(t, keys[:listedCount.Load()], announcer.listKeys())
		}
		listedCount.Add(-1)
		time.Sleep(interval + time.Minute)
		require.Equal(t, keys[:1], announcer.listKeys())
		require.Empty(t, removedCounts)

		close(announcer.drained)
		require.ElementsMatch(t, []int{3, 2}, []int{<-removedCounts, <-removedCounts})
		require.Empty(t, system.SyncStatus().Error)
	})
}

func TestFailedListingIsReportedWhileItsSyncStillRuns(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, _ *fakeAnnouncer) {
		system.SetKeySource(func(context.Context) iter.Seq2[multihash.Multihash, error] {
			return func(yield func(multihash.Multihash, error) bool) {
				yield(nil, errors.New("block is unreadable"))
				time.Sleep(time.Hour)
			}
		})
		time.Sleep(90 * time.Minute)
		require.Contains(t, system.SyncStatus().Error, "block is unreadable")
	})
}
