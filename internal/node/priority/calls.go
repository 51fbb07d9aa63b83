package priority

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// lateCallAge is the time after which a foreground call pauses background work.
const lateCallAge = 3 * time.Millisecond

// callTracker holds the foreground calls in progress. It is safe for concurrent use.
type callTracker struct {
	// isSyncing tells that the calls wait for the disk, so that more CPU time would not help them.
	isSyncing atomic.Bool

	mutex sync.Mutex
	// startTimes holds a time.Time for each call, oldest first.
	startTimes list.List
}

// addCall returns the function that ends the new call.
func (t *callTracker) addCall() (endCall func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element := t.startTimes.PushBack(time.Now())
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.startTimes.Remove(element)
	}
}

func (t *callTracker) hasLateCall() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	oldest := t.startTimes.Front()
	return oldest != nil && !t.isSyncing.Load() && time.Since(oldest.Value.(time.Time)) >= lateCallAge
}
