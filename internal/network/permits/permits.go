// Package permits provides a counting semaphore whose limit can change while it is in use.
package permits

import (
	"container/list"
	"context"
	"sync"
)

// Semaphore serves waiters in FIFO order. It is safe for concurrent use.
type Semaphore struct {
	mutex   sync.Mutex
	usage   Usage
	waiters list.List
}

// Usage is the state of a Semaphore. Held exceeds Limit only after the limit was lowered.
type Usage struct{ Limit, Held, Peak, Waiters int }

type waiter struct {
	count   int
	granted chan struct{}
}

// NewSemaphore returns a Semaphore with limit free permits.
func NewSemaphore(limit int) *Semaphore { return &Semaphore{usage: Usage{Limit: limit}} }

// Acquire waits for count permits. A count above the limit is granted once no permit is held.
func (s *Semaphore) Acquire(ctx context.Context, count int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	request := waiter{count, make(chan struct{})}
	s.mutex.Lock()
	element := s.waiters.PushBack(request)
	s.grantPermits()
	s.mutex.Unlock()
	select {
	case <-request.granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-request.granted:
		s.usage.Held -= count
	default:
		s.waiters.Remove(element)
	}
	s.grantPermits()
	return ctx.Err()
}

// TryAcquire takes one permit if that needs no wait.
func (s *Semaphore) TryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFree := s.waiters.Len() == 0 && s.usage.Held < s.usage.Limit
	if isFree {
		s.addHeld(1)
	}
	return isFree
}

// Release returns count permits.
func (s *Semaphore) Release(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usage.Held -= count
	s.grantPermits()
}

// SetLimit changes the limit. Permits that are held stay valid.
func (s *Semaphore) SetLimit(limit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usage.Limit = limit
	s.grantPermits()
}

// Usage returns the current state.
func (s *Semaphore) Usage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usage.Waiters = s.waiters.Len()
	return s.usage
}

func (s *Semaphore) grantPermits() {
	for s.waiters.Len() > 0 {
		first := s.waiters.Front().Value.(waiter)
		if s.usage.Held > 0 && s.usage.Held+first.count > s.usage.Limit {
			return
		}
		s.addHeld(first.count)
		s.waiters.Remove(s.waiters.Front())
		close(first.granted)
	}
}

func (s *Semaphore) addHeld(count int) {
	s.usage.Held += count
	s.usage.Peak = max(s.usage.Peak, s.usage.Held)
}
