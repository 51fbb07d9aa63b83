package fingerprint

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	// minMergeFiles is the least number of files that a merge of a tier combines.
	minMergeFiles = 4
	// maxRewriteRatio bounds the size of a partition's oldest file by that of the files for which it is rewritten early.
	maxRewriteRatio = 64
	// valuesPerRead is how many values are added to a filter in the time of one read of a file.
	valuesPerRead = 256
	// retryDelay separates the attempts on a partition after an error, such as a full disk or a bad sector.
	retryDelay = time.Minute
	// prefetchBytes is how much of a file is read at once at start-up.
	prefetchBytes = 256 << 10
)

// state is a copy of a partition, from which Maintain plans.
type state struct {
	files                   []*file
	flushedCommit           base.Sequence
	keyCount                int64
	resetCount              int
	isComplete, needsFilter bool
	// unfilteredCount is 0 without a filter.
	unfilteredCount int
	// newestBytes and filteredCount describe filter.newest.
	filterBytes, newestBytes, filteredCount int64
}

// computeReadLimit returns the number of reads that cost as much as building a filter.
func (p *partition) computeReadLimit() int64 { return valuesPerRead + p.keyCount/valuesPerRead }

func (p *partition) copyState() state {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	copied := state{files: p.files, flushedCommit: p.flushedCommit, keyCount: p.keyCount, resetCount: p.resetCount, isComplete: p.isComplete()}
	if copied.needsFilter = p.readCount.Load() > p.computeReadLimit(); p.filter != nil {
		copied.unfilteredCount, copied.filterBytes, copied.filteredCount = p.countUnfiltered(), p.filter.getSize(), p.filter.valueCount
		copied.newestBytes = 8 * int64(len(p.filter.newest.words))
	}
	return copied
}

func countValues(files []*file) (count int64) {
	for _, counted := range files {
		count += counted.valueCount
	}
	return count
}

// needsRebuild reports whether the files are incomplete, or a third of their values are those of deleted keys.
func (s state) needsRebuild() bool {
	return !s.isComplete || len(s.files) > 1 && countValues(s.files) > s.keyCount*3/2
}

// needsNewFilter reports whether the filter is missing, overfull or above limit bytes.
func (s state) needsNewFilter(limit int64) bool {
	if s.filterBytes == 0 {
		return s.needsFilter
	}
	canGrow := s.filterBytes < limit*3/4
	return s.filterBytes > limit+8 || s.filteredCount*minFilterBits > 8*s.newestBytes || canGrow && s.filteredCount*growBits > 8*s.newestBytes
}

// planMerge returns the files to merge, from start up to end, which are equal if there are none. No merge crosses the start of the filter.
func (s state) planMerge() (start, end int) {
	// Each file that the filter does not cover costs a read for every key.
	switch unfiltered := s.files[:s.unfilteredCount]; {
	case len(unfiltered) > 1 && countValues(unfiltered[1:])*maxRewriteRatio >= unfiltered[0].valueCount:
		return 0, len(unfiltered)
	case len(unfiltered) > 2:
		return 1, len(unfiltered)
	}
	for start = s.unfilteredCount; start+minMergeFiles <= len(s.files); start++ {
		if s.files[start].valueCount <= countValues(s.files[start+1:]) {
			return start, len(s.files)
		}
	}
	return 0, 0
}

// maintainer is the state of Maintain.
type maintainer struct {
	*Set
	ctx context.Context
}

// Maintain merges and rebuilds files and filters until ctx ends. No flush or lookup waits for it. It passes each error to reportError.
func (s *Set) Maintain(ctx context.Context, reportError func(error)) {
	m := maintainer{s, ctx}
	m.prefetchFiles()
	var hasFailed [base.PartitionCount]bool
	var retry <-chan time.Time
	for {
		for index := base.Partition(0); index < base.PartitionCount && ctx.Err() == nil; index++ {
			if m.removeRetiredFiles(index); hasFailed[index] {
				continue
			}
			if hasWorked, err := m.runStep(index); err != nil {
				reportError(err)
				if hasFailed[index] = true; retry == nil {
					retry = time.After(retryDelay)
				}
			} else if hasWorked {
				s.notify()
			}
		}
		select {
		case <-s.changed:
		case <-retry:
			hasFailed, retry = [base.PartitionCount]bool{}, nil
		case <-ctx.Done():
			return
		}
	}
}

// runStep does the most urgent work on a partition, and reports whether there was any.
func (m maintainer) runStep(index base.Partition) (bool, error) {
	current := m.partitions[index].copyState()
	if current.needsRebuild() {
		return true, m.rebuildFiles(index, current)
	}
	hasWorked, err := m.reorganizeFiles(index, current)
	if errors.Is(err, errDamaged) {
		m.partitions[index].isDamaged.Store(true)
		return true, nil
	}
	return hasWorked, err
}

// reorganizeFiles is runStep for complete files: it rebuilds their filter or merges some.
func (m maintainer) reorganizeFiles(index base.Partition, current state) (bool, error) {
	if limit := m.config.GetFilterLimit() / base.PartitionCount; current.needsNewFilter(limit) {
		return true, m.rebuildFilter(index, current, limit)
	}
	start, end := current.planMerge()
	if start == end {
		return false, nil
	}
	merged := current.files[start:end]
	id := newSpan(index, merged[0].after, merged[len(merged)-1].last)
	return true, m.installFile(id, current, func(w *writer) error { return w.addFiles(merged, m.checkStep) }, func(p *partition, added *file) {
		m.replaceFiles(p, start, end, added)
	})
}

