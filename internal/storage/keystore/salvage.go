package keystore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/filter"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// retryAfterSalvage runs read again each time that it has met a damaged table, once the table is replaced.
func (s *Store) retryAfterSalvage(read func() error) error {
	err := read()
	for attempt := 0; err != nil && tables.IsDamage(err) && attempt < base.PartitionCount; attempt++ {
		if salvageErr := s.runInMaintainer((*maintainer).salvageTables); salvageErr != nil {
			return errors.Join(err, salvageErr)
		}
		err = read()
	}
	return err
}

// salvageTables replaces the tables in which a read or a compaction has met damage.
func (m *maintainer) salvageTables() error {
	s := m.store
	for index := range base.Partition(base.PartitionCount) {
		if !s.tables.IsDamaged(index) {
			continue
		}
		if err := s.salvagePartition(index); err != nil {
			return fmt.Errorf("salvage partition %d: %w", index, err)
		}
		// The salvage has flushed the partition and rebuilt its filter.
		if m.unfinished != nil && m.unfinished.index == index {
			m.unfinished = nil
		}
		m.rebuild = nil
		m.sublevelCount = s.updateGauges()
	}
	return s.tables.DropDamagedState()
}

// salvagePartition replaces a partition's tables and runs by one table of its readable keys.
// Commits wait meanwhile, because any key that they find saved may be lost.
func (s *Store) salvagePartition(index base.Partition) error {
	s.measureFreeSpace()
	if freeBytes := s.health.freeBytes.Load(); freeBytes >= 0 && freeBytes < s.health.tableBytes.Load()/base.PartitionCount {
		return ErrDiskFull
	}
	s.flushLock.acquire()
	defer s.flushLock.release()
	s.commitLock.acquire()
	defer s.commitLock.release()
	defer s.files.retainFiles()()
	s.health.isSalvaging.Store(true)
	defer s.health.isSalvaging.Store(false)

	// An empty commit gives the partition a new flushedCommit, which outdates earlier lookups and cached pages.
	next := *s.view.Load()
	next.Sequence++
	files, err := s.tables.ListFiles()
	if err = cmp.Or(err, s.log.Prepare(next.Sequence)); err == nil {
		err = s.reportLogOutcome(s.appendCommit(next, memtable.SortedRun{}))
	}
	if err != nil {
		return err
	}
	salvaged := &salvagedPartition{layout: s.layout, index: index, rows: s.tables.NewSalvage(index, files, false), changes: next.Partitions[index].CollectChanges(s.layout.GetRange(index), 0, 0)}
	next.SetPartition(index, &memtable.Partition{FlushedCommit: next.Sequence, LastDeletion: next.Sequence, LastSalvage: next.Sequence})
	salvaged.header = tables.Header{FlushedCommit: next.Sequence, LogStart: next.FindLogStart()}
	if err := salvaged.countKeys(s.ctx); err != nil {
		return err
	}
	if err := cmp.Or(s.recordLoss(salvaged), s.saveLastGeneration()); err != nil {
		return err
	}
	if err := s.tables.Replace(index, func(table *tables.Writer) error { return salvaged.writeFiles(s.ctx, table, s.filters) }); err != nil {
		return err
	}
	for _, name := range s.filters.Open(index, next.Sequence, salvaged.header.Filter) {
		_ = s.root.Child(filterDirectory).RemoveFile(name) // Open removes a file that remains.
	}
	s.catalog.RecordSalvage()
	s.view.Store(&next)
	s.summaries.replacePartitionTotals(index, &salvaged.header)
	s.flushed.notify()
	return nil
}

// recordLoss adds the gaps of salvaged to the checkpoint. Equal key counts do not excuse a gap, which may have held as many deletions as keys.
func (s *Store) recordLoss(salvaged *salvagedPartition) error {
	hasEqualCount := func(a, b tables.Prefix16Totals) bool { return a.Count == b.Count }
	expected := s.summaries.getPartitionTotals(salvaged.index)
	if len(salvaged.rows.Gaps) == 0 && slices.EqualFunc(salvaged.header.Prefixes[:len(expected)], expected, hasEqualCount) {
		return nil
	}
	damage := salvaged.listDamage()
	if len(damage) == 0 {
		bounds := s.layout.GetRange(salvaged.index)
		damage = []Damage{{First: bounds.First, Last: bounds.Last, Cause: tableDirectory}}
	}
	s.logDamage(damage)
	return s.checkpoint.update(func(next *checkpoint) { next.addDamage(damage, salvaged.header.FlushedCommit) })
}

