package keystore

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/storage/filecache"
)

// defaultBufferBytes is the most write buffer of one store.
const defaultBufferBytes = 56 << 20

// The parts of the default MemoryBudget.
const (
	// A flush costs three files and six fsyncs whatever its size. Many stores in one store's buffer would flush a few hundred keys at a time.
	defaultSharedBufferBytes = 4 * defaultBufferBytes
	defaultBatchCacheBytes   = 48 << 20
	defaultFilterBytes       = 128 << 20
)

// DefaultMemoryBytes is the size of the default MemoryBudget. A single store does not fill its write buffer.
const DefaultMemoryBytes = defaultSharedBufferBytes + defaultBatchCacheBytes + defaultFilterBytes

// MemoryBudget bounds the write buffers, caches, fingerprint filters and open files of the stores that
// share it. A busy store may use what the others leave. It is safe for concurrent use.
type MemoryBudget struct {
	bufferBytes, filterBytes int
	batches                  batchLRU
	files                    *filecache.Cache

	// mutex guards the replacement of stores.
	mutex  sync.Mutex
	stores atomic.Pointer[[]*Store]
}

// NewMemoryBudget returns a budget of totalBytes, or with 0 of DefaultMemoryBytes.
func NewMemoryBudget(totalBytes int) *MemoryBudget {
	scale := float64(cmp.Or(totalBytes, DefaultMemoryBytes)) / DefaultMemoryBytes
	getShare := func(defaultBytes float64) int { return max(int(defaultBytes*scale), 1) }
	budget := &MemoryBudget{
		bufferBytes: getShare(defaultSharedBufferBytes), filterBytes: getShare(defaultFilterBytes),
		batches: batchLRU{capacity: getShare(defaultBatchCacheBytes)}, files: filecache.New(filecache.GetDefaultCapacity()),
	}
	budget.stores.Store(new([]*Store))
	return budget
}

// addStore counts the memory of s, which has a view, until removeStore.
func (b *MemoryBudget) addStore(s *Store) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stores.Store(new(append(slices.Clone(*b.stores.Load()), s)))
}

func (b *MemoryBudget) removeStore(s *Store) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	stores := *b.stores.Load()
	if index := slices.Index(stores, s); index >= 0 {
		b.stores.Store(new(slices.Delete(slices.Clone(stores), index, index+1)))
	}
}

// measureBuffers returns the bytes in all write buffers, and the share to which each store is entitled.
func (b *MemoryBudget) measureBuffers() (usedBytes, shareBytes int) {
	stores := *b.stores.Load()
	for _, s := range stores {
		usedBytes += s.view.Load().BufferedBytes
	}
	return usedBytes, b.bufferBytes / max(len(stores), 1)
}

// getBufferLimit returns the size of the runs of s at which its flushes start: its share, or what the other stores leave.
func (b *MemoryBudget) getBufferLimit(s *Store) int {
	usedBytes, shareBytes := b.measureBuffers()
	return min(s.limits.bufferBytes, max(shareBytes, b.bufferBytes-usedBytes+s.view.Load().BufferedBytes))
}

// reclaimBuffers makes the other stores than s flush what exceeds their share, if the write buffers are full.
func (b *MemoryBudget) reclaimBuffers(s *Store) {
	usedBytes, shareBytes := b.measureBuffers()
	for _, other := range *b.stores.Load() {
		if usedBytes > b.bufferBytes && other != s && other.view.Load().BufferedBytes > shareBytes {
			other.workDue.notify()
		}
	}
}

// getFilterLimit returns the bytes for the fingerprint filters of s. They are divided among the stores that are being written.
func (b *MemoryBudget) getFilterLimit(s *Store) int64 {
	userCount := 1
	for _, other := range *b.stores.Load() {
		if other != s && other.fingerprints.GetFilterBytes() > 0 {
			userCount++
		}
	}
	return int64(b.filterBytes / userCount)
}
