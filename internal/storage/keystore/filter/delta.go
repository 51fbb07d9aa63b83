package filter

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	hashSize = 8
	// maxDeltaKeys bounds the memory of one partition's filterDelta.
	maxDeltaKeys = 1 << 16
	// minFilterToDeltaRatio is the least ratio of a filter's size to that of its delta. Below it a rewrite of the filter is cheap enough.
	minFilterToDeltaRatio = 8
	// searchRadius exceeds the usual error of two interpolation steps among maxDeltaKeys hashes.
	searchRadius = 32
)

// filterDelta is the keys that a partition flushed after its Bloom filter was written.
// It saves most flushes a rewrite of that filter. It is immutable.
type filterDelta struct {
	// baseCommit is the flush that wrote the Bloom filter.
	baseCommit base.Sequence
	// hashes is sorted.
	hashes []uint64
}

func formatDeltaName(index base.Partition, flushedCommit base.Sequence) string {
	return fmt.Sprintf("%02x-%016x.delta", index, uint64(flushedCommit))
}

// computeDeltaCapacity returns the most hashes in the delta of a filter of filterSize bytes.
func computeDeltaCapacity(filterSize int64) int {
	return int(min(filterSize/minFilterToDeltaRatio/hashSize, maxDeltaKeys))
}

// containsHash interpolates, because that takes a third of the cache misses of a binary search.
func (d filterDelta) containsHash(hash uint64) bool {
	hashes, count := d.hashes, int64(len(d.hashes))
	if count > 2*searchRadius {
		estimate := int64(hash>>32) * count >> 32
		estimate += (int64(hash>>32) - int64(hashes[estimate]>>32)) * count >> 32
		first := min(max(estimate-searchRadius, 0), count-2*searchRadius)
		if window := hashes[first:][:2*searchRadius]; window[0] <= hash && hash <= window[len(window)-1] {
			hashes = window
		}
	}
	_, found := slices.BinarySearch(hashes, hash)
	return found
}

// addHashes returns d with the sorted hashes added.
func (d filterDelta) addHashes(added []uint64) filterDelta {
	merged := make([]uint64, 0, len(d.hashes)+len(added))
	for _, hash := range d.hashes {
		for ; len(added) > 0 && added[0] < hash; added = added[1:] {
			merged = append(merged, added[0])
		}
		merged = append(merged, hash)
	}
	return filterDelta{d.baseCommit, append(merged, added...)}
}

// encodeRecord returns the content of the file of d.
func (d filterDelta) encodeRecord(flushedCommit base.Sequence) []byte {
	record := make([]byte, base.RecordHeaderSize, base.RecordHeaderSize+hashSize*(1+len(d.hashes)))
	record = binary.BigEndian.AppendUint64(record, uint64(d.baseCommit))
	for _, hash := range d.hashes {
		record = binary.BigEndian.AppendUint64(record, hash)
	}
	return base.SealRecord(record, flushedCommit)
}

// decodeDelta reverses encodeRecord. For missing or damaged content it returns
// an empty delta, which requires a Bloom filter of flushedCommit itself.
func decodeDelta(content []byte, flushedCommit base.Sequence) filterDelta {
	payload, _, intact := base.CutRecord(content, flushedCommit)
	if !intact || len(payload) < hashSize {
		return filterDelta{baseCommit: flushedCommit}
	}
	values := make([]uint64, len(payload)/hashSize)
	for index := range values {
		values[index] = binary.BigEndian.Uint64(payload[index*hashSize:])
	}
	return filterDelta{base.Sequence(values[0]), values[1:]}
}
