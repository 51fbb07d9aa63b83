package priority

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countUnitsPerPoll returns the median number of units of work that 100 goroutines complete on one processor between two network polls.
func countUnitsPerPoll(t *testing.T, hasForegroundCalls bool) int64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scheduler, err := NewScheduler()
	require.NoError(t, err)
	defer scheduler.Close()
	waiter, err := newPollWaiter()
	require.NoError(t, err)
	defer waiter.close()

	var unitCount atomic.Int64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopped.Store(true)
	for range 100 {
		workers.Go(func() {
			for !isStopped.Load() {
				scheduler.Yield(Transfer)
				unitCount.Add(1)
				runtime.Gosched()
			}
		})
	}
	counts := make([]int64, 21)
	for index := range counts {
		if hasForegroundCalls {
			scheduler.RecordForegroundCall()
		}
		require.NoError(t, waiter.waitForPoll())
		counts[index] = unitCount.Swap(0)
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

func TestBackgroundWorkYieldsOnlyAfterForegroundCall(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("pipes cannot be polled")
	}
	require.Less(t, countUnitsPerPoll(t, true), int64(10))
	require.Greater(t, countUnitsPerPoll(t, false), int64(100))
}

func TestSlowPollsCannotStarveBackgroundWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		turns, closed := make(chan struct{}), make(chan struct{})
		var workers sync.WaitGroup
		for range 100 {
			workers.Go(func() {
				for range 20 {
					<-turns
				}
			})
		}
		go dispatchTurns(turns, closed, func() error { time.Sleep(10 * time.Millisecond); return nil })
		start := time.Now()
		workers.Wait()
		require.InEpsilon(t, 100*20*maxTurnSpacing/2, time.Since(start), 0.1)
		close(closed)
		time.Sleep(time.Second)
	})
}

func TestFailedPollStopsBlocking(t *testing.T) {
	turns := make(chan struct{})
	go dispatchTurns(turns, nil, func() error { return errors.ErrUnsupported })
	<-turns
	_, isOpen := <-turns
	require.False(t, isOpen)
}
