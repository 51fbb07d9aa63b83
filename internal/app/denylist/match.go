package denylist

import (
	"iter"
	"runtime"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
)

const (
	// chunkKeys is about a millisecond of hashing.
	chunkKeys = 1000
	// maxMatchDelay is the time without output after which the next key is yielded at once, so that a slow input does not look idle.
	maxMatchDelay = 100 * time.Millisecond
)

type matchedKey struct {
	key      multihash.Multihash
	isDenied bool
}

// chunk is consecutive keys, whose isDenied is valid once done is closed.
type chunk struct {
	keys []matchedKey
	done chan struct{}
}

func (c chunk) matchKeys(isDenied func(multihash.Multihash) bool) {
	for index := range c.keys {
		c.keys[index].isDenied = isDenied(c.keys[index].key)
	}
	close(c.done)
}

// matchKeys yields keys in their order, each with the result of isDenied, and then their error. It reads keys on
// the caller's goroutine, and meanwhile calls isDenied for the full chunks on others, which end before it does.
func matchKeys(keys keyinput.Stream, isDenied func(multihash.Multihash) bool) iter.Seq2[matchedKey, error] {
	return func(yield func(matchedKey, error) bool) {
		var pending []matchedKey
		var queue []chunk
		defer func() {
			for _, started := range queue {
				<-started.done
			}
		}()
		yieldedAt, maxQueueLength := time.Now(), 2*runtime.GOMAXPROCS(0)
		// yieldChunks yields all but the last retainedCount chunks of queue.
		yieldChunks := func(retainedCount int) bool {
			for ; len(queue) > retainedCount; queue, yieldedAt = queue[1:], time.Now() {
				<-queue[0].done
				for _, matched := range queue[0].keys {
					if !yield(matched, nil) {
						return false
					}
				}
			}
			return true
		}
		enqueuePending := func() chunk {
			queue, pending = append(queue, chunk{pending, make(chan struct{})}), make([]matchedKey, 0, len(pending))
			return queue[len(queue)-1]
		}
		yieldAll := func() bool {
			enqueuePending().matchKeys(isDenied)
			return yieldChunks(0)
		}
		for key, err := range keys {
			if err != nil {
				_ = yieldAll() && yield(matchedKey{}, err)
				return
			}
			isContinued := true
			if pending = append(pending, matchedKey{key: key}); time.Since(yieldedAt) >= maxMatchDelay {
				isContinued = yieldAll()
			} else if len(pending) == chunkKeys {
				go enqueuePending().matchKeys(isDenied)
				isContinued = yieldChunks(maxQueueLength)
			}
			if !isContinued {
				return
			}
		}
		yieldAll()
	}
}

// SelectDenied returns the denied ones of keys, and its error. It calls isDenied concurrently.
func SelectDenied(keys keyinput.Stream, isDenied func(multihash.Multihash) bool) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		for next, err := range matchKeys(keys, isDenied) {
			if (err != nil || next.isDenied) && !yield(next.key, err) {
				return
			}
		}
	}
}
