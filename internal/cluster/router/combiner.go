package router

import (
	"context"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	// combineInterval separates the starts of a shard's small writes of one operation. It is a small part of the wait for a commit.
	combineInterval = 25 * time.Millisecond
	// maxCombinedKeys is the key count at which a combined write starts at once. It stays a small write for the node and the keystore.
	maxCombinedKeys = 400
	// minCombinedTimeout is the time that a task must have left, because the earliest deadline applies to all tasks of a write.
	minCombinedTimeout = attemptTimeout / 2
)

// combiner joins the small parts that reach a shard within combineInterval into one write. Most of a write's cost does not depend on its
// keys, and a call of 100 keys has about two for each of 64 shards. The zero value is ready, and safe for concurrent use.
type combiner struct {
	mutex  sync.Mutex
	queues map[queueID]*taskQueue
}

type queueID struct {
	operation *operation
	shard     registry.ShardID
}

type taskQueue struct {
	// next is nil unless tasks wait, and startsAt is the start of the latest write.
	next     *combinedWrite
	startsAt time.Time
}

type combinedWrite struct {
	tasks    []task
	keyCount int
	// deadline is the earliest of tasks.
	deadline time.Time
	isFull   chan struct{}
}

// addTask returns false if the caller has to run next alone. Otherwise next finishes with a combined write, also if its context ends earlier.
func (c *combiner) addTask(o *operation, shard Node, next task) (isAdded bool) {
	now := time.Now()
	deadline, _ := next.ctx.Deadline()
	if o.runCombined == nil || next.Argument != 0 || next.KeyCount > capacity.MaxSmallCallKeys || deadline.Sub(now) < minCombinedTimeout {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.getQueue(queueID{o, next.Shard})
	if queue.next == nil {
		delay := min(queue.startsAt.Add(combineInterval).Sub(now), combineInterval)
		if queue.startsAt = now.Add(max(delay, 0)); delay <= 0 {
			return false
		}
		write := &combinedWrite{deadline: deadline, isFull: make(chan struct{})}
		queue.next = write
		go func() {
			c.waitForTasks(queue, write, delay)
			write.run(o, shard)
		}()
	}
	write := queue.next
	if write.tasks = append(write.tasks, next); deadline.Before(write.deadline) {
		write.deadline = deadline
	}
	if write.keyCount += next.KeyCount; write.keyCount >= maxCombinedKeys {
		queue.next = nil
		close(write.isFull)
	}
	return true
}

func (c *combiner) getQueue(id queueID) *taskQueue {
	if c.queues == nil {
		c.queues = map[queueID]*taskQueue{}
	}
	queue := c.queues[id]
	if queue == nil {
		queue = &taskQueue{}
		c.queues[id] = queue
	}
	return queue
}

// waitForTasks returns once write takes no further task.
func (c *combiner) waitForTasks(queue *taskQueue, write *combinedWrite, delay time.Duration) {
	select {
	case <-write.isFull:
	case <-time.After(delay):
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if queue.next == write {
		queue.next = nil
	}
}

// run finishes the tasks. After a refusal, which has changed nothing, each gets the verdict that it would have got alone.
func (w *combinedWrite) run(o *operation, shard Node) {
	ctx, cancel := context.WithDeadline(context.Background(), w.deadline)
	defer cancel()
	keys, shares, isValid := make([]multihash.Multihash, 0, w.keyCount), make([]catalog.Share, len(w.tasks)), true
	for index, next := range w.tasks {
		own, err := next.decodeKeys()
		keys, shares[index], isValid = append(keys, own...), catalog.Share{Call: next.Call, KeyCount: len(own)}, isValid && err == nil
	}
	if isValid && len(w.tasks) > 1 {
		results, err := o.runCombined(ctx, shard, keys, shares)
		if err == nil {
			for index, next := range w.tasks {
				next.finish(results[index], nil)
			}
			return
		} else if kind := newShardError(err).getKind(); kind.isRetried || kind.mayHaveApplied {
			for _, next := range w.tasks {
				next.finish(nil, err)
			}
			return
		}
	}
	for _, next := range w.tasks {
		// The receipt covers an error that has followed the commit.
		next.Call.IsRepeat = next.Call.IsRepeat || len(w.tasks) > 1
		go next.run(o, shard)
	}
}
