package keystore

import (
	"math"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/filter"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// filterRebuild makes a partition's filter from its tables, a step at a time. That takes
// seconds for a large partition, so flushes, of the same partition too, may run between the steps.
type filterRebuild struct {
	store  *Store
	index  base.Partition
	filter *filter.Builder
	// startCommit is the partition's flushedCommit before the first step. The steps may miss later keys.
	startCommit Sequence
	// remaining is the positions that no step has read. It is meaningless once isComplete is set.
	remaining  keyspace.Range
	isComplete bool
}

// newFilterRebuild returns a rebuild whose filter has room for keyCount keys.
func (s *Store) newFilterRebuild(index base.Partition, keyCount int64) *filterRebuild {
	return &filterRebuild{
		store: s, index: index, filter: filter.NewBuilder(index, keyCount),
		startCommit: s.view.Load().Partitions[index].FlushedCommit, remaining: s.layout.GetRange(index),
	}
}

// runStep adds about limits.rebuildStepKeys keys, except those in excluded.
func (r *filterRebuild) runStep(excluded memtable.SortedRun) error {
	last, err := r.addTableKeys(r.remaining, 0, r.store.limits.rebuildStepKeys, excluded)
	if err == nil {
		r.remaining.First, r.isComplete = last+1, last == r.remaining.Last
	}
	return err
}

// finish adds the remaining keys of the tables, which hold flushedCommit. It may leave out those in excluded.
func (r *filterRebuild) finish(flushedCommit Sequence, excluded memtable.SortedRun) (err error) {
	for !r.isComplete && err == nil {
		err = r.runStep(excluded)
	}
	if err == nil && flushedCommit > r.startCommit {
		_, err = r.addTableKeys(r.store.layout.GetRange(r.index), r.startCommit, math.MaxInt, excluded)
	}
	return err
}

// addTableKeys adds about limit keys of keyRange that have a sequence above after
// and are not in excluded. It returns the last position that it covered.
func (r *filterRebuild) addTableKeys(keyRange keyspace.Range, after Sequence, limit int, excluded memtable.SortedRun) (keyspace.Position, error) {
	// Bits are set in batches, so that the cache misses overlap.
	hashes := make([]uint64, 0, min(limit, base.YieldRows))
	addHashes := func() {
		r.filter.AddHashes(hashes, func() {})
		hashes = hashes[:0]
	}
	defer addHashes()
	excluded = excluded.SliceRange(keyRange)
	var rows memtable.SortedRun
	for {
		last, err := r.store.tables.ReadRows(tables.Query{Range: keyRange, After: after, Limit: min(limit, base.YieldRows)}, &rows)
		if err != nil {
			return 0, err
		}
		for index, e := range rows.Entries {
			if !excluded.SeekKey(e.Position, rows.Key(index)) {
				hashes = append(hashes, filter.HashKey(rows.Key(index)))
			}
		}
		if limit -= rows.Len(); limit <= 0 || last == keyRange.Last {
			return last, nil
		}
		keyRange.First = last + 1
		addHashes()
		r.store.yield()
	}
}
