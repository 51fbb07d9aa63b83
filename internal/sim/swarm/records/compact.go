package records

import "math/bits"

const compactBitsPerRecord = 4

// compactFilter is a hashSet without expiry: a Bloom filter that sets three bits of one word for each hash.
// It does not grow. At capacity about 16% of the absent hashes read as present.
type compactFilter struct {
	capacity int
	words    []uint64
}

// getBits returns the word of hash, and its bits there.
func (f *compactFilter) getBits(hash uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	for shift := 0; shift < 18; shift += 6 {
		mask |= 1 << (hash >> shift % 64)
	}
	return &f.words[index], mask
}

func (f *compactFilter) advanceEpoch(int64) {}

func (f *compactFilter) addHashes(hashes []uint64, _ int64) {
	if f.words == nil {
		f.words = make([]uint64, 1+f.capacity*compactBitsPerRecord/64)
	}
	for _, hash := range hashes {
		word, mask := f.getBits(hash)
		*word |= mask
	}
}

func (f *compactFilter) findAge(hash uint64) int64 {
	if f.words != nil {
		if word, mask := f.getBits(hash); *word&mask == mask {
			return 0
		}
	}
	return epochMask
}

func (f *compactFilter) clearHashes() { f.words = nil }
