package memtable

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	// A run merges with the newer ones once they have mergeRatio times its entries, or half of them if it has under smallRunEntries.
	// Small runs are cheap to copy, and each run costs every scan a search.
	mergeRatio      = 5
	smallRunEntries = 256
	// largeMergeRatio applies from largeRunEntries on. The partition's flush usually comes first, and merges such runs anyway.
	largeMergeRatio = 11
	largeRunEntries = 2048
	// UsualRunCount exceeds the number of runs in a partition before its flush. It sizes slices so that they stay on the stack.
	UsualRunCount = 24
	// A partition keeps a positionBitmap once its runs have smallBitmapRunBytes, and a larger one from largeBitmapRunBytes.
	// Stores that share a write buffer have thousands of partitions, which stay small.
	smallBitmapRunBytes, smallBitmapWords = 32 << 10, 1 << 9
	largeBitmapRunBytes, largeBitmapWords = 128 << 10, 1 << 12
)

// View is the in-memory state after one commit. It is immutable once published.
type View struct {
	Layout     base.Layout
	Sequence   base.Sequence
	Partitions [base.PartitionCount]*Partition
	// BufferedBytes is the sum of the partitions' BufferedBytes.
	BufferedBytes int
}

// SetPartition replaces a partition of v, which must not be published yet.
func (v *View) SetPartition(index base.Partition, next *Partition) {
	v.BufferedBytes += next.BufferedBytes - v.Partitions[index].BufferedBytes
	v.Partitions[index] = next
}

// FindLogStart returns the oldest commit that has a change outside the tables, or else the next commit.
func (v *View) FindLogStart() base.Sequence {
	start := v.Sequence + 1
	for _, state := range v.Partitions {
		if len(state.Runs) > 0 {
			start = min(start, state.Runs[0].FirstCommit)
		}
	}
	return start
}

// CommitRun is the changes that a span of commits made in one partition.
type CommitRun struct {
	Changes                 SortedRun
	FirstCommit, LastCommit base.Sequence
}

// Partition is the immutable in-memory state of one partition.
type Partition struct {
	// Runs holds every change after FlushedCommit, oldest run first.
	Runs []*CommitRun
	// FrozenRuns counts the leading runs that are being flushed, which AddRun leaves alone.
	FrozenRuns int
	// FlushedCommit is the last commit whose changes are in the tables, or 0 if the partition has no table.
	FlushedCommit base.Sequence
	// LastDeletion is at least the last commit since Open that deleted a key of the partition.
	LastDeletion base.Sequence
	// LastSalvage is the commit of the partition's last salvage since Open, or 0.
	LastSalvage   base.Sequence
	BufferedBytes int
	// Positions covers the runs, and saves most lookups their cache misses. It is nil while the runs are small.
	Positions positionBitmap
}

// positionBitmap is a Bloom filter of positions. Successive states of a partition share and extend one.
type positionBitmap []atomic.Uint64

// getBitmapWords returns the length of the positionBitmap of runs of bufferedBytes.
func getBitmapWords(bufferedBytes int) int {
	switch {
	case bufferedBytes >= largeBitmapRunBytes:
		return largeBitmapWords
	case bufferedBytes >= smallBitmapRunBytes:
		return smallBitmapWords
	default:
		return 0
	}
}

func (b positionBitmap) locateBit(position keyspace.Position) (word *atomic.Uint64, mask uint64) {
	hash := uint64(position) * 0x9e3779b97f4a7c15
	return &b[int(hash>>52)&(len(b)-1)], 1<<(hash>>46&63) | 1<<(hash>>40&63) | 1<<(hash>>34&63)
}

func (b positionBitmap) addPositions(changes SortedRun) {
	for _, e := range changes.Entries {
		word, mask := b.locateBit(e.Position)
		word.Or(mask)
	}
}

func (b positionBitmap) mayContain(position keyspace.Position) bool {
	word, mask := b.locateBit(position)
	return word.Load()&mask == mask
}

// LastCommit returns the last commit that changed the partition.
func (p *Partition) LastCommit() base.Sequence {
	if len(p.Runs) == 0 {
		return max(p.FlushedCommit, p.LastSalvage)
	}
	return max(p.Runs[len(p.Runs)-1].LastCommit, p.LastSalvage)
}

