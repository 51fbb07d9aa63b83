package keystore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// flush moves the frozen runs of one shard into the tables.
type flush struct {
	store  *Store
	index  shardIndex
	frozen *shard
	header shardHeader
	// rebuild is the rebuild of the shard's filter if one is complete, or nil.
	rebuild *filterRebuild
	// prepared tells that header is complete and its filter is on disk.
	prepared bool
	// compacting tells that enough rows are deleted to rewrite the shard afterwards.
	compacting bool
}

// startFlush freezes the runs of a shard, which must have some.
func (s *Store) startFlush(index shardIndex) *flush {
	s.commitLock.acquire()
	defer s.commitLock.release()
	next := *s.view.Load()
	frozen := next.shards[index].freezeRuns()
	next.setShard(index, frozen.dropFrozenRuns())
	header := shardHeader{FlushedCommit: frozen.lastCommit(), LogStart: next.findLogStart(), Buckets: *s.summaries.getShardTotals(index)}
	next.setShard(index, frozen)
	s.view.Store(&next)
	return &flush{store: s, index: index, frozen: frozen, header: header}
}

// writeFiles makes the flush durable. It may be repeated after an error.
func (f *flush) writeFiles() error {
	var changes Page
	for _, frozenRun := range slices.Backward(f.frozen.runs) {
		if changes = mergePages(frozenRun.changes, changes); changes.Len() > yieldRows {
			f.store.yield()
		}
	}
	if !f.prepared {
		if err := errors.Join(f.countDeletedRows(changes), f.writeFilter(changes)); err != nil {
			return fmt.Errorf("write filter of shard %d: %w", f.index, err)
		}
		f.prepared = true
	}
	if err := f.store.tables.ingest(func(table *sstable.Writer) error { return f.writeRows(table, changes) }); err != nil {
		return fmt.Errorf("flush shard %d: %w", f.index, err)
	}
	return nil
}

// isRowDeletion reports whether e deletes a key that an earlier flush wrote.
func (f *flush) isRowDeletion(e entry) bool {
	return e.isDeletion() && e.sequence() <= f.frozen.flushedCommit
}

// countDeletedRows sets header.DeletedRows and compacting.
func (f *flush) countDeletedRows(changes Page) error {
	return f.store.tables.read(func(db *pebble.DB) error {
		previous, err := readShardHeader(db, f.index)
		if err != nil {
			return err
		}
		f.header.DeletedRows = previous.DeletedRows
		for _, e := range changes.entries {
			if f.isRowDeletion(e) {
				f.header.DeletedRows++
			}
		}
		if f.compacting = f.header.DeletedRows > f.header.countKeys()/8; f.compacting {
			f.header.DeletedRows = 0
		}
		return nil
	})
}

// writeFilter writes the shard's next delta, or its next Bloom filter if the delta is full or a rebuild is complete.
func (f *flush) writeFilter(changes Page) error {
	filters, added := f.store.filters, changes.selectSaved(0)
	hashes := make([]uint64, added.Len())
	for index := range hashes {
		hashes[index] = xxhash.Sum64(added.Key(index))
	}
	if current := &filters.files[f.index]; f.rebuild == nil && current.canExtendDelta(f.index, len(hashes), f.header.countKeys()) {
		f.store.yield()
		slices.Sort(hashes)
		f.store.yield()
		f.header.Filter = filterInfo{Size: current.Size, KeyCount: current.KeyCount + int64(len(hashes))}
		record := current.delta.addHashes(hashes).encodeRecord(f.header.FlushedCommit)
		return filters.directory.writeFile(formatDeltaName(f.index, f.header.FlushedCommit), record)
	}
	filter, keyCount, err := f.prepareFilter(changes, len(hashes))
	if err != nil {
		return err
	}
	filter.addHashes(hashes, f.store.yield)
	for chunk := range slices.Chunk(filter, filterChunkSize) {
		f.store.yield()
		chunk.writeChecksums()
	}
	f.header.Filter = filterInfo{Size: int64(len(filter)), KeyCount: keyCount + int64(len(hashes))}
	return filters.directory.writeFile(formatFilterName(f.index, f.header.FlushedCommit), filter)
}

// prepareFilter returns a filter that has room for addedCount keys, and its key count: the current
// one, or else a rebuilt one. It holds every key of the tables that is not in changes.
func (f *flush) prepareFilter(changes Page, addedCount int) (bloomFilter, int64, error) {
	rebuild := f.rebuild
	f.rebuild = nil // The caller modifies its filter, so a retry must not use it.
	if rebuild == nil || f.header.countKeys() > computeFilterCapacity(int64(len(rebuild.filter))) {
		if filter, keyCount := f.store.filters.loadFilter(f.index, addedCount, f.header.countKeys()); filter != nil {
			return filter, keyCount, nil
		}
		rebuild = f.store.newFilterRebuild(f.index, f.header.countKeys())
	}
	err := rebuild.finish(f.frozen.flushedCommit, changes)
	return rebuild.filter, rebuild.keyCount, err
}

// writeRows writes the header, and for each key at most the deletion of its old row and one new row.
func (f *flush) writeRows(table *sstable.Writer, changes Page) error {
	err := writeShardHeader(table, f.index, &f.header)
	var oldRow, newRow []byte
	for index := 0; index < changes.Len() && err == nil; index++ {
		e := changes.entries[index]
		if f.isRowDeletion(e) {
			oldRow = appendKeyRow(oldRow, e, changes.Key(index))
		}
		if changes.isSuperseded(index) {
			continue
		}
		if !e.isDeletion() {
			newRow = appendKeyRow(newRow, e, changes.Key(index))
		}
		err = replaceRow(table, oldRow, newRow)
		oldRow, newRow = oldRow[:0], newRow[:0]
	}
	return err
}

// replaceRow deletes oldRow and sets newRow in byte order, which is not that of their sequences. Either may be empty.
func replaceRow(table *sstable.Writer, oldRow, newRow []byte) (err error) {
	isNewFirst := bytes.Compare(newRow, oldRow) < 0
	if len(newRow) > 0 && isNewFirst {
		err = table.Set(newRow, nil)
	}
	if len(oldRow) > 0 {
		err = cmp.Or(err, table.Delete(oldRow))
	}
	if len(newRow) > 0 && !isNewFirst {
		err = cmp.Or(err, table.Set(newRow, nil))
	}
	return err
}

// finish drops the frozen runs, and then frees the disk space that the flush made obsolete.
func (f *flush) finish() (err error) {
	s := f.store
	obsoleteFilters := s.filters.openFilter(f.index, &f.header)

	s.commitLock.acquire()
	next := *s.view.Load()
	next.setShard(f.index, next.shards[f.index].dropFrozenRuns())
	s.snapshotMutex.Lock()
	s.view.Store(&next)
	s.snapshotMutex.Unlock()
	s.health.logFailed.Store(s.log.prepareSegment(next.sequence+1) != nil)
	obsoleteSegments := s.log.detachSegments(f.header.LogStart)
	s.commitLock.release()
	s.flushed.notify()

	for _, name := range obsoleteFilters {
		err = errors.Join(err, s.filters.directory.removeFile(name))
	}
	for _, name := range obsoleteSegments {
		err = errors.Join(err, s.log.directory.removeFile(name))
	}
	if f.compacting {
		err = errors.Join(err, s.tables.compactShard(f.index))
	}
	return err
}
