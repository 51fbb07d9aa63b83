package fingerprint

import (
	"math"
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
	// If the filter cannot cover all files, coarseShare of its memory covers all values more coarsely, provided that
	// each gets minCoarseBits. With fewer, the reads that it saves cost less than the more frequent merges. The rest covers the newest files.
	coarseShare   = 0.75
	minCoarseBits = 1.1
	// minMappedBytes is the size from which a filter lives outside the Go heap, where the garbage collector would double its cost.
	minMappedBytes = 64 << 10
)

// bloomFilter sets up to 4 bits of one word for a value. The words are in the order of the values, so that sorted values are added sequentially.
// Without words it passes every value.
type bloomFilter struct {
	words []uint64
	// shifts selects the bits of a hash that locate each bit. With fewer than 4 bits it has repeats.
	shifts [4]uint8
}

func newBloomFilter(words []uint64, bitCount int) bloomFilter {
	created := bloomFilter{words: words}
	for index := range created.shifts {
		created.shifts[index] = uint8(58 - 6*min(index, bitCount-1))
	}
	return created
}

// filter is the Bloom filters in memory of one partition.
type filter struct {
	// newest has the valueCount values of the files whose span starts at or above the commit after. coarse has those of all files.
	newest, coarse bloomFilter
	after          base.Sequence
	valueCount     int64
	// mapping is nil if the words are on the heap.
	mapping mmap.MMap
}

// newFilter returns an empty filter of about size bytes, of which coarseSize are for about totalCount values. The caller frees it.
func newFilter(after base.Sequence, size, coarseSize, totalCount int64) (*filter, error) {
	created, wordCount := &filter{after: after}, int(size/8)+1
	var words []uint64
	if size < minMappedBytes {
		words = make([]uint64, wordCount)
	} else {
		var err error
		if created.mapping, err = mmap.MapRegion(nil, 8*wordCount, mmap.COPY, mmap.ANON, 0); err != nil {
			return nil, err
		}
		words = unsafe.Slice((*uint64)(unsafe.Pointer(&created.mapping[0])), wordCount)
	}
	coarseBits := math.Round(math.Ln2 * float64(8*coarseSize) / float64(totalCount+1))
	created.coarse, created.newest = newBloomFilter(words[:coarseSize/8], max(1, int(coarseBits))), newBloomFilter(words[coarseSize/8:], 4)
	return created, nil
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
	return 8 * int64(len(f.newest.words)+len(f.coarse.words))
}

// addValues adds the values of a file whose span starts at after.
func (f *filter) addValues(after base.Sequence, values []uint32) {
	if f.coarse.addValues(values); after >= f.after {
		f.newest.addValues(values)
		f.valueCount += int64(len(values))
	}
}

func (f *bloomFilter) locateWord(value uint32) *uint64 {
	return &f.words[uint64(value)*uint64(len(f.words))>>32]
}

func (f *bloomFilter) computeMask(value uint32) uint64 {
	hash := uint64(value) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	return 1<<(hash>>58) | 1<<(hash>>(f.shifts[1]&63)&63) | 1<<(hash>>(f.shifts[2]&63)&63) | 1<<(hash>>(f.shifts[3]&63)&63)
}

func (f *bloomFilter) addValues(values []uint32) {
	if len(f.words) == 0 {
		return
	}
	for _, value := range values {
		*f.locateWord(value) |= f.computeMask(value)
	}
}

// selectProbes returns those of probes that may have been added. It overwrites probes.
func (f *bloomFilter) selectProbes(probes []probe) []probe {
	if len(f.words) == 0 {
		return probes
	}
	// The cache misses overlap only in a loop without an unpredictable branch.
	for index := range probes {
		next := &probes[index]
		next.missingBits = f.computeMask(next.value) &^ *f.locateWord(next.value)
	}
	count := 0
	for _, next := range probes {
		if probes[count] = next; next.missingBits == 0 {
			count++
		}
	}
	return probes[:count]
}
