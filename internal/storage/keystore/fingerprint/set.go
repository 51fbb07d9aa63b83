// Package fingerprint owns the files that save a new key its lookup in the tables.
//
// A fingerprint is 32 bits: the key's position within its partition, and then bits of a hash. Each flush writes
// those of its keys as an immutable file, which is named after its span of commits. Files merge in tiers in the
// background. A partition's files exclude a key only if their spans cover all its flushed commits and every block
// that is read passes its checksum. Otherwise they are rebuilt from the tables.
package fingerprint

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// Config configures a Set.
type Config struct {
	Directory durable.Directory
	Layout    base.Layout
	// ScanKeys visits the keys in a partition's tables in keyspace order, until visit returns an error.
	ScanKeys func(index base.Partition, visit func(memtable.SortedRun) error) error
	// GetFilterLimit returns the bytes that the filters of all partitions may take now.
	GetFilterLimit func() int64
	// Yield is called between short steps of background work.
	Yield func()
}

// Set holds the fingerprints of each partition's tables. It is safe for concurrent use.
type Set struct {
	config                 Config
	partitions             [base.PartitionCount]partition
	diskBytes, filterBytes atomic.Int64
	// changed wakes Maintain.
	changed chan struct{}
}

// partition is the fingerprints of one partition's tables.
type partition struct {
	mutex sync.RWMutex
	// files has adjacent spans, oldest first, of which the last ends at flushedCommit. The slice is never modified in place.
	files         []*file
	flushedCommit base.Sequence
	keyCount      int64
	// resetCount tells background work that its result is void.
	resetCount int
	// retired is the files that Maintain must close and remove. No other goroutine does, so it reads files without mutex.
	retired []*file
	// filter may be nil.
	filter    *filter
	isDamaged atomic.Bool
	// readCount counts the reads of files since filter was last dropped.
	readCount atomic.Int64
}

func (p *partition) isComplete() bool {
	return !p.isDamaged.Load() && (p.flushedCommit == 0 || len(p.files) > 0 && p.files[0].after == 0)
}

// countUnfiltered returns the number of leading files that the filter does not cover.
func (p *partition) countUnfiltered() (count int) {
	for count < len(p.files) && (p.filter == nil || p.files[count].after < p.filter.after) {
		count++
	}
	return count
}

// NewSet returns the set of a store without tables.
func NewSet(config Config) *Set { return &Set{config: config, changed: make(chan struct{}, 1)} }

func (s *Set) notify() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// GetDiskBytes returns the size of the files.
func (s *Set) GetDiskBytes() int64 { return s.diskBytes.Load() }

// GetFilterBytes returns the memory of the filters.
func (s *Set) GetFilterBytes() int64 { return s.filterBytes.Load() }

func (s *Set) computeValue(keys *memtable.SortedRun, index int) uint32 {
	offsetBits := s.config.Layout.GetOffsetBits()
	return uint32(keys.Position(index))<<(32-offsetBits) | uint32(xxhash.Sum64(keys.Key(index)))>>offsetBits
}

// appendValues appends the sorted fingerprints of keys.
func (s *Set) appendValues(values []uint32, keys memtable.SortedRun) []uint32 {
	start := len(values)
	for index := range keys.Len() {
		values = append(values, s.computeValue(&keys, index))
		if index+1 < keys.Len() && keys.Position(index+1) == keys.Position(index) {
			continue
		} else if len(values)-start > 1 {
			slices.Sort(values[start:])
		}
		start = len(values)
	}
	return values
}

// search is the memory of one FindCandidates.
type search struct {
	probes []probe
	buffer [maxReadBlocks * blockSize]byte
}

var searches = sync.Pool{New: func() any { return new(search) }}

