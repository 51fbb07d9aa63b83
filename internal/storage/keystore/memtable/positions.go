package memtable

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// maxOverlaidRows is how many buffered rows of one position in one run OverlayPosition examines.
const maxOverlaidRows = 64

// OverlayPosition appends to rows the live rows at position, given stored, those of the tables. They share the memory of p and stored.
// With omitsCatalog, or if the runs have many rows there, it appends only the keys, and isTruncated is true.
func (p *Partition) OverlayPosition(rows []base.Row, position keyspace.Position, stored SortedRun, omitsCatalog bool) (_ []base.Row, isTruncated bool) {
	// parts has the oldest rows first.
	parts := append(make([]SortedRun, 0, UsualRunCount), stored)
	for index := 0; index < len(p.Runs) && (p.Positions == nil || p.Positions.mayContain(position)); index++ {
		if part := p.Runs[index].Changes.SliceRange(keyspace.Range{First: position, Last: position}); part.Len() > 0 {
			parts, omitsCatalog = append(parts, part), omitsCatalog || part.Len() > maxOverlaidRows
		}
	}
	for partIndex, part := range parts {
		for index, e := range part.Entries {
			if e.IsDeletion() || omitsCatalog && e.IsCatalogRow() || part.IsSuperseded(index) {
				continue
			}
			hasKey := func(newer SortedRun) bool {
				_, isFound := newer.FindLatest(position, part.Key(index))
				return isFound
			}
			if !slices.ContainsFunc(parts[partIndex+1:], hasKey) {
				rows = append(rows, part.GetRow(index))
			}
		}
	}
	return rows, omitsCatalog
}
