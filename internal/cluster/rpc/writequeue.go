package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

// writeQueue passes the values of many goroutines to one that writes them in batches. The calls in progress bound its length.
type writeQueue[T any] struct {
	changed chan struct{}

	mutex    sync.Mutex
	values   []T
	isClosed bool
}

func newWriteQueue[T any]() *writeQueue[T] { return &writeQueue[T]{changed: make(chan struct{}, 1)} }

func (q *writeQueue[T]) push(value T) { q.update(func() { q.values = append(q.values, value) }) }

// close follows the last push.
func (q *writeQueue[T]) close() { q.update(func() { q.isClosed = true }) }

func (q *writeQueue[T]) update(change func()) {
	q.mutex.Lock()
	change()
	q.mutex.Unlock()
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

// drain passes the values to write until the queue is closed, and discards those after an error. It waits for interval after each write while callCount exceeds maxEagerCalls.
func (q *writeQueue[T]) drain(write func([]T) error, callCount *atomic.Int64, interval time.Duration) (err error) {
	for {
		<-q.changed
		q.mutex.Lock()
		values, isClosed := q.values, q.isClosed
		q.values = nil
		q.mutex.Unlock()
		if len(values) > 0 && err == nil {
			err = write(values)
		}
		if isClosed {
			return err
		} else if callCount.Load() > maxEagerCalls {
			time.Sleep(interval)
		}
	}
}
