package keystore

import (
	"context"
	"maps"
	"time"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// maxAppendedRecords is the most records that ApplyCommits syncs one by one. More get a segment of their own.
const maxAppendedRecords = 256

// ApplyCommits makes the log records that another store gave to its Replicator the next commits of s, which takes no
// calls meanwhile. After an error, GetLastCommit tells how many it has applied. With mayUseReservedFile,
// a full disk takes them in a reserved segment, if they fit one.
func (s *Store) ApplyCommits(records [][]byte, mayUseReservedFile bool) error {
	if err := s.checkOpen(); err != nil {
		return err
	} else if !s.checkpoint.hasFormat.Load() {
		// A build that reads only an earlier format must not see the records.
		if err := s.saveLogEnd(); err != nil {
			return err
		}
	}
	s.commitLock.acquire()
	defer s.commitLock.release()
	defer s.committed.notify()
	defer s.log.SyncMarker()
	var byteCount int64
	for _, record := range records {
		byteCount += int64(len(record))
	}
	if mayUseReservedFile = mayUseReservedFile && byteCount <= s.limits.getSegmentBytes(); !mayUseReservedFile {
		defer s.log.KeepReservedFiles()()
	}
	if len(records) > maxAppendedRecords {
		if err := s.committer.applySegment(records); !mayUseReservedFile || !durable.IsFull(err) {
			return err
		}
	}
	for _, record := range records {
		if err := s.committer.applyRecord(record, s.committer.appendBatch); err != nil {
			return err
		}
	}
	return nil
}

func (c *committer) appendBatch(sequence Sequence, batch *commitlog.Batch) error {
	if err := c.store.log.Prepare(sequence); err != nil {
		return err
	}
	return c.store.log.Append(sequence, batch)
}

// applySegment applies all of records or none.
func (c *committer) applySegment(records [][]byte) error {
	first := c.store.GetLastCommit() + 1
	for index, record := range records {
		if _, err := commitlog.DecodeRecord(record, first+Sequence(index), func(Sequence, commitlog.Kind, base.Row) {}); err != nil {
			return err
		}
	}
	err := c.store.log.AppendSegment(first, records)
	for index := 0; index < len(records) && err == nil; index++ {
		err = c.applyRecord(records[index], func(Sequence, *commitlog.Batch) error { return nil })
	}
	return err
}

// applyRecord decodes the next commit, and shows it to readers once write has made it durable.
func (c *committer) applyRecord(record []byte, write func(Sequence, *commitlog.Batch) error) error {
	s := c.store
	group := &commit{next: *s.view.Load()}
	group.next.Sequence++
	var lastID catalog.ID
	batch, err := commitlog.DecodeRecord(record, group.next.Sequence, func(_ Sequence, kind commitlog.Kind, row base.Row) {
		if kind == commitlog.RequireFormat3 {
			_ = s.checkpoint.requireLatestFormat() // As in markFormat, the operation suffices until the next flush.
			return
		}
		lastID = max(lastID, catalog.DecodeID(row))
		group.changes.AppendKey(memtable.NewEntry(row.Position, row.Sequence, kind == commitlog.Delete), row.Key)
	})
	if err == nil {
		err = write(group.next.Sequence, batch)
	}
	if err == nil {
		s.catalog.SkipIDs(lastID)
		s.reconciler.RecordReplicatedCommit()
		group.applyPending()
		c.showCommit(group.next, group.changes)
	}
	return err
}

// AddUnsavedState adds state entries that the Replicator has and the disk had no space for.
// Reads see them at once, and the first WriteState that succeeds saves them.
func (s *Store) AddUnsavedState(entries map[string][]byte) {
	s.state.lock.acquire()
	defer s.state.lock.release()
	if len(entries) > 0 {
		maps.Copy(s.state.pending, entries)
		// The next write then moves the pending entries to the tables.
		s.state.closeFile()
	}
}

// WaitForFlushes returns once the commits of ApplyCommits fit the write buffer. It fails with ErrCorrupt if a table is damaged.
func (s *Store) WaitForFlushes(ctx context.Context) error {
	// The log drops a segment only while a later one is open.
	s.commitLock.acquire()
	restore := s.log.KeepReservedFiles()
	err := s.log.Prepare(s.GetLastCommit() + 1)
	restore()
	s.commitLock.release()
	for err == nil {
		failure := s.health.flushFailure.Load()
		switch {
		case s.salvager.hasDamagedPartition() || len(s.ListDamage()) > 0:
			return ErrCorrupt
		case !s.isBufferFull(false):
			return nil
		case failure != nil:
			return *failure
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryDelay / 50):
		}
	}
	return err
}

func (v *salvager) hasDamagedPartition() bool {
	for index := range base.Partition(base.PartitionCount) {
		if v.store.tables.IsDamaged(index) {
			return true
		}
	}
	return false
}
