package repair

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

// Partition is the readable rows of a partition, with later changes applied.
type Partition struct {
	layout  base.Layout
	index   base.Partition
	rows    *tables.Salvage
	changes memtable.SortedRun
	// ended has the denials that WriteTable omits. It may be nil.
	ended catalog.EndedDenials
	// Header gets its totals from CountKeys.
	Header tables.Header
	// hasDenials, lastID and lastSequence, that of the newest row, are set by CountKeys.
	hasDenials   bool
	lastID       catalog.ID
	lastSequence base.Sequence
}

// NewPartition returns the partition index of layout, whose tables rows reads, with changes applied.
func NewPartition(layout base.Layout, index base.Partition, rows *tables.Salvage, changes memtable.SortedRun) *Partition {
	return &Partition{layout: layout, index: index, rows: rows, changes: changes}
}

func (p *Partition) scanKeys(ctx context.Context, visit func(base.Row) error) error {
	changes := p.changes.SelectLatest(0, 0)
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
	err := p.rows.Scan(func(row base.Row) error {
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

// CountKeys reads all rows once. It precedes WriteTable and ListDamage.
func (p *Partition) CountKeys(ctx context.Context) error {
	prefix := p.layout.GetPrefix(p.index)
	return p.scanKeys(ctx, func(row base.Row) error {
		if p.lastSequence = max(p.lastSequence, row.Sequence); base.IsCatalogRow(row.Key) {
			p.hasDenials, p.lastID = p.hasDenials || catalog.IsDenialRow(row), max(p.lastID, catalog.DecodeID(row))
			return nil
		} else if !prefix.Contains(row.Position) {
			return fmt.Errorf("%w: partition %d has a key at position %08x, outside the prefix %s", base.ErrScopeMismatch, p.index, row.Position, prefix)
		}
		totals := p.SelectTotals(&p.Header, row.Position)
		totals.Count, totals.Latest = totals.Count+1, max(totals.Latest, row.Sequence)
		return nil
	})
}

// SelectTotals returns the totals of position in header.
func (p *Partition) SelectTotals(header *tables.Header, position keyspace.Position) *tables.Prefix16Totals {
	return &header.Prefixes[position.Prefix16()-p.layout.GetPrefix(p.index).Start.Prefix16()]
}

// WriteTable writes the rows to table. The store rebuilds their fingerprints.
func (p *Partition) WriteTable(ctx context.Context, table *tables.Writer) error {
	countedGaps, keyCount := p.rows.Gaps, int64(0)
	err := p.scanKeys(ctx, func(row base.Row) error {
		if p.ended.ContainsRow(row) {
			return nil
		} else if !base.IsCatalogRow(row.Key) {
			keyCount++
		}
		return table.WriteKey(row, 0)
	})
	if err != nil {
		return err
	} else if !slices.Equal(countedGaps, p.rows.Gaps) {
		return fmt.Errorf("two reads of the tables skipped the ranges %v and %v", countedGaps, p.rows.Gaps)
	} else if keyCount != p.Header.CountKeys() {
		return fmt.Errorf("two reads of the tables found %d and %d keys", p.Header.CountKeys(), keyCount)
	}
	return nil
}

// ListDamage returns the ranges in which rows are unreadable.
func (p *Partition) ListDamage() (damage []base.Damage) {
	for _, gap := range p.rows.Gaps {
		damage = append(damage, base.Damage{First: gap.Range.First, Last: gap.Range.Last, Cause: base.TableDirectory + "/" + gap.File})
	}
	return damage
}
