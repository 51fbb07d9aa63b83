package keystore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A filter block is 480 bits and their CRC-32C. All probes of a key fall in one block.
	filterBlockSize = 64
	filterBitsSize  = 60
	// filterBlockCapacity is the average keys per block, 16 bits a key, above which a filter is rebuilt between flushes.
	filterBlockCapacity = 30
	// maxFilterBlockKeys is the average above which a flush does not wait for that, and rebuilds the filter itself.
	maxFilterBlockKeys = 51
	filterProbeCount   = 6
	filterGrowthFactor = 1.5
	// filterChunkSize is how much of a filter is verified or checksummed between two yields.
	filterChunkSize = 512 << 10
	// prefetchSize is how much of a filter is read at once at start-up.
	prefetchSize = 256 << 10
)

// bloomFilter is the content of a filter file, or one block of it.
type bloomFilter []byte

// computeFilterSize returns the size in bytes of a new filter for keyCount keys.
// Each shard has its own series of sizes, so that the shards of a growing store
// do not all need a rebuild at once.
func computeFilterSize(index shardIndex, keyCount int64) int {
	capacity := 1000 * math.Pow(filterGrowthFactor, float64(index)/shardCount)
	for capacity < 1.05*float64(keyCount) {
		capacity *= filterGrowthFactor
	}
	return int(math.Ceil(capacity/filterBlockCapacity)) * filterBlockSize
}

// computeFilterCapacity returns the key count above which a filter of size bytes needs a rebuild.
func computeFilterCapacity(size int64) int64 { return size / filterBlockSize * filterBlockCapacity }

// locateFilterBlock returns the offset of the block of hash in a filter of size bytes.
func locateFilterBlock(hash uint64, size int64) int64 {
	return int64((hash>>32)*uint64(size/filterBlockSize)>>32) * filterBlockSize
}

// computeProbes returns the indexes of the bits of hash within its block.
func computeProbes(hash uint64) (bits [filterProbeCount]uint16) {
	for index := range bits {
		hash *= 0x9e3779b97f4a7c15
		bits[index] = uint16((hash >> 32) * filterBitsSize * 8 >> 32)
	}
	return bits
}

func (f bloomFilter) addHash(hash uint64) {
	block := f[locateFilterBlock(hash, int64(len(f))):]
	for _, bit := range computeProbes(hash) {
		block[bit/8] |= 1 << (bit % 8)
	}
}

// addHashes calls yield before every yieldRows hashes.
func (f bloomFilter) addHashes(hashes []uint64, yield func()) {
	for index, hash := range hashes {
		if index%yieldRows == 0 {
			yield()
		}
		f.addHash(hash)
	}
}

func (f bloomFilter) writeChecksums() {
	for block := range slices.Chunk(f, filterBlockSize) {
		binary.BigEndian.PutUint32(block[filterBitsSize:], crc32.Checksum(block[:filterBitsSize], castagnoliTable))
	}
}

func (f bloomFilter) isIntact() bool {
	for block := range slices.Chunk(f, filterBlockSize) {
		if binary.BigEndian.Uint32(block[filterBitsSize:]) != crc32.Checksum(block[:filterBitsSize], castagnoliTable) {
			return false
		}
	}
	return true
}

// filterFile is an immutable on-disk Bloom filter and its delta, which together hold the
// keys in a shard's tables. The Bloom filter is read a block at a time, so it takes no
// process memory. Without a file, or in a damaged block, it excludes no key.
type filterFile struct {
	// names is that of the Bloom filter's file and that of the delta's, which need not exist.
	names []string
	file  vfs.File
	delta filterDelta
	// isDamaged is set by a failed read of file.
	isDamaged *atomic.Bool
	filterInfo
}

// filterInfo describes a filterFile in its shard's header.
type filterInfo struct {
	Size int64
	// KeyCount counts the keys added since the filter was last rebuilt, deleted ones included.
	KeyCount int64
}

