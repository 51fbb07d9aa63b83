package extsort

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawIndex(count, valueBits int) []uint64 {
	random, index := rand.New(rand.NewPCG(uint64(count), uint64(valueBits))), make([]uint64, count)
	for offset := range index {
		index[offset] = ^(random.Uint64() >> (64 - valueBits))
	}
	return index
}

func TestSortIndexAgreesWithSort(t *testing.T) {
	for _, count := range []int{0, 1, 511, 512, 6000} {
		for _, valueBits := range []int{0, 1, radixBits, radixBits + 1, 57, 64} {
			index := drawIndex(count, valueBits)
			expected := slices.Clone(index)
			slices.Sort(expected)
			sortIndex(index)
			require.Equal(t, expected, index, "%d values of %d bits", count, valueBits)
		}
	}
}

func BenchmarkSortIndex(b *testing.B) {
	for name, sort := range map[string]func([]uint64){"counting": sortIndex, "standard": slices.Sort[[]uint64]} {
		b.Run(name, func(b *testing.B) {
			unsorted, index := drawIndex(1<<20, 57), make([]uint64, 5500)
			for b.Loop() {
				copy(index, unsorted[rand.IntN(len(unsorted)-len(index)):])
				sort(index)
			}
		})
	}
}
