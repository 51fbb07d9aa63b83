// Package filter owns the on-disk Bloom filters that save new keys a lookup in the tables.
package filter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// filterFile is an immutable on-disk Bloom filter and its delta, which together hold the
// keys in a partition's tables. The Bloom filter is read a block at a time, so it takes no
// process memory. Without a file, or in a damaged block, it excludes no key.
type filterFile struct {
	// names is that of the Bloom filter's file and that of the delta's, which need not exist.
	names []string
	file  vfs.File
	delta filterDelta
	// isDamaged is set by a failed read of file.
	isDamaged *atomic.Bool
	Info
}

// Info describes a filterFile in its partition's header.
type Info struct {
	Size int64
	// KeyCount counts the keys added since the filter was last rebuilt, deleted ones included.
	KeyCount int64
}

// IsOverfull reports whether the filter holds so many keys that it should be rebuilt.
func (i Info) IsOverfull() bool { return i.KeyCount > ComputeCapacity(i.Size) }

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
func (f *filterFile) isReusable(index base.Partition, addedCount int, savedCount int64) bool {
	return f.file != nil && !f.isDamaged.Load() &&
		f.KeyCount+int64(addedCount) <= f.Size/filterBlockSize*maxFilterBlockKeys && f.Size <= 2*int64(computeFilterSize(index, savedCount))
}

// Set holds each partition's filter. One goroutine at a time calls the
// methods other than FindCandidates and Prefetch.
type Set struct {
	directory durable.Directory
	yield     func()
	size      atomic.Int64
	// locks[i] guards the replacement of files[i].
	locks [base.PartitionCount]sync.RWMutex
	files [base.PartitionCount]filterFile
	// buffer is the memory of the filter that Load returned last.
	buffer bloomFilter
}

// NewSet returns a set without filters. It calls yield between short steps of its writes.
func NewSet(directory durable.Directory, yield func()) *Set {
	return &Set{directory: directory, yield: yield}
}

// Size returns the bytes of all files.
func (s *Set) Size() int64 { return s.size.Load() }

func formatFilterName(index base.Partition, flushedCommit base.Sequence) string {
	return fmt.Sprintf("%02x-%016x.bloom", index, uint64(flushedCommit))
}

// FindCandidates returns the indexes below keyCount of the keys that the tables of a partition may hold.
func (s *Set) FindCandidates(index base.Partition, keyCount int, getKey func(int) []byte) (candidates []int) {
	s.locks[index].RLock()
	defer s.locks[index].RUnlock()
	block := make(bloomFilter, filterBlockSize)
	for keyIndex := range keyCount {
		if s.files[index].mayContain(getKey(keyIndex), block) {
			candidates = append(candidates, keyIndex)
		}
	}
	return candidates
}

// Prefetch reads the large filters into the operating system's cache. After a reboot each
// new key would otherwise cost a disk read. One read at a time leaves the disk free for commits.
func (s *Set) Prefetch(ctx context.Context) {
	chunk := make([]byte, prefetchSize)
	for index := range base.Partition(base.PartitionCount) {
		offset := int64(0)
		for ctx.Err() == nil && s.prefetchChunk(index, chunk, offset) {
			offset += prefetchSize
		}
	}
}

// prefetchChunk reads from offset in a partition's filter, and reports whether that filled chunk.
func (s *Set) prefetchChunk(index base.Partition, chunk []byte, offset int64) bool {
	s.locks[index].RLock()
	defer s.locks[index].RUnlock()
	current := s.files[index]
	if current.file == nil || current.Size < prefetchSize {
		return false
	}
	_, err := current.file.ReadAt(chunk, offset)
	return err == nil
}

// Load returns a partition's Bloom filter with its delta added, which is valid
// until the next call. It returns nil if the filter is damaged or not reusable.
func (s *Set) Load(index base.Partition, addedCount int, savedCount int64) *Builder {
	current := s.files[index]
	if !current.isReusable(index, addedCount, savedCount) {
		return nil
	}
	s.buffer = slices.Grow(s.buffer[:0], int(current.Size))[:current.Size]
	var offset int64
	for chunk := range slices.Chunk(s.buffer, filterChunkSize) {
		s.yield()
		if _, err := current.file.ReadAt(chunk, offset); err != nil || !chunk.isIntact() {
			return nil
		}
		offset += filterChunkSize
	}
	s.buffer.addHashes(current.delta.hashes, s.yield)
	return &Builder{s.buffer, current.KeyCount}
}

// Open switches a partition to the filter of flushedCommit, and returns the names of
// the files that are obsolete. If the filter does not open, the next flush rebuilds it.
func (s *Set) Open(index base.Partition, flushedCommit base.Sequence, expected Info) (obsoleteNames []string) {
	deltaName := formatDeltaName(index, flushedCommit)
	content, _ := s.directory.ReadFile(deltaName) // decodeDelta handles incomplete content.
	delta := decodeDelta(content, flushedCommit)
	baseName := formatFilterName(index, delta.baseCommit)
	next := filterFile{names: []string{baseName, deltaName}, delta: delta, isDamaged: new(atomic.Bool), Info: expected}
	if file, err := s.directory.FS.Open(s.directory.Join(baseName), vfs.RandomReadsOption); err == nil {
		next.file = file
		// A flush that failed may have left a filter of another size under this name.
		if info, err := file.Stat(); err != nil || info.Size() != next.Size {
			next.file, _ = nil, file.Close()
		}
	}
	return s.replaceFilter(index, next)
}

func (s *Set) replaceFilter(index base.Partition, next filterFile) (obsoleteNames []string) {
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

// RemoveOrphans removes the files that a crash left and no partition uses.
func (s *Set) RemoveOrphans() error {
	if err := s.directory.Create(); err != nil {
		return err
	}
	names, err := s.directory.FS.List(s.directory.Path)
	for _, name := range names {
		if !slices.ContainsFunc(s.files[:], func(used filterFile) bool { return slices.Contains(used.names, name) }) {
			err = errors.Join(err, s.directory.RemoveFile(name))
		}
	}
	return err
}

// Close closes the files.
func (s *Set) Close() {
	for index := range base.Partition(base.PartitionCount) {
		s.replaceFilter(index, filterFile{})
	}
}
