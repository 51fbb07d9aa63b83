package keystore

import (
	"math/bits"
	"sync"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// runBuffers holds *memtable.SortedRun values by size, so that a small call does not occupy the memory of a large one.
var runBuffers [4]sync.Pool

func selectRunPool(keyCount int) *sync.Pool {
	return &runBuffers[min(bits.Len(uint(keyCount))/5, len(runBuffers)-1)]
}

// takeRunBuffer returns an empty run for about keyCount keys.
func takeRunBuffer(keyCount int) memtable.SortedRun {
	if buffer, isReused := selectRunPool(keyCount).Get().(*memtable.SortedRun); isReused {
		return *buffer
	}
	return memtable.SortedRun{}
}

// releaseRunBuffer lets a later call reuse the memory of used, which nothing may retain.
func releaseRunBuffer(used memtable.SortedRun) {
	if used.MemorySize() <= base.MaxPooledBytes {
		used.Reset()
		selectRunPool(cap(used.Entries)).Put(&used)
	}
}
