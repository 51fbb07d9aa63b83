package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	batchSize = 50_000
	// maxUnsplitKeys is a number of keys whose removal or denial always fits one spare segment of a node's log.
	maxUnsplitKeys = 8000
	// batchDelay is how long a partial batch waits for more keys, so that the keys of a slow pipe are sent promptly.
	batchDelay = 500 * time.Millisecond
)

// visitBatches calls visit with consecutive batches of keys, and reads the next
// batch meanwhile. If keys fails, the batch that contains the failure is not visited.
func visitBatches(ctx context.Context, keys keyinput.Stream, visit func([]multihash.Multihash) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := &batchQueue{started: make(chan struct{}, 1), full: make(chan []multihash.Multihash)}
	ended := make(chan error, 1)
	// Nothing waits for this goroutine, because a read of standard input cannot be interrupted.
	go func() { ended <- queue.addKeys(ctx, keys) }()
	var timeout <-chan time.Time
	for isLast := false; !isLast; {
		var batch []multihash.Multihash
		var err error
		select {
		case <-queue.started:
			timeout = time.After(batchDelay)
		case batch = <-queue.full:
			timeout = nil
		case <-timeout:
			batch = queue.takePending()
		case err = <-ended:
			batch, isLast = queue.takePending(), true
		case <-ctx.Done():
		}
		if err = cmp.Or(context.Cause(ctx), err); err == nil && len(batch) > 0 {
			err = visit(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// batchQueue collects keys for visitBatches, without a channel operation for each.
type batchQueue struct {
	// started receives a value when pending gets its first key.
	started chan struct{}
	full    chan []multihash.Multihash
	mutex   sync.Mutex
	pending []multihash.Multihash
}

func (q *batchQueue) takePending() (batch []multihash.Multihash) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.pending = q.pending, nil
	return batch
}

func (q *batchQueue) addKeys(ctx context.Context, keys keyinput.Stream) error {
	for key, err := range keys {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		q.mutex.Lock()
		if len(q.pending) == batchSize/16 {
			q.pending = slices.Grow(q.pending, batchSize-len(q.pending))
		}
		q.pending = append(q.pending, key)
		keyCount := len(q.pending)
		q.mutex.Unlock()
		switch keyCount {
		case 1:
			select {
			case q.started <- struct{}{}:
			default:
			}
		case batchSize:
			select {
			case q.full <- q.takePending():
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// splitOnFullDisk calls send with keys, or with their halves if they may be too many for the log of a full disk.
func splitOnFullDisk(keys []multihash.Multihash, send func([]multihash.Multihash) error) error {
	if err := send(keys); !errors.Is(err, node.ErrDiskFull) || len(keys) <= maxUnsplitKeys {
		return err
	}
	if err := splitOnFullDisk(keys[:len(keys)/2], send); err != nil {
		return err
	}
	return splitOnFullDisk(keys[len(keys)/2:], send)
}

// rootSet holds the roots of CAR files from when they are read until their batch is sent. It is safe for concurrent use.
type rootSet struct {
	mutex sync.Mutex
	// counts tells how often each root was read.
	counts map[string]int
}

func (s *rootSet) addRoot(key multihash.Multihash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts == nil {
		s.counts = map[string]int{}
	}
	s.counts[string(key)]++
}

// splitBatch separates the roots from the other keys of batch, which it overwrites, and removes them from the set.
func (s *rootSet) splitBatch(batch []multihash.Multihash) (rootKeys, otherKeys []multihash.Multihash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.counts) == 0 {
		return nil, batch
	}
	otherKeys = slices.DeleteFunc(batch, func(key multihash.Multihash) bool {
		if s.counts[string(key)] == 0 {
			return false
		}
		if s.counts[string(key)]--; s.counts[string(key)] == 0 {
			delete(s.counts, string(key))
		}
		rootKeys = append(rootKeys, key)
		return true
	})
	return rootKeys, otherKeys
}
