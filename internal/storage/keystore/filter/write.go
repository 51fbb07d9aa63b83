package filter

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// Builder is a partition's next Bloom filter, in memory.
type Builder struct {
	filter   bloomFilter
	keyCount int64
}

// HashKey returns the hash by which filters know key.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// NewBuilder returns an empty filter with room for keyCount keys.
func NewBuilder(index base.Partition, keyCount int64) *Builder {
	return &Builder{filter: make(bloomFilter, computeFilterSize(index, keyCount))}
}

// AddHashes adds results of HashKey. Adding many at once overlaps their cache misses.
func (b *Builder) AddHashes(hashes []uint64, yield func()) {
	b.filter.addHashes(hashes, yield)
	b.keyCount += int64(len(hashes))
}

// Capacity returns the key count above which the filter is overfull.
func (b *Builder) Capacity() int64 { return ComputeCapacity(b.Size()) }

// Size returns the bytes of the filter.
func (b *Builder) Size() int64 { return int64(len(b.filter)) }

// CanExtendDelta reports whether WriteDelta can add addedCount keys to a partition that then has savedCount.
func (s *Set) CanExtendDelta(index base.Partition, addedCount int, savedCount int64) bool {
	current := &s.files[index]
	return current.isReusable(index, addedCount, savedCount) && len(current.delta.hashes)+addedCount <= computeDeltaCapacity(current.Size)
}

// WriteDelta writes the filter of flushedCommit as the current one plus hashes, which it sorts.
func (s *Set) WriteDelta(index base.Partition, flushedCommit base.Sequence, hashes []uint64) (Info, error) {
	s.yield()
	slices.Sort(hashes)
	s.yield()
	current := &s.files[index]
	err := s.directory.WriteFile(formatDeltaName(index, flushedCommit), current.delta.addHashes(hashes).encodeRecord(flushedCommit))
	return Info{Size: current.Size, KeyCount: current.KeyCount + int64(len(hashes))}, err
}

// Write writes built as the filter of flushedCommit.
func (s *Set) Write(index base.Partition, flushedCommit base.Sequence, built *Builder) (Info, error) {
	for chunk := range slices.Chunk(built.filter, filterChunkSize) {
		s.yield()
		chunk.writeChecksums()
	}
	return Info{Size: built.Size(), KeyCount: built.keyCount}, s.directory.WriteFile(formatFilterName(index, flushedCommit), built.filter)
}