// salvagedPartition is the readable rows of a partition, with later changes applied.
type salvagedPartition struct {
	layout  base.Layout
	index   base.Partition
	rows    *tables.Salvage
	changes memtable.SortedRun
	// ended has the denials that writeFiles omits. It may be nil.
	ended catalog.EndedDenials
	// header is completed by countKeys and writeFiles, in that order.
	header tables.Header
	// hasDenials, lastID and lastSequence, that of the newest row, are set by countKeys.
	hasDenials   bool
	lastID       catalog.ID
	lastSequence Sequence
}

func (s *salvagedPartition) scanKeys(ctx context.Context, visit func(base.Row) error) error {
	changes := s.changes.SelectLatest(0, 0)
	// visitChanges visits the changes up to the key of limit, and reports whether one of them has that key.
	visitChanges := func(limit *base.Row) (isChanged bool, err error) {
		for ; changes.Len() > 0 && err == nil; changes.Entries = changes.Entries[1:] {
			change, order := changes.GetRow(0), -1
			if limit != nil {
				order = cmp.Or(cmp.Compare(change.Position, limit.Position), bytes.Compare(change.Key, limit.Key))
			}
			if order > 0 {
				break
			}
			if isChanged = order == 0; !changes.Entries[0].IsDeletion() {
				err = visit(change)
			}
		}
		return isChanged, cmp.Or(err, ctx.Err())
	}
	err := s.rows.Scan(func(row base.Row) error {
		if isChanged, err := visitChanges(&row); isChanged || err != nil {
			return err
		}
		return visit(row)
	})
	if err == nil {
		_, err = visitChanges(nil)
	}
	return err
}

func (s *salvagedPartition) countKeys(ctx context.Context) error {
	prefix := s.layout.GetPrefix(s.index)
	return s.scanKeys(ctx, func(row base.Row) error {
		if s.lastSequence = max(s.lastSequence, row.Sequence); base.IsCatalogRow(row.Key) {
			s.hasDenials, s.lastID = s.hasDenials || catalog.IsDenialRow(row), max(s.lastID, catalog.DecodeID(row))
			return nil
		} else if !prefix.Contains(row.Position) {
			return fmt.Errorf("%w: partition %d has a key at position %08x, outside the prefix %s", ErrScopeMismatch, s.index, row.Position, prefix)
		}
		totals := &s.header.Prefixes[row.Position.Prefix16()-prefix.Start.Prefix16()]
		totals.Count, totals.Latest = totals.Count+1, max(totals.Latest, row.Sequence)
		return nil
	})
}

// writeFiles writes the header and the keys to table, and their filter to filters.
func (s *salvagedPartition) writeFiles(ctx context.Context, table *tables.Writer, filters *filter.Set) error {
	countedGaps := s.rows.Gaps
	built := filter.NewBuilder(s.index, s.header.CountKeys())
	s.header.Filter = filter.Info{Size: built.Size(), KeyCount: s.header.CountKeys()}
	if err := table.WriteHeader(s.index, &s.header); err != nil {
		return err
	}
	err := s.scanKeys(ctx, func(row base.Row) error {
		if s.ended.ContainsRow(row) {
			return nil
		} else if !base.IsCatalogRow(row.Key) {
			built.AddHashes([]uint64{filter.HashKey(row.Key)}, func() {})
		}
		return table.WriteKey(row, 0)
	})
	if err != nil {
		return err
	} else if !slices.Equal(countedGaps, s.rows.Gaps) {
		return fmt.Errorf("two reads of the tables skipped the ranges %v and %v", countedGaps, s.rows.Gaps)
	}
	written, err := filters.Write(s.index, s.header.FlushedCommit, built)
	if err == nil && written != s.header.Filter {
		return fmt.Errorf("two reads of the tables found %d and %d keys", s.header.Filter.KeyCount, written.KeyCount)
	}
	return err
}

func (s *salvagedPartition) listDamage() (damage []Damage) {
	for _, gap := range s.rows.Gaps {
		damage = append(damage, Damage{First: gap.Range.First, Last: gap.Range.Last, Cause: tableDirectory + "/" + gap.File})
	}
	return damage
}
