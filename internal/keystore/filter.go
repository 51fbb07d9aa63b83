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
	// filterBlockCapacity is the average keys per block, 10 bits a key, above which a filter is rebuilt between flushes.
	filterBlockCapacity = 48
	// maxFilterBlockKeys is the average above which a flush does not wait for that, and rebuilds the filter itself.
	maxFilterBlockKeys = 51
	filterProbeCount   = 6
	filterGrowthFactor = 1.5
	// filterChunkSize is how much of a filter is verified or checksummed between two yields.
	filterChunkSize = 512 << 10
	// prefetchSize is Linux's default readahead size, to which it may truncate a larger request.
	prefetchSize = 128 << 10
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

// filterFile is an immutable on-disk Bloom filter of the keys in a shard's
// tables. It is read a block at a time, so it takes no process memory. Without
// a file, or with a damaged one, it excludes no key.
type filterFile struct {
	name string
	file vfs.File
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
	if _, err := f.file.ReadAt(block, locateFilterBlock(hash, f.Size)); err != nil || !block.isIntact() {
		return true
	}
	for _, bit := range computeProbes(hash) {
		if block[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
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

// prefetchFilters asks the operating system to cache the large filters. After a reboot
// each new key would otherwise cost a disk read until its shard's next flush.
func (s *filterSet) prefetchFilters(ctx context.Context) {
	for index := range shardIndex(shardCount) {
		offset := int64(0)
		for ctx.Err() == nil && s.prefetchChunk(index, offset) {
			offset += prefetchSize
		}
	}
}

// prefetchChunk reports whether a shard's filter has prefetchSize bytes at offset, and if so prefetches them.
func (s *filterSet) prefetchChunk(index shardIndex, offset int64) bool {
	s.locks[index].RLock()
	defer s.locks[index].RUnlock()
	current := s.files[index]
	return current.file != nil && offset+prefetchSize <= current.Size && current.file.Prefetch(offset, prefetchSize) == nil
}

// loadFilter returns a shard's filter and its key count, or nil if it is
// unreadable or has no room for addedCount more keys.
func (s *filterSet) loadFilter(index shardIndex, addedCount int) (bloomFilter, int64) {
	current := s.files[index]
	if current.file == nil || current.KeyCount+int64(addedCount) > current.Size/filterBlockSize*maxFilterBlockKeys {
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
	return s.buffer, current.KeyCount
}

// openFilter switches a shard to the filter that header names, and returns the
// name of the previous one. If the file does not open, the next flush rebuilds it.
func (s *filterSet) openFilter(index shardIndex, header *shardHeader) (previousName string) {
	next := filterFile{name: formatFilterName(index, header.FlushedCommit), filterInfo: header.Filter}
	if file, err := s.directory.fs.Open(s.directory.join(next.name), vfs.RandomReadsOption); err == nil {
		next.file = file
	}
	return s.replaceFilter(index, next)
}

func (s *filterSet) replaceFilter(index shardIndex, next filterFile) (previousName string) {
	s.locks[index].Lock()
	previous := s.files[index]
	s.files[index] = next
	s.locks[index].Unlock()
	s.size.Add(next.Size - previous.Size)
	if previous.file != nil {
		_ = previous.file.Close()
	}
	return previous.name
}

// removeOrphans removes the files that a crash left and no shard uses.
func (s *filterSet) removeOrphans() error {
	names, err := s.directory.fs.List(s.directory.path)
	for _, name := range names {
		if !slices.ContainsFunc(s.files[:], func(used filterFile) bool { return used.name == name }) {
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
