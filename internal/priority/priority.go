// Package priority lets short calls overtake CPU-bound background work.
//
// Go schedules goroutines without priorities, and polls the network only when a
// processor has no runnable goroutine, or else every 10 ms. A hundred runnable
// transfers therefore delay each step of a call by a hundred units of work.
// Here they wait outside the run queues, and a few are released after each network poll.
package priority

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// activePeriod is how long background work yields after a foreground call.
	activePeriod = time.Second
	// minTurnsPerPoll is per processor. With fewer turns, processors go idle between polls.
	minTurnsPerPoll = 2
	// maxTurnSpacing prevents starvation: a class gets one turn per processor in this time, however busy they are.
	maxTurnSpacing = time.Millisecond
)

// Class is a kind of background work. Each has its own queue, so one with many goroutines cannot starve another.
type Class int

// The classes.
const (
	Transfer Class = iota
	Maintenance
	classCount
)

// Scheduler gives turns to background work. It is safe for concurrent use. A nil Scheduler never blocks.
type Scheduler struct {
	createdAt time.Time
	// activeUntil is a duration since createdAt.
	activeUntil atomic.Int64
	turns       [classCount]chan struct{}
	closed      chan struct{}
	dispatchers sync.WaitGroup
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
			dispatchTurns(s.turns[class], s.closed, waiter.waitForPoll)
		})
	}
	return s, nil
}

// RecordForegroundCall makes Yield take effect for activePeriod.
func (s *Scheduler) RecordForegroundCall() {
	if s != nil {
		s.activeUntil.Store(int64(time.Since(s.createdAt) + activePeriod))
	}
}

// Yield waits for a turn of class if there was a recent foreground call.
// Background work calls it before each unit of about half a millisecond of CPU time.
func (s *Scheduler) Yield(class Class) {
	if s != nil && int64(time.Since(s.createdAt)) < s.activeUntil.Load() {
		<-s.turns[class]
	}
}

// Close releases the waiting goroutines. Yield does not block afterwards.
func (s *Scheduler) Close() {
	if s != nil {
		close(s.closed)
		s.dispatchers.Wait()
	}
}

// dispatchTurns sends a few turns per call of waitForPoll, and more if that call was slow.
// It closes turns when closed is closed or waitForPoll fails.
func dispatchTurns(turns chan<- struct{}, closed <-chan struct{}, waitForPoll func() error) {
	defer close(turns)
	processorCount := runtime.GOMAXPROCS(0)
	for {
		select {
		case turns <- struct{}{}:
		case <-closed:
			return
		}
		start := time.Now()
		if waitForPoll() != nil {
			return
		}
		turnCount := processorCount * max(minTurnsPerPoll, int(time.Since(start)/maxTurnSpacing))
		for turnCount > 1 && trySendTurn(turns) {
			turnCount-- // The next iteration sends the last turn.
		}
	}
}

// trySendTurn reports whether a goroutine was waiting for a turn.
func trySendTurn(turns chan<- struct{}) bool {
	select {
	case turns <- struct{}{}:
		return true
	default:
		return false
	}
}
