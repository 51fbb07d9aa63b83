// Package priority lets short calls overtake CPU-bound background work.
//
// Go schedules goroutines without priorities, and polls the network only when a
// processor has no runnable goroutine, or else every 10 ms. A hundred runnable
// transfers therefore delay each step of a call by a hundred units of work.
// Here they wait outside the run queues, and a few are released after each network poll.
// None are released while a call is late, or while polls are slow and calls are frequent.
package priority

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// activePeriod is how long background work yields after the start of a foreground call.
const activePeriod = time.Second

// Class is a kind of background work. Each has its own queue, so one with many goroutines cannot starve another.
type Class int

// The classes.
const (
	Transfer Class = iota
	Maintenance
	Dial
	// Bulk is syncs and backups.
	Bulk
	classCount
)

// maxTurnSpacings prevents starvation: on average a class gets one turn per processor in this time, however busy they are.
var maxTurnSpacings = [classCount]time.Duration{
	Transfer: 2 * time.Millisecond, Maintenance: 6 * time.Millisecond, Dial: 20 * time.Millisecond, Bulk: 6 * time.Millisecond,
}

// Scheduler gives turns to background work. It is safe for concurrent use. A nil Scheduler never blocks.
type Scheduler struct {
	createdAt time.Time
	// activeUntil is a duration since createdAt.
	activeUntil atomic.Int64
	// areTransfersLate exempts Transfer from turns.
	areTransfersLate atomic.Bool
	turns            [classCount]chan struct{}
	calls            callTracker
	closed           chan struct{}
	dispatchers      sync.WaitGroup
}

// NewScheduler returns a Scheduler, which the caller closes.
func NewScheduler() (*Scheduler, error) {
	s := &Scheduler{createdAt: time.Now(), closed: make(chan struct{})}
	for class := range classCount {
		waiter, err := newPollWaiter()
		if err != nil {
			s.Close()
			return nil, fmt.Errorf("create scheduler: %w", err)
		}
		s.turns[class] = make(chan struct{})
		s.dispatchers.Go(func() {
			defer waiter.close()
			dispatcher{s.turns[class], s.closed, waiter.waitForPoll, s.calls.needsPause, maxTurnSpacings[class]}.run()
		})
	}
	return s, nil
}

// StartForegroundCall makes Yield take effect for activePeriod. The caller calls the result when its call ends.
func (s *Scheduler) StartForegroundCall() (endCall func()) {
	if s == nil {
		return func() {}
	}
	s.activeUntil.Store(int64(time.Since(s.createdAt) + activePeriod))
	return s.calls.addCall()
}

// SetSyncing tells whether the foreground calls wait for the disk. Background work does not pause for them meanwhile.
func (s *Scheduler) SetSyncing(isSyncing bool) {
	if s != nil {
		s.calls.isSyncing.Store(isSyncing)
	}
}

// SetTransfersLate tells whether records are near their deadline. Transfers then take no turns, and so
// get the processors ahead of the other classes and share them with the foreground calls.
func (s *Scheduler) SetTransfersLate(areLate bool) {
	if s != nil {
		s.areTransfersLate.Store(areLate)
	}
}

// AreTransfersLate returns the last value of SetTransfersLate. s must not be nil.
func (s *Scheduler) AreTransfersLate() bool { return s.areTransfersLate.Load() }

// Yield waits for a turn of class if there was a recent foreground call.
// Background work calls it before each unit of about half a millisecond of CPU time.
func (s *Scheduler) Yield(class Class) {
	if s.IsActive() && (class != Transfer || !s.AreTransfersLate()) {
		<-s.turns[class]
	}
}

// YieldProcessor is Yield for a goroutine that holds a lock. It only waits for the runnable goroutines, and never pauses.
func (s *Scheduler) YieldProcessor() {
	if s.IsActive() {
		runtime.Gosched()
	}
}

// IsActive reports whether there was a recent foreground call.
func (s *Scheduler) IsActive() bool {
	return s != nil && int64(time.Since(s.createdAt)) < s.activeUntil.Load()
}

// Close releases the waiting goroutines. Yield does not block afterwards.
func (s *Scheduler) Close() {
	if s != nil {
		close(s.closed)
		s.dispatchers.Wait()
	}
}
