package cli

import (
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
	queue := make(chan multihash.Multihash, batchSize)
	var readErr error // Read only after queue is closed.
	// Nothing waits for this goroutine, because a read of standard input cannot be interrupted.
	go func() {
		defer close(queue)
		readErr = enqueueKeys(ctx, keys, queue)
	}()
	for {
		batch, isLast := receiveBatch(ctx, queue)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if isLast && (readErr != nil || len(batch) == 0) {
			return readErr
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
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

func enqueueKeys(ctx context.Context, keys keyinput.Stream, queue chan<- multihash.Multihash) error {
	for key, err := range keys {
		if err != nil {
			return err
		}
		select {
		case queue <- key:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func receiveBatch(ctx context.Context, queue <-chan multihash.Multihash) (batch []multihash.Multihash, isLast bool) {
	var timeout <-chan time.Time
	for len(batch) < batchSize {
		select {
		case key, isOpen := <-queue:
			if !isOpen {
				return batch, true
			}
			if batch == nil {
				timeout = time.After(batchDelay)
			}
			batch = append(batch, key)
		case <-timeout:
			return batch, false
		case <-ctx.Done():
			return batch, false
		}
	}
	return batch, false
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
