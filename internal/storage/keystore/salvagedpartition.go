package keystore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// salvagedPartition is the readable rows of a partition, with later changes applied.
type salvagedPartition struct {
	layout  base.Layout
	index   base.Partition
	rows    *tables.Salvage
	changes memtable.SortedRun
	// ended has the denials that writeTable omits. It may be nil.
	ended catalog.EndedDenials
	// header gets its totals from countKeys.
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
		totals := s.selectTotals(&s.header, row.Position)
		totals.Count, totals.Latest = totals.Count+1, max(totals.Latest, row.Sequence)
		return nil
	})
}

// selectTotals returns the totals of position in header.
func (s *salvagedPartition) selectTotals(header *tables.Header, position keyspace.Position) *tables.Prefix16Totals {
	return &header.Prefixes[position.Prefix16()-s.layout.GetPrefix(s.index).Start.Prefix16()]
}

// writeTable writes the rows to table. The store rebuilds their fingerprints.
func (s *salvagedPartition) writeTable(ctx context.Context, table *tables.Writer) error {
	countedGaps, keyCount := s.rows.Gaps, int64(0)
	err := s.scanKeys(ctx, func(row base.Row) error {
		if s.ended.ContainsRow(row) {
			return nil
		} else if !base.IsCatalogRow(row.Key) {
			keyCount++
		}
		return table.WriteKey(row, 0)
	})
	if err != nil {
		return err
	} else if !slices.Equal(countedGaps, s.rows.Gaps) {
		return fmt.Errorf("two reads of the tables skipped the ranges %v and %v", countedGaps, s.rows.Gaps)
	} else if keyCount != s.header.CountKeys() {
		return fmt.Errorf("two reads of the tables found %d and %d keys", s.header.CountKeys(), keyCount)
	}
	return nil
}

func (s *salvagedPartition) listDamage() (damage []Damage) {
	for _, gap := range s.rows.Gaps {
		damage = append(damage, Damage{First: gap.Range.First, Last: gap.Range.Last, Cause: tableDirectory + "/" + gap.File})
	}
	return damage
}
