package fingerprint

import (
	"unsafe"

	"github.com/edsrzf/mmap-go"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	// A filter starts with newFilterBits a value if memory allows, and is rebuilt larger below growBits. It is of
	// no use below minFilterBits, where 8% of the new keys pass it and cost a read of each file that it covers.
	newFilterBits = 16
	growBits      = 8
	minFilterBits = 6
	// minMappedBytes is the size from which a filter lives outside the Go heap, where the garbage collector would double its cost.
	minMappedBytes = 64 << 10
)

// filter is a Bloom filter in memory with the values of a partition's newest files. It sets 4 bits of one word for a value.
// The words are in the order of the values, so that sorted values are added sequentially.
type filter struct {
	// after tells which files it covers: those whose span starts at or above this commit.
	after      base.Sequence
	valueCount int64
	words      []uint64
	// mapping is nil if words is on the heap.
	mapping mmap.MMap
}

// newFilter returns an empty filter of about size bytes, which the caller frees.
func newFilter(after base.Sequence, size int64) (*filter, error) {
	wordCount := int(size/8) + 1
	if size < minMappedBytes {
		return &filter{after: after, words: make([]uint64, wordCount)}, nil
	}
	mapping, err := mmap.MapRegion(nil, 8*wordCount, mmap.COPY, mmap.ANON, 0)
	if err != nil {
		return nil, err
	}
	return &filter{after: after, words: unsafe.Slice((*uint64)(unsafe.Pointer(&mapping[0])), wordCount), mapping: mapping}, nil
}

func (f *filter) free() {
	if f != nil && f.mapping != nil {
		_ = f.mapping.Unmap() // It fails only for an invalid range.
	}
}

func (f *filter) getSize() int64 {
	if f == nil {
		return 0
	}
	return 8 * int64(len(f.words))
}

func (f *filter) locateBits(value uint32) (word *uint64, mask uint64) {
	hash := uint64(value) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	return &f.words[uint64(value)*uint64(len(f.words))>>32], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

func (f *filter) addValues(values []uint32) {
	for _, value := range values {
		word, mask := f.locateBits(value)
		*word |= mask
	}
	f.valueCount += int64(len(values))
}

// selectProbes returns those of probes that may have been added. It overwrites probes.
func (f *filter) selectProbes(probes []probe) []probe {
	selected := probes[:0]
	for _, next := range probes {
		if word, mask := f.locateBits(next.value); *word&mask == mask {
			selected = append(selected, next)
		}
	}
	return selected
}