// FindCandidates returns the ascending indexes of those of keys that the tables of a partition may hold.
func (s *Set) FindCandidates(index base.Partition, keys memtable.SortedRun) (candidates []int) {
	memory := searches.Get().(*search)
	defer searches.Put(memory)
	memory.probes = memory.probes[:0]
	for keyIndex := range keys.Len() {
		memory.probes = append(memory.probes, probe{value: s.computeValue(&keys, keyIndex), keyIndex: int32(keyIndex)})
	}
	p := &s.partitions[index]
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	probes, unfilteredCount, readCount := memory.probes, p.countUnfiltered(), 0
	if p.filter != nil {
		probes = p.filter.coarse.selectProbes(probes)
	}
	for fileIndex := 0; fileIndex < len(p.files) && len(probes) > 0 && p.isComplete(); fileIndex++ {
		if fileIndex == unfilteredCount {
			probes = p.filter.newest.selectProbes(probes)
		}
		absent, fileReadCount, err := p.files[fileIndex].findValues(probes, &candidates, &memory.buffer)
		if probes, readCount = absent, readCount+fileReadCount; err != nil {
			p.isDamaged.Store(true)
			s.notify()
			return listIndexes(keys.Len())
		}
	}
	if !p.isComplete() {
		return listIndexes(keys.Len())
	}
	if p.filter == nil && p.readCount.Add(int64(readCount)) > p.computeReadLimit() {
		s.notify()
	}
	slices.Sort(candidates)
	return candidates
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// Flush is the fingerprints of one flush.
type Flush struct {
	id     span
	values []uint32
}

// WriteFlush durably writes the fingerprints of keys, which the commits above after and up to last have saved in a partition.
func (s *Set) WriteFlush(index base.Partition, after, last base.Sequence, keys memtable.SortedRun) (*Flush, error) {
	written := &Flush{newSpan(index, after, last), s.appendValues(make([]uint32, 0, keys.Len()), keys)}
	return written, writeFile(s.config.Directory, written.id, func(w *writer) error { w.addValues(written.values); return nil })
}

// AddFlush adds a result of WriteFlush once its keys are in the tables, which then hold keyCount keys of its partition.
func (s *Set) AddFlush(written *Flush, keyCount int64) {
	added, err := openFile(s.config.Directory, written.id)
	p := &s.partitions[written.id.partition]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil || p.flushedCommit != written.id.after {
		s.resetLocked(p)
	}
	if p.flushedCommit, p.keyCount = written.id.last, keyCount; err == nil {
		s.replaceFiles(p, len(p.files), len(p.files), added)
	}
	if p.filter != nil {
		p.filter.addValues(written.id.after, written.values)
	}
	s.notify()
}

// Reset discards the fingerprints of a partition whose tables are replaced by keyCount keys as of flushedCommit.
func (s *Set) Reset(index base.Partition, flushedCommit base.Sequence, keyCount int64) {
	p := &s.partitions[index]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s.resetLocked(p)
	p.flushedCommit, p.keyCount = flushedCommit, keyCount
	s.notify()
}

func (s *Set) resetLocked(p *partition) {
	p.resetCount++
	s.replaceFiles(p, 0, len(p.files))
	s.replaceFilter(p, nil)
}

// replaceFiles retires the files from start up to end, and puts added in their place. The caller holds p.mutex.
func (s *Set) replaceFiles(p *partition, start, end int, added ...*file) {
	for _, retired := range p.files[start:end] {
		s.diskBytes.Add(-retired.getSize())
	}
	for _, next := range added {
		s.diskBytes.Add(next.getSize())
	}
	p.retired = append(p.retired, p.files[start:end]...)
	p.files = slices.Concat(p.files[:start], added, p.files[end:])
}

// replaceFilter frees the filter of p, and sets next, which may be nil. The caller holds p.mutex.
func (s *Set) replaceFilter(p *partition, next *filter) {
	s.filterBytes.Add(next.getSize() - p.filter.getSize())
	p.filter.free()
	p.filter = next
	p.readCount.Store(0)
}

// DropFilters frees the memory of the filters. A partition gets one again once enough keys have been looked up in it.
func (s *Set) DropFilters() {
	for index := range s.partitions {
		p := &s.partitions[index]
		p.mutex.Lock()
		s.replaceFilter(p, nil)
		p.mutex.Unlock()
	}
}

// OpenFiles opens the files of each partition, after Reset has set its flushedCommit. It changes no file, and precedes all concurrent use.
// It fails only if the process has no file descriptor left. Maintain rebuilds what is missing or unreadable.
func (s *Set) OpenFiles() error {
	names, err := s.config.Directory.FS.List(s.config.Directory.Path)
	if durable.IsOutOfDescriptors(err) {
		return err
	}
	var spans []span
	for _, name := range names {
		if parsed, isValid := parseName(name); isValid {
			spans = append(spans, parsed)
		}
	}
	// A crash can leave the inputs of a merge beside its output, which has the longer span.
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(b.last, a.last), cmp.Compare(a.after, b.after)) })
	for _, id := range spans {
		p := &s.partitions[id.partition]
		if len(p.files) == 0 && id.last == p.flushedCommit || len(p.files) > 0 && id.last == p.files[0].after {
			if opened, err := openFile(s.config.Directory, id); err == nil {
				s.replaceFiles(p, 0, 0, opened)
			} else if durable.IsOutOfDescriptors(err) {
				return err
			}
		}
	}
	return nil
}

// ListNames returns the names of the files that are in use.
func (s *Set) ListNames() (names []string) {
	for index := range s.partitions {
		for _, used := range s.partitions[index].copyState().files {
			names = append(names, used.formatName())
		}
	}
	return names
}

// RemoveOrphans removes the files that are not in use: those that a crash has left, and the Bloom filters of earlier releases.
// It precedes Maintain and WriteFlush.
func (s *Set) RemoveOrphans() error {
	names, err := s.config.Directory.FS.List(s.config.Directory.Path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	used := s.ListNames()
	for _, name := range names {
		if !slices.Contains(used, name) {
			err = errors.Join(err, s.config.Directory.RemoveFile(name))
		}
	}
	return err
}

// Close closes the files once Maintain has returned. Afterwards the set excludes no key.
func (s *Set) Close() {
	for index := range s.partitions {
		p := &s.partitions[index]
		p.mutex.Lock()
		s.resetLocked(p)
		for _, retired := range p.retired {
			_ = retired.content.Close()
		}
		p.retired = nil
		p.mutex.Unlock()
	}
}
