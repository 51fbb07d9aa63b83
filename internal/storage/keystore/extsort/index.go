package extsort

import (
	"math/bits"
	"slices"
	"sync"
)

// radixBits gives about one 16-bit prefix for each record of a run.
const radixBits = 12

// indexBuffers holds *[]uint64 values.
var indexBuffers = sync.Pool{New: func() any { return new([]uint64) }}

// sortIndex is slices.Sort, but faster for evenly distributed values: one counting pass leaves only small 16-bit prefixes to sort.
func sortIndex(index []uint64) {
	if len(index) < 1<<radixBits/8 || slices.IsSorted(index) {
		slices.Sort(index)
		return
	}
	least := slices.Min(index)
	shift := max(bits.Len64(slices.Max(index)-least)-radixBits, 0)
	// offsets[b] becomes the start of 16-bit prefix b, and then its end.
	var offsets [1<<radixBits + 1]uint32
	for _, value := range index {
		offsets[(value-least)>>shift+1]++
	}
	for prefix16 := range 1 << radixBits {
		offsets[prefix16+1] += offsets[prefix16]
	}
	unsorted := indexBuffers.Get().(*[]uint64)
	defer indexBuffers.Put(unsorted)
	*unsorted = append((*unsorted)[:0], index...)
	for _, value := range *unsorted {
		offset := &offsets[(value-least)>>shift]
		index[*offset] = value
		*offset++
	}
	start := uint32(0)
	for _, end := range &offsets {
		if end-start > 1 {
			slices.Sort(index[start:end])
		}
		start = end
	}
}
