package keystore

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// lock is a mutex that may be held across disk writes: unlike a sync.Mutex, it
// lets virtual time advance in a testing/synctest bubble while goroutines wait.
type lock chan struct{}

func newLock() lock     { return make(lock, 1) }
func (l lock) acquire() { l <- struct{}{} }
func (l lock) release() { <-l }

// sharedLock is to a sync.RWMutex what lock is to a sync.Mutex. Its acquisitions have no deadline, and so no error.
type sharedLock struct{ weights *semaphore.Weighted }

const exclusiveWeight = 1 << 30

func newSharedLock() sharedLock     { return sharedLock{semaphore.NewWeighted(exclusiveWeight)} }
func (l sharedLock) acquire()       { _ = l.weights.Acquire(context.Background(), exclusiveWeight) }
func (l sharedLock) release()       { l.weights.Release(exclusiveWeight) }
func (l sharedLock) acquireShared() { _ = l.weights.Acquire(context.Background(), 1) }
func (l sharedLock) releaseShared() { l.weights.Release(1) }

// signal wakes one receiver. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