// GetTablesCommit returns the commit from which the runs describe every change: a salvage changes rows after FlushedCommit.
func (p *Partition) GetTablesCommit() base.Sequence { return max(p.FlushedCommit, p.LastSalvage) }

// MergeChanges returns all entries of the runs. It reuses the memory of buffer.
func (p *Partition) MergeChanges(buffer *SortedRun) SortedRun {
	runs := make([]SortedRun, 0, UsualRunCount)
	for _, current := range p.Runs {
		runs = append(runs, current.Changes)
	}
	buffer.SetMerged(runs...)
	return *buffer
}

// FrozenCommit returns the last commit whose changes may be in the tables.
func (p *Partition) FrozenCommit() base.Sequence {
	if p.FrozenRuns == 0 {
		return p.FlushedCommit
	}
	return p.Runs[p.FrozenRuns-1].LastCommit
}

// AddRun returns p with a copy of added, merged so that the run count stays logarithmic.
func (p *Partition) AddRun(added CommitRun) *Partition {
	next := *p
	if wordCount := getBitmapWords(p.BufferedBytes); wordCount > len(p.Positions) {
		next.Positions = make(positionBitmap, wordCount)
		for _, existing := range p.Runs {
			next.Positions.addPositions(existing.Changes)
		}
	}
	if next.Positions != nil {
		next.Positions.addPositions(added.Changes)
	}
	if slices.ContainsFunc(added.Changes.Entries, Entry.IsDeletion) {
		next.LastDeletion = added.LastCommit
	}
	kept, runs := len(p.Runs), make([]SortedRun, 0, UsualRunCount)
	for index, newerCount := kept-1, added.Changes.Len(); index >= p.FrozenRuns; index-- {
		count := p.Runs[index].Changes.Len()
		ratio := mergeRatio
		if count >= largeRunEntries {
			ratio = largeMergeRatio
		}
		if count*ratio <= newerCount || count < min(smallRunEntries, 2*newerCount) {
			kept, added.FirstCommit = index, p.Runs[index].FirstCommit
		}
		newerCount += count
	}
	for _, older := range p.Runs[kept:] {
		runs = append(runs, older.Changes)
		next.BufferedBytes -= older.Changes.MemorySize()
	}
	added.Changes = MergeRuns(append(runs, added.Changes)...)
	next.Runs = slices.Concat(p.Runs[:kept], []*CommitRun{&added})
	next.BufferedBytes += added.Changes.MemorySize()
	return &next
}

// FreezeRuns returns p with all its runs frozen.
func (p *Partition) FreezeRuns() *Partition {
	next := *p
	next.FrozenRuns = len(p.Runs)
	return &next
}

// DropFrozenRuns returns p as it is once its frozen runs are in the tables.
func (p *Partition) DropFrozenRuns() *Partition {
	next := &Partition{Runs: append([]*CommitRun(nil), p.Runs[p.FrozenRuns:]...), FlushedCommit: p.FrozenCommit(), LastDeletion: p.LastDeletion, LastSalvage: p.LastSalvage}
	for _, kept := range next.Runs {
		next.BufferedBytes += kept.Changes.MemorySize()
	}
	return next
}

// FindLatest returns the last buffered change of key.
func (p *Partition) FindLatest(position keyspace.Position, key []byte) (Entry, bool) {
	if p.Positions != nil && !p.Positions.mayContain(position) {
		return Entry{}, false
	}
	for index := len(p.Runs) - 1; index >= 0; index-- {
		if latest, found := p.Runs[index].Changes.FindLatest(position, key); found {
			return latest, true
		}
	}
	return Entry{}, false
}

// ResolveSequence returns the sequence of key, or 0 if it is not saved. stored
// is its entry with the sequence that the tables held at p.FlushedCommit.
func (p *Partition) ResolveSequence(stored Entry, key []byte) base.Sequence {
	latest, found := p.FindLatest(stored.Position, key)
	switch {
	case !found:
		return stored.Sequence()
	case latest.IsDeletion():
		return 0
	default:
		return latest.Sequence()
	}
}

