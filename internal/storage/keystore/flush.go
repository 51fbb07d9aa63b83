package keystore

import (
	"errors"
	"fmt"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/fingerprint"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// flush moves the frozen runs of one partition into the tables.
type flush struct {
	store  *Store
	index  base.Partition
	frozen *memtable.Partition
	header tables.Header
	// fingerprints is nil until they are on disk.
	fingerprints *fingerprint.Flush
	isFinished   bool
}

// flushPartition repeats unfinished, or if that is nil flushes the runs of a partition. It returns the flush also with an error.
func (s *Store) flushPartition(index base.Partition, unfinished *flush) (*flush, error) {
	s.flushLock.acquireShared()
	defer s.flushLock.releaseShared()
	f, state := unfinished, s.view.Load().Partitions[index]
	// A salvage flushes the partition itself.
	if s.tables.IsDamaged(index) || len(state.Runs) == 0 {
		return nil, nil
	} else if f == nil || f.frozen.LastSalvage != state.LastSalvage {
		f = s.startFlush(index)
	}
	if err := f.writeFiles(); err != nil {
		return f, fmt.Errorf("flush partition %d: %w", index, err)
	}
	return f, f.finish()
}

// startFlush freezes the runs of a partition, which must have some.
func (s *Store) startFlush(index base.Partition) *flush {
	s.commitLock.acquire()
	defer s.commitLock.release()
	frozen, header := s.freezePartition(*s.view.Load(), index)
	copy(header.Prefixes[:], s.summaries.getPartitionTotals(index))
	return &flush{store: s, index: index, frozen: frozen, header: header}
}

// freezePartition publishes next with the runs of a partition frozen, and returns the commits of its next header. The caller holds commitLock.
func (s *Store) freezePartition(next memtable.View, index base.Partition) (*memtable.Partition, tables.Header) {
	frozen := next.Partitions[index].FreezeRuns()
	next.SetPartition(index, frozen.DropFrozenRuns())
	header := tables.Header{FlushedCommit: frozen.FrozenCommit(), LogStart: next.FindLogStart()}
	next.SetPartition(index, frozen)
	s.view.Store(&next)
	return frozen, header
}

// writeFiles makes the flush durable. It may be repeated after an error.
func (f *flush) writeFiles() error {
	if err := f.store.saveLastGeneration(); err != nil {
		return err
	}
	// This room exceeds the need, so that it usually suffices for the next flush too.
	buffer := takeRunBuffer(f.frozen.BufferedBytes / (2 * memtable.EntrySize))
	buffer.Grow(f.frozen.BufferedBytes/(2*memtable.EntrySize), f.frozen.BufferedBytes)
	changes := f.frozen.MergeChanges(&buffer)
	defer releaseRunBuffer(changes)
	f.store.yield()
	if f.fingerprints == nil {
		written, err := f.store.fingerprints.WriteFlush(f.index, f.frozen.FlushedCommit, f.header.FlushedCommit, changes.SelectSaved(0))
		if err != nil {
			return fmt.Errorf("write fingerprints: %w", err)
		}
		f.fingerprints = written
	}
	return f.store.tables.Ingest(f.index, &f.header, func(table *tables.Writer) error { return f.writeRows(table, changes) })
}

// isRowDeletion reports whether e deletes a key that an earlier flush wrote.
func (f *flush) isRowDeletion(e memtable.Entry) bool {
	return e.IsDeletion() && e.Sequence() <= f.frozen.FlushedCommit
}

// writeRows writes for each key at most the deletion of its old row and one new row.
func (f *flush) writeRows(table *tables.Writer, changes memtable.SortedRun) (err error) {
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
	f.isFinished = true
	s.fingerprints.AddFlush(f.fingerprints, f.header.CountKeys())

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

	for _, name := range obsoleteSegments {
		err = errors.Join(err, s.root.Child(logDirectory).RemoveFile(name))
	}
	return err
}
