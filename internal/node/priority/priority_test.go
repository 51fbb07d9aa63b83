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
			scheduler.StartForegroundCall()()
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

const testTurnSpacing = 2 * time.Millisecond

// dispatcherFixture is a dispatcher on 2 processors in virtual time, with 100 goroutines that always wait for a turn.
type dispatcherFixture struct {
	calls                callTracker
	pollDelay, turnCount atomic.Int64
}

func runWithDispatcher(t *testing.T, test func(*testing.T, *dispatcherFixture)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		f, turns, closed := new(dispatcherFixture), make(chan struct{}), make(chan struct{})
		f.pollDelay.Store(int64(time.Millisecond))
		var workers sync.WaitGroup
		defer workers.Wait()
		defer close(closed)
		for range 100 {
			workers.Go(func() {
				for range turns {
					f.turnCount.Add(1)
				}
			})
		}
		waitForPoll := func() error { time.Sleep(time.Duration(f.pollDelay.Load())); return nil }
		workers.Go(dispatcher{turns, closed, waitForPoll, f.calls.needsPause, testTurnSpacing}.run)
		test(t, f)
	})
}

// countTurns returns the number of turns in the next duration.
func (f *dispatcherFixture) countTurns(duration time.Duration) int64 {
	f.turnCount.Store(0)
	time.Sleep(duration)
	return f.turnCount.Load()
}

// requirePauseThenFloor requires a pause of about maxCredit, and then turns at testTurnSpacing.
func (f *dispatcherFixture) requirePauseThenFloor(t *testing.T) {
	time.Sleep(2 * lateCallAge)
	require.Zero(t, f.countTurns(maxCredit*9/10))
	require.InEpsilon(t, 2*int64(2*time.Second/testTurnSpacing), f.countTurns(2*time.Second), 0.05)
}

func TestSlowPollsPauseButCannotStarveBackgroundWork(t *testing.T) {
	runWithDispatcher(t, func(t *testing.T, f *dispatcherFixture) {
		defer f.startCalls(100)()
		require.InEpsilon(t, 4000, f.countTurns(time.Second), 0.01)
		f.pollDelay.Store(int64(10 * time.Millisecond))
		f.requirePauseThenFloor(t)
	})
}

// startCalls makes rate short calls a second, until the result is called.
func (f *dispatcherFixture) startCalls(rate time.Duration) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(time.Second / rate):
				f.calls.addCall()()
			}
		}
	}()
	return func() { close(stopped) }
}

func TestRareCallsDoNotPauseForSlowPolls(t *testing.T) {
	runWithDispatcher(t, func(t *testing.T, f *dispatcherFixture) {
		defer f.startCalls(2)()
		f.pollDelay.Store(int64(maxPollDelay * 5 / 4))
		// Each poll releases four turns. The floor is 1,000 a second.
		require.InEpsilon(t, 16_000, f.countTurns(10*time.Second), 0.06)
	})
}

func TestLateCallPausesBackgroundWorkExceptDuringSync(t *testing.T) {
	runWithDispatcher(t, func(t *testing.T, f *dispatcherFixture) {
		endCall := f.calls.addCall()
		f.calls.isSyncing.Store(true)
		require.InEpsilon(t, 4000, f.countTurns(time.Second), 0.01)
		f.calls.isSyncing.Store(false)
		f.requirePauseThenFloor(t)
		endCall()
		require.InEpsilon(t, 4000, f.countTurns(time.Second), 0.01)
	})
}

func TestFailedPollStopsBlocking(t *testing.T) {
	turns := make(chan struct{})
	go dispatcher{turns: turns, waitForPoll: func() error { return errors.ErrUnsupported }, needsPause: new(callTracker).needsPause}.run()
	<-turns
	_, isOpen := <-turns
	require.False(t, isOpen)
}