// VisitCatalogRows visits the live buffered catalog rows of keyRange that start with prefix, and reports whether visit
// always returned true. It copies nothing, because one position has a row for each dataset that holds its key.
func (p *Partition) VisitCatalogRows(keyRange keyspace.Range, prefix []byte, visit func(base.Row) bool) bool {
	if keyRange.First == keyRange.Last && p.Positions != nil && !p.Positions.mayContain(keyRange.First) {
		return true
	}
	for runIndex, current := range slices.Backward(p.Runs) {
		part, newer := current.Changes.SliceRange(keyRange), Partition{Runs: p.Runs[runIndex+1:]}
		if keyRange.First == keyRange.Last {
			part = part.slicePrefix(prefix)
		}
		for index, e := range part.Entries {
			if !e.IsCatalogRow() || e.IsDeletion() || part.IsSuperseded(index) || !bytes.HasPrefix(part.Key(index), prefix) {
				continue
			}
			if _, isChanged := newer.FindLatest(e.Position, part.Key(index)); !isChanged && !visit(part.GetRow(index)) {
				return false
			}
		}
	}
	return true
}

// MayHaveChanged reports whether a commit above after may have changed a row at position.
func (p *Partition) MayHaveChanged(position keyspace.Position, after base.Sequence) bool {
	return after < p.GetTablesCommit() || slices.ContainsFunc(p.Runs, func(r *CommitRun) bool {
		return r.LastCommit > after && r.Changes.SliceRange(keyspace.Range{First: position, Last: position}).Len() > 0
	})
}

// NarrowRange lowers keyRange.Last until no run with commits above after has much more than limit entries in it.
func (p *Partition) NarrowRange(keyRange keyspace.Range, after base.Sequence, limit int) keyspace.Range {
	for index := len(p.Runs) - 1; index >= 0 && p.Runs[index].LastCommit > after; index-- {
		if part := p.Runs[index].Changes.SliceRange(keyRange); part.Len() > limit {
			keyRange.Last = part.Position(limit - 1)
		}
	}
	return keyRange
}

// AppendChanges appends to parts, for each run, its changes in keyRange of the commits above after that
// have none of excludedFlags, unless it has none. They may include older deletions, which are harmless to apply again.
func (p *Partition) AppendChanges(parts []SortedRun, keyRange keyspace.Range, after base.Sequence, excludedFlags uint64) []SortedRun {
	for _, current := range p.Runs {
		if current.LastCommit <= after {
			continue
		} else if part := current.Changes.SliceRange(keyRange).SelectLatest(after+1, excludedFlags); part.Len() > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// MergeChangesInto merges the parts of AppendChanges into rows, which is sorted and not shared yet, and reports whether there were any.
func (p *Partition) MergeChangesInto(rows *SortedRun, keyRange keyspace.Range, after base.Sequence, excludedFlags uint64) bool {
	sortedCount := rows.Len()
	var parts [UsualRunCount]SortedRun
	for _, part := range p.AppendChanges(parts[:0], keyRange, after, excludedFlags) {
		rows.AppendCompacted(part)
	}
	rows.SortTail(sortedCount)
	return rows.Len() > sortedCount
}

// GetPartition returns the partition of position.
func (v *View) GetPartition(position keyspace.Position) *Partition {
	return v.Partitions[v.Layout.LocatePartition(position)]
}

// ClipToPartition returns the partition in which keyRange starts, and the part of keyRange within it.
func (v *View) ClipToPartition(keyRange keyspace.Range) (*Partition, keyspace.Range) {
	index := v.Layout.LocatePartition(keyRange.First)
	keyRange.Last = min(keyRange.Last, v.Layout.GetRange(index).Last)
	return v.Partitions[index], keyRange
}

// PrefetchPositions brings into the processor's cache what FindLatest first reads for each of keys. In this short
// loop the cache misses overlap. The result means nothing, and keeps the compiler from dropping the reads.
func (v *View) PrefetchPositions(keys SortedRun) (sum uint64) {
	for _, e := range keys.Entries {
		if positions := v.GetPartition(e.Position).Positions; positions != nil {
			word, _ := positions.locateBit(e.Position)
			sum += word.Load()
		}
	}
	return sum
}