// mayContain is false only if key was never added. block is a buffer of filterBlockSize bytes.
func (f *filterFile) mayContain(key []byte, block bloomFilter) bool {
	if f.file == nil {
		return true
	}
	hash := xxhash.Sum64(key)
	if f.delta.containsHash(hash) {
		return true
	}
	if _, err := f.file.ReadAt(block, locateFilterBlock(hash, f.Size)); err != nil || !block.isIntact() {
		f.isDamaged.Store(true)
		return true
	}
	for _, bit := range computeProbes(hash) {
		if block[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

func (f *filterFile) getDiskSize() int64 { return f.Size + hashSize*int64(len(f.delta.hashes)) }

// isReusable reports whether f is readable, has room for addedCount more keys, and is not far too large for savedCount keys.
func (f *filterFile) isReusable(index shardIndex, addedCount int, savedCount int64) bool {
	return f.file != nil && !f.isDamaged.Load() &&
		f.KeyCount+int64(addedCount) <= f.Size/filterBlockSize*maxFilterBlockKeys && f.Size <= 2*int64(computeFilterSize(index, savedCount))
}

// canExtendDelta is isReusable that also requires room in the delta.
func (f *filterFile) canExtendDelta(index shardIndex, addedCount int, savedCount int64) bool {
	return f.isReusable(index, addedCount, savedCount) && len(f.delta.hashes)+addedCount <= computeDeltaCapacity(f.Size)
}

// filterSet holds each shard's filter. One goroutine at a time calls the
// methods other than findCandidates and prefetchFilters.
type filterSet struct {
	directory directory
	yield     func()
	size      atomic.Int64
	// locks[i] guards the replacement of files[i].
	locks [shardCount]sync.RWMutex
	files [shardCount]filterFile
	// buffer is the memory of the filter that loadFilter returned last.
	buffer bloomFilter
}

func formatFilterName(index shardIndex, flushedCommit Sequence) string {
	return fmt.Sprintf("%02x-%016x.bloom", index, uint64(flushedCommit))
}

// findCandidates returns the indexes of the keys that the tables of a shard may
// hold. With skipFilter those are all.
func (s *filterSet) findCandidates(index shardIndex, keys Page, skipFilter bool) (candidates []int) {
	s.locks[index].RLock()
	defer s.locks[index].RUnlock()
	block := make(bloomFilter, filterBlockSize)
	for keyIndex := range keys.Len() {
		if skipFilter || s.files[index].mayContain(keys.Key(keyIndex), block) {
			candidates = append(candidates, keyIndex)
		}
	}
	return candidates
}

// prefetchFilters reads the large filters into the operating system's cache. After a reboot each
// new key would otherwise cost a disk read. One read at a time leaves the disk free for commits.
func (s *filterSet) prefetchFilters(ctx context.Context) {
	chunk := make([]byte, prefetchSize)
	for index := range shardIndex(shardCount) {
		offset := int64(0)
		for ctx.Err() == nil && s.prefetchChunk(index, chunk, offset) {
			offset += prefetchSize
		}
	}
}

// prefetchChunk reads from offset in a shard's filter, and reports whether that filled chunk.
func (s *filterSet) prefetchChunk(index shardIndex, chunk []byte, offset int64) bool {
	s.locks[index].RLock()
	defer s.locks[index].RUnlock()
	current := s.files[index]
	if current.file == nil || current.Size < prefetchSize {
		return false
	}
	_, err := current.file.ReadAt(chunk, offset)
	return err == nil
}

// loadFilter returns a shard's Bloom filter with its delta added, and its
// key count. It returns nil if the filter is damaged or not reusable.
func (s *filterSet) loadFilter(index shardIndex, addedCount int, savedCount int64) (bloomFilter, int64) {
	current := s.files[index]
	if !current.isReusable(index, addedCount, savedCount) {
		return nil, 0
	}
	s.buffer = slices.Grow(s.buffer[:0], int(current.Size))[:current.Size]
	var offset int64
	for chunk := range slices.Chunk(s.buffer, filterChunkSize) {
		s.yield()
		if _, err := current.file.ReadAt(chunk, offset); err != nil || !chunk.isIntact() {
			return nil, 0
		}
		offset += filterChunkSize
	}
	s.buffer.addHashes(current.delta.hashes, s.yield)
	return s.buffer, current.KeyCount
}

// openFilter switches a shard to the filter that header names, and returns the names of
// the files that are obsolete. If the filter does not open, the next flush rebuilds it.
func (s *filterSet) openFilter(index shardIndex, header *shardHeader) (obsoleteNames []string) {
	deltaName := formatDeltaName(index, header.FlushedCommit)
	content, _ := s.directory.readFile(deltaName) // decodeDelta handles incomplete content.
	delta := decodeDelta(content, header.FlushedCommit)
	baseName := formatFilterName(index, delta.baseCommit)
	next := filterFile{names: []string{baseName, deltaName}, delta: delta, isDamaged: new(atomic.Bool), filterInfo: header.Filter}
	if file, err := s.directory.fs.Open(s.directory.join(baseName), vfs.RandomReadsOption); err == nil {
		next.file = file
		// A flush that failed may have left a filter of another size under this name.
		if info, err := file.Stat(); err != nil || info.Size() != next.Size {
			next.file, _ = nil, file.Close()
		}
	}
	return s.replaceFilter(index, next)
}

func (s *filterSet) replaceFilter(index shardIndex, next filterFile) (obsoleteNames []string) {
	s.locks[index].Lock()
	previous := s.files[index]
	s.files[index] = next
	s.locks[index].Unlock()
	s.size.Add(next.getDiskSize() - previous.getDiskSize())
	if previous.file != nil {
		_ = previous.file.Close()
	}
	return slices.DeleteFunc(previous.names, func(name string) bool { return slices.Contains(next.names, name) })
}

// removeOrphans removes the files that a crash left and no shard uses.
func (s *filterSet) removeOrphans() error {
	names, err := s.directory.fs.List(s.directory.path)
	for _, name := range names {
		if !slices.ContainsFunc(s.files[:], func(used filterFile) bool { return slices.Contains(used.names, name) }) {
			err = errors.Join(err, s.directory.removeFile(name))
		}
	}
	return err
}

func (s *filterSet) close() {
	for index := range shardIndex(shardCount) {
		s.replaceFilter(index, filterFile{})
	}
}