func (m maintainer) checkStep() error {
	m.config.Yield()
	return m.ctx.Err()
}

// installFile writes the file id, and passes it to install under the partition's mutex, unless that was reset since planned.
func (m maintainer) installFile(id span, planned state, fill func(*writer) error, install func(*partition, *file)) error {
	if err := writeFile(m.config.Directory, id, fill); err != nil {
		return err
	}
	added, err := openFile(m.config.Directory, id)
	if err != nil {
		return errors.Join(err, m.config.Directory.RemoveFile(id.formatName()))
	}
	p := &m.partitions[id.partition]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.resetCount == planned.resetCount {
		install(p, added)
	} else {
		p.retired = append(p.retired, added)
	}
	return nil
}

// rebuildFiles replaces the files of planned by one from the tables. Flushes go on meanwhile, and their files stay.
func (m maintainer) rebuildFiles(index base.Partition, planned state) error {
	var values []uint32
	return m.installFile(newSpan(index, 0, planned.flushedCommit), planned, func(w *writer) error {
		return m.config.ScanKeys(index, func(keys memtable.SortedRun) error {
			values = m.appendValues(values[:0], keys)
			w.addValues(values)
			return m.checkStep()
		})
	}, func(p *partition, added *file) {
		m.replaceFiles(p, 0, len(planned.files), added)
		m.replaceFilter(p, nil)
		p.isDamaged.Store(false)
	})
}

// rebuildFilter gives a partition a filter of at most limit bytes. If that cannot cover all files, it covers the newest and has room for many more.
func (m maintainer) rebuildFilter(index base.Partition, planned state, limit int64) error {
	totalCount := countValues(planned.files)
	files, size := planned.files, min(limit, (totalCount+valuesPerRead)*newFilterBits/8)
	var coarseSize int64
	if totalCount > 8*size/minFilterBits*7/8 {
		if 8*coarseShare*float64(size) >= minCoarseBits*float64(totalCount) {
			coarseSize = int64(coarseShare * float64(size))
		}
		for len(files) > 0 && countValues(files) > 8*(size-coarseSize)/minFilterBits/8 {
			files = files[1:]
		}
	}
	after := planned.flushedCommit
	if len(files) > 0 {
		after = files[0].after
	}
	built, err := newFilter(after, size, coarseSize, totalCount)
	p := &m.partitions[index]
	if err == nil && coarseSize > 0 && !p.copyCoarseFilter(built) {
		files = planned.files
	}
	for addedCount := len(planned.files); err == nil; {
		if err = m.fillFilter(built, files); err != nil {
			break
		}
		p.mutex.Lock()
		isVoid := p.resetCount != planned.resetCount
		if !isVoid && len(p.files) == addedCount {
			m.replaceFilter(p, built)
			p.mutex.Unlock()
			return nil
		} else if !isVoid {
			files, addedCount = slices.Clone(p.files[addedCount:]), len(p.files)
		}
		if p.mutex.Unlock(); isVoid {
			break
		}
	}
	built.free()
	return err
}

// copyCoarseFilter gives built the coarse filter that p has, and reports whether that fits.
func (p *partition) copyCoarseFilter(built *filter) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	fits := p.filter != nil && len(p.filter.coarse.words) == len(built.coarse.words) && p.filter.coarse.shifts == built.coarse.shifts
	if fits {
		copy(built.coarse.words, p.filter.coarse.words)
	}
	return fits
}

func (m maintainer) fillFilter(built *filter, files []*file) error {
	var source reader
	for _, next := range files {
		for source.file, source.nextBlock = next, 0; source.nextBlock < len(next.firstValues); {
			values, err := source.readValues()
			if err = cmp.Or(err, m.checkStep()); err != nil {
				return err
			}
			built.addValues(next.after, values)
		}
	}
	return nil
}

func (m maintainer) removeRetiredFiles(index base.Partition) {
	p := &m.partitions[index]
	// The read lock suffices, because only this goroutine and holders of the write lock use retired.
	p.mutex.RLock()
	retired := p.retired
	p.retired = nil
	p.mutex.RUnlock()
	for _, obsolete := range retired {
		_ = obsolete.content.Close()
		_ = m.config.Directory.RemoveFile(obsolete.formatName()) // The next Open removes a file that remains.
	}
}

// prefetchFiles reads the large files into the operating system's cache. After a reboot each
// new key would otherwise cost a disk read. One read at a time leaves the disk free for commits.
func (m maintainer) prefetchFiles() {
	var chunk []byte
	for index := range m.partitions {
		for _, next := range m.partitions[index].copyState().files {
			for offset := int64(0); offset+prefetchBytes <= next.getSize() && m.ctx.Err() == nil; offset += prefetchBytes {
				chunk = slices.Grow(chunk[:0], prefetchBytes)[:prefetchBytes]
				_, _ = next.content.ReadAt(chunk, offset) // A lookup meets the same error.
			}
		}
	}
}
