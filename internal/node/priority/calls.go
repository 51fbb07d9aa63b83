package priority

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lateCallAge is the time after which a foreground call pauses background work.
	lateCallAge = 3 * time.Millisecond
	// Each call extends the time during which the next one is expected by expectationPerCall, up to activePeriod from now.
	// Forty calls a second are therefore always expected, and one a second for a 40th of the time.
	expectationPerCall = 25 * time.Millisecond
)

// callTracker holds the foreground calls in progress. It is safe for concurrent use.
type callTracker struct {
	// isSyncing tells that the calls wait for the disk, so that more CPU time would not help them.
	isSyncing atomic.Bool

	mutex sync.Mutex
	// startTimes holds a time.Time for each call, oldest first.
	startTimes    list.List
	expectedUntil time.Time
}

// addCall returns the function that ends the new call.
func (t *callTracker) addCall() (endCall func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.expectedUntil = now.Add(min(max(t.expectedUntil.Sub(now), 0)+expectationPerCall, activePeriod))
	element := t.startTimes.PushBack(now)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.startTimes.Remove(element)
	}
}

// needsPause reports whether a call is late, or one is expected and would be delayed because polls are slow.
func (t *callTracker) needsPause(isPollSlow bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, oldest := time.Now(), t.startTimes.Front()
	isCallLate := oldest != nil && !t.isSyncing.Load() && now.Sub(oldest.Value.(time.Time)) >= lateCallAge
	return isCallLate || isPollSlow && now.Before(t.expectedUntil)
}
