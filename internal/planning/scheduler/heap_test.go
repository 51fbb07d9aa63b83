package scheduler_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

func TestHeapPopsByKeyAndThenByPosition(t *testing.T) {
	const peerCount = 50
	random, keys := rand.New(rand.NewPCG(1, 1)), map[scheduler.Handle]int{}
	var heap scheduler.Heap[int]
	for range 5000 {
		handle, key := newHandle(random.IntN(peerCount)), random.IntN(10)
		switch random.IntN(5) {
		case 0:
			heap.Remove(handle)
			delete(keys, handle)
		case 1:
			expected, lowest := scheduler.Handle{}, key+1
			for index := range peerCount {
				if candidate, isFound := keys[newHandle(index)]; isFound && candidate < lowest {
					expected, lowest = newHandle(index), candidate
				}
			}
			popped, isDue := heap.PopDue(key)
			if require.Equal(t, lowest <= key, isDue); isDue {
				require.Equal(t, expected, popped)
				delete(keys, popped)
			}
		default:
			heap.Set(handle, key)
			keys[handle] = key
		}
		_, isExpected := keys[handle]
		require.Equal(t, isExpected, heap.Contains(handle))
		require.Equal(t, len(keys), heap.Len())
	}
}
