package keystore

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	// runSizeRatio is the least ratio of a run's length to that of the next newer run.
	runSizeRatio = 2
	// usualRunCount exceeds the number of runs in a partition before its flush. It sizes slices so that they stay on the stack.
	usualRunCount = 16
	// bitmapThresholdBytes is the size of a partition's runs from which it keeps a positionBitmap.
	bitmapThresholdBytes = 32 << 10
)

// view is the in-memory state after one commit. It is immutable once published.
type view struct {
	sequence   Sequence
	partitions [base.PartitionCount]*partition
	// bufferedBytes is the sum of the partitions' bufferedBytes.
	bufferedBytes int
}

func (v *view) setPartition(index base.Partition, next *partition) {
	v.bufferedBytes += next.bufferedBytes - v.partitions[index].bufferedBytes
	v.partitions[index] = next
}

// findLogStart returns the oldest commit that has a change outside the tables, or else the next commit.
func (v *view) findLogStart() Sequence {
	start := v.sequence + 1
	for _, state := range v.partitions {
		if len(state.runs) > 0 {
			start = min(start, state.runs[0].firstCommit)
		}
	}
	return start
}

// run is the changes that a span of commits made in one partition.
type run struct {
	changes                 Page
	firstCommit, lastCommit Sequence
}

// partition is the immutable in-memory state of one partition.
type partition struct {
	// runs holds every change after flushedCommit, oldest run first.
	runs []*run
	// frozenRuns counts the leading runs that are being flushed, which addRun leaves alone.
	frozenRuns int
	// flushedCommit is the last commit whose changes are in the tables, or 0 if the partition has no table.
	flushedCommit Sequence
	// lastDeletion is at least the last commit since Open that deleted a key of the partition.
	lastDeletion Sequence
	// lastSalvage is the commit of the partition's last salvage since Open, or 0.
	lastSalvage   Sequence
	bufferedBytes int
	// positions covers the runs, and saves most lookups their cache misses. It is nil while the runs are small.
	positions *positionBitmap
}

// positionBitmap is a superset of positions, by their low bits. Successive states of a partition share and extend one.
type positionBitmap [1 << 12]atomic.Uint64

func (b *positionBitmap) locateBit(position keyspace.Position) (word *atomic.Uint64, mask uint64) {
	return &b[int(position/64)%len(b)], 1 << (position % 64)
}

func (b *positionBitmap) addPositions(changes Page) {
	for _, e := range changes.entries {
		word, mask := b.locateBit(e.position)
		word.Or(mask)
	}
}

func (b *positionBitmap) mayContain(position keyspace.Position) bool {
	word, mask := b.locateBit(position)
	return word.Load()&mask != 0
}

// lastCommit returns the last commit that changed the partition.
func (s *partition) lastCommit() Sequence {
	if len(s.runs) == 0 {
		return s.flushedCommit
	}
	return s.runs[len(s.runs)-1].lastCommit
}

// frozenCommit returns the last commit whose changes may be in the tables.
func (s *partition) frozenCommit() Sequence {
	if s.frozenRuns == 0 {
		return s.flushedCommit
	}
	return s.runs[s.frozenRuns-1].lastCommit
}

// addRun returns s with a copy of added, merged so that the run count stays logarithmic.
func (s *partition) addRun(added run) *partition {
	next := *s
	if s.positions == nil && s.bufferedBytes >= bitmapThresholdBytes {
		next.positions = new(positionBitmap)
		for _, existing := range s.runs {
			next.positions.addPositions(existing.changes)
		}
	}
	if next.positions != nil {
		next.positions.addPositions(added.changes)
	}
	if slices.ContainsFunc(added.changes.entries, entry.isDeletion) {
		next.lastDeletion = added.lastCommit
	}
	kept, pages := len(s.runs), make([]Page, 0, usualRunCount)
	for count := added.changes.Len(); kept > s.frozenRuns && s.runs[kept-1].changes.Len() < runSizeRatio*count; kept-- {
		count, added.firstCommit = count+s.runs[kept-1].changes.Len(), s.runs[kept-1].firstCommit
	}
	for _, older := range s.runs[kept:] {
		pages = append(pages, older.changes)
		next.bufferedBytes -= older.changes.memorySize()
	}
	added.changes = mergePages(append(pages, added.changes)...)
	next.runs = slices.Concat(s.runs[:kept], []*run{&added})
	next.bufferedBytes += added.changes.memorySize()
	return &next
}

