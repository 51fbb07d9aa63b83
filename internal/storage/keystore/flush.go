package keystore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/filter"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// flush moves the frozen runs of one partition into the tables.
type flush struct {
	store  *Store
	index  base.Partition
	frozen *memtable.Partition
	header tables.Header
	// rebuild is the rebuild of the partition's filter if one is complete, or nil.
	rebuild *filterRebuild
	// prepared tells that header is complete and its filter is on disk.
	prepared bool
	// compacting tells that enough rows are deleted to rewrite the partition afterwards.
	compacting bool
}

// startFlush freezes the runs of a partition, which must have some.
func (s *Store) startFlush(index base.Partition) *flush {
	s.commitLock.acquire()
	defer s.commitLock.release()
	next := *s.view.Load()
	frozen := next.Partitions[index].FreezeRuns()
	next.SetPartition(index, frozen.DropFrozenRuns())
	header := tables.Header{FlushedCommit: frozen.LastCommit(), LogStart: next.FindLogStart()}
	copy(header.Prefixes[:], s.summaries.getPartitionTotals(index))
	next.SetPartition(index, frozen)
	s.view.Store(&next)
	return &flush{store: s, index: index, frozen: frozen, header: header}
}

// writeFiles makes the flush durable. It may be repeated after an error.
func (f *flush) writeFiles() error {
	if err := f.store.saveLastGeneration(); err != nil {
		return err
	}
	var changes memtable.SortedRun
	for _, frozenRun := range slices.Backward(f.frozen.Runs) {
		if changes = memtable.MergeRuns(frozenRun.Changes, changes); changes.Len() > base.YieldRows {
			f.store.yield()
		}
	}
	if !f.prepared {
		if err := errors.Join(f.countDeletedRows(changes), f.writeFilter(changes)); err != nil {
			return fmt.Errorf("write filter of partition %d: %w", f.index, err)
		}
		f.prepared = true
	}
	if err := f.store.tables.Ingest(func(table *tables.Writer) error { return f.writeRows(table, changes) }); err != nil {
		return fmt.Errorf("flush partition %d: %w", f.index, err)
	}
	return nil
}

// isRowDeletion reports whether e deletes a key that an earlier flush wrote.
func (f *flush) isRowDeletion(e memtable.Entry) bool {
	return e.IsDeletion() && e.Sequence() <= f.frozen.FlushedCommit
}

// countDeletedRows sets header.DeletedRows and compacting.
func (f *flush) countDeletedRows(changes memtable.SortedRun) error {
	previous, err := f.store.tables.ReadHeader(f.index)
	if tables.IsUnreadable(err) {
		return nil // The count only schedules a compaction.
	} else if err != nil {
		return err
	}
	f.header.DeletedRows = previous.DeletedRows
	for _, e := range changes.Entries {
		if f.isRowDeletion(e) {
			f.header.DeletedRows++
		}
	}
	if f.compacting = f.header.DeletedRows > f.header.CountKeys()/8; f.compacting {
		f.header.DeletedRows = 0
	}
	return nil
}

// writeFilter writes the partition's next delta, or its next Bloom filter if the delta is full or a rebuild is complete.
func (f *flush) writeFilter(changes memtable.SortedRun) (err error) {
	filters, added := f.store.filters, changes.SelectSaved(0)
	hashes := make([]uint64, added.Len())
	for index := range hashes {
		hashes[index] = filter.HashKey(added.Key(index))
	}
	if f.rebuild == nil && filters.CanExtendDelta(f.index, len(hashes), f.header.CountKeys()) {
		f.header.Filter, err = filters.WriteDelta(f.index, f.header.FlushedCommit, hashes)
		return err
	}
	built, err := f.prepareFilter(changes, len(hashes))
	if tables.IsUnreadable(err) {
		f.header.Filter = filter.Info{} // A partition without a filter excludes no key.
		return nil
	} else if err != nil {
		return err
	}
	built.AddHashes(hashes, f.store.yield)
	f.header.Filter, err = filters.Write(f.index, f.header.FlushedCommit, built)
	return err
}

// prepareFilter returns a filter that has room for addedCount keys: the current one,
// or else a rebuilt one. It holds every key of the tables that is not in changes.
func (f *flush) prepareFilter(changes memtable.SortedRun, addedCount int) (*filter.Builder, error) {
	rebuild := f.rebuild
	f.rebuild = nil // The caller modifies its filter, so a retry must not use it.
	if rebuild == nil || f.header.CountKeys() > rebuild.filter.Capacity() {
		if current := f.store.filters.Load(f.index, addedCount, f.header.CountKeys()); current != nil {
			return current, nil
		}
		rebuild = f.store.newFilterRebuild(f.index, f.header.CountKeys())
	}
	return rebuild.filter, rebuild.finish(f.frozen.FlushedCommit, changes)
}

// writeRows writes the header, and for each key at most the deletion of its old row and one new row.
func (f *flush) writeRows(table *tables.Writer, changes memtable.SortedRun) error {
	err := table.WriteHeader(f.index, &f.header)
	var replaced Sequence
	for index := 0; index < changes.Len() && err == nil; index++ {
		e, row := changes.Entries[index], changes.GetRow(index)
		if f.isRowDeletion(e) {
			replaced = e.Sequence()
		}
		if changes.IsSuperseded(index) {
			continue
		}
		if e.IsDeletion() {
			row.Sequence = 0
		}
		err, replaced = table.WriteKey(row, replaced), 0
	}
	return err
}

// finish drops the frozen runs, and then frees the disk space that the flush made obsolete.
func (f *flush) finish() (err error) {
	s := f.store
	obsoleteFilters := s.filters.Open(f.index, f.header.FlushedCommit, f.header.Filter)

	s.commitLock.acquire()
	next := *s.view.Load()
	next.SetPartition(f.index, next.Partitions[f.index].DropFrozenRuns())
	s.snapshotMutex.Lock()
	s.view.Store(&next)
	s.snapshotMutex.Unlock()
	s.health.logFailed.Store(s.log.Prepare(next.Sequence+1) != nil)
	obsoleteSegments := s.log.DetachSegments(f.header.LogStart)
	s.commitLock.release()
	s.flushed.notify()

	for _, name := range obsoleteFilters {
		err = errors.Join(err, s.root.Child(filterDirectory).RemoveFile(name))
	}
	for _, name := range obsoleteSegments {
		err = errors.Join(err, s.root.Child(logDirectory).RemoveFile(name))
	}
	if f.compacting || f.needsManualCompaction() {
		// An I/O error in a write also shows in tables.GetFailure.
		if compactErr := s.tables.Compact(f.index); !tables.IsUnreadable(compactErr) {
			err = errors.Join(err, compactErr)
		}
	}
	return err
}

// needsManualCompaction is true at every maxSublevels-th flush of a partition while automatic compactions are suspended.
func (f *flush) needsManualCompaction() bool {
	if !f.store.tables.AreCompactionsSuspended() {
		return false
	}
	count := f.store.tables.CountLevel0Tables(f.index)
	return count > 0 && count%maxSublevels == 0
}