// freezeRuns returns s with all its runs frozen.
func (s *partition) freezeRuns() *partition {
	next := *s
	next.frozenRuns = len(s.runs)
	return &next
}

// dropFrozenRuns returns s as it is once its frozen runs are in the tables.
func (s *partition) dropFrozenRuns() *partition {
	next := &partition{runs: append([]*run(nil), s.runs[s.frozenRuns:]...), flushedCommit: s.frozenCommit(), lastDeletion: s.lastDeletion, lastSalvage: s.lastSalvage}
	for _, kept := range next.runs {
		next.bufferedBytes += kept.changes.memorySize()
	}
	return next
}

// findLatest returns the last buffered change of key.
func (s *partition) findLatest(position keyspace.Position, key []byte) (entry, bool) {
	if s.positions != nil && !s.positions.mayContain(position) {
		return entry{}, false
	}
	for index := len(s.runs) - 1; index >= 0; index-- {
		if latest, found := s.runs[index].changes.findLatest(position, key); found {
			return latest, true
		}
	}
	return entry{}, false
}

// resolveSequence returns the sequence of key, or 0 if it is not saved. stored
// is its entry with the sequence that the tables held at s.flushedCommit.
func (s *partition) resolveSequence(stored entry, key []byte) Sequence {
	latest, found := s.findLatest(stored.position, key)
	switch {
	case !found:
		return stored.sequence()
	case latest.isDeletion():
		return 0
	default:
		return latest.sequence()
	}
}

// visitCatalogRows visits the live buffered catalog rows of keyRange that start with prefix, and reports whether visit
// always returned true. It copies nothing, because one position has a row for each dataset that holds its key.
func (s *partition) visitCatalogRows(keyRange keyspace.Range, prefix []byte, visit func(base.Row) bool) bool {
	if keyRange.First == keyRange.Last && s.positions != nil && !s.positions.mayContain(keyRange.First) {
		return true
	}
	for runIndex, current := range slices.Backward(s.runs) {
		part, newer := current.changes.sliceRange(keyRange), partition{runs: s.runs[runIndex+1:]}
		if keyRange.First == keyRange.Last {
			part = part.slicePrefix(prefix)
		}
		for index, e := range part.entries {
			if !e.isCatalogRow() || e.isDeletion() || part.isSuperseded(index) || !bytes.HasPrefix(part.Key(index), prefix) {
				continue
			}
			if _, isChanged := newer.findLatest(e.position, part.Key(index)); !isChanged && !visit(part.getRow(index)) {
				return false
			}
		}
	}
	return true
}

// mayHaveChanged reports whether a commit above after may have changed a row at position.
func (s *partition) mayHaveChanged(position keyspace.Position, after Sequence) bool {
	return after < s.flushedCommit || slices.ContainsFunc(s.runs, func(r *run) bool {
		return r.lastCommit > after && r.changes.sliceRange(selectPosition(position)).Len() > 0
	})
}

// narrowRange lowers keyRange.Last until no run with commits above after has much more than limit entries in it.
func (s *partition) narrowRange(keyRange keyspace.Range, after Sequence, limit int) keyspace.Range {
	for index := len(s.runs) - 1; index >= 0 && s.runs[index].lastCommit > after; index-- {
		if part := s.runs[index].changes.sliceRange(keyRange); part.Len() > limit {
			keyRange.Last = part.Position(limit - 1)
		}
	}
	return keyRange
}

// collectChanges returns the buffered changes in keyRange of the commits above
// after that have none of excludedFlags. It may include older deletions, which are harmless to apply again.
func (s *partition) collectChanges(keyRange keyspace.Range, after Sequence, excludedFlags uint64) Page {
	parts := make([]Page, 0, usualRunCount)
	for _, current := range s.runs {
		if current.lastCommit > after {
			parts = append(parts, current.changes.sliceRange(keyRange).selectLatest(after+1, excludedFlags))
		}
	}
	return mergePages(parts...)
}
