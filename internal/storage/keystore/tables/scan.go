package tables

import (
	"cmp"
	"slices"
	"sync"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/pebbletable"
)

const (
	// maxExaminedRatio bounds the rows that a Query examines in one table, as a multiple of its Limit.
	// Once a merge has mixed new keys into the oldest table, over a hundred older rows may lie between two of them.
	maxExaminedRatio = 32
	// readaheadBytes is the unit in which a scan asks the kernel to read ahead. A commit's fsync may wait behind it.
	readaheadBytes = 128 << 10
)

// Query selects live rows of one partition.
type Query struct {
	Range keyspace.Range
	// After excludes the rows whose sequence is at most this.
	After base.Sequence
	// Limit is about how many rows to return. The rows of one position are never split.
	Limit int
	// IncludesCatalog selects catalog rows besides the keys.
	IncludesCatalog bool
	// Snapshot may be nil.
	Snapshot *Snapshot
}

// blockBuffers holds *[]byte values for table.readBlock.
var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadRows replaces the content of rows by the first result rows of query, and returns the last position that they cover.
func (t *Store) ReadRows(query Query, rows *memtable.SortedRun) (last keyspace.Position, err error) {
	current, err := t.acquireVersion(byte(t.config.Layout.LocatePartition(query.Range.First)), query.Snapshot)
	if err != nil {
		return 0, err
	}
	defer current.release()
	last, err = readVersions(current.tables, query, rows)
	rows.ResolveVersions(false)
	return last, err
}

// Scan calls visit with successive results of query until they cover its Range or visit returns an error. visit must not retain rows.
func (t *Store) Scan(query Query, visit func(rows memtable.SortedRun) error) error {
	var rows memtable.SortedRun
	for {
		last, err := t.ReadRows(query, &rows)
		if err == nil {
			err = visit(rows)
		}
		if err != nil || last == query.Range.Last {
			return err
		}
		query.Range.First = last + 1
	}
}

// readVersions is ReadRows from tables that also returns the deletions and the rows that they delete.
func readVersions(tables []*table, query Query, rows *memtable.SortedRun) (keyspace.Position, error) {
	rows.Reset()
	selected, totalDensity := make([]*table, 0, maxTables), 0.0
	for _, next := range tables {
		if next.greatestSequence > query.After && next.overlapsRange(query.Range) {
			selected, totalDensity = append(selected, next), totalDensity+next.getDensity(query.Range.First)
		}
	}
	// The densest table ends the range, so that the others are rarely decoded beyond it.
	slices.SortFunc(selected, func(a, b *table) int {
		return cmp.Compare(b.getDensity(query.Range.First), a.getDensity(query.Range.First))
	})
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	filter := rowFilter{query.Range, query.After, query.IncludesCatalog}
	firstCount := 0
	for index, next := range selected {
		rowLimit := query.Limit
		if index == 0 {
			rowLimit = 1 + int(next.getDensity(query.Range.First)/totalDensity*float64(query.Limit))
		}
		var err error
		if filter.keyRange.Last, err = next.appendRows(filter, rowLimit, maxExaminedRatio*query.Limit, rows, buffer); err != nil {
			rows.Reset()
			return 0, err
		} else if index == 0 && !next.isPebble {
			firstCount = rows.Len()
		}
	}
	if rows.SortTail(firstCount); rows.Len() > 2*query.Limit {
		filter.keyRange.Last = min(filter.keyRange.Last, rows.Position(query.Limit-1))
	}
	rows.Entries = rows.Entries[:rows.SliceRange(filter.keyRange).Len()]
	return filter.keyRange.Last, nil
}

// getDensity returns the table's bytes for each position from first to its last one, as if those before its first row had them all.
func (t *table) getDensity(first keyspace.Position) float64 {
	return float64(t.size) / (float64(t.positions.Last-min(first, t.positions.First)) + 1)
}

// appendRows appends the rows and deletions that filter selects, until it has appended rowLimit or
// examined examinedLimit, and then those to the end of the block. It returns the last position that they cover.
func (t *table) appendRows(filter rowFilter, rowLimit, examinedLimit int, rows *memtable.SortedRun, buffer *[]byte) (last keyspace.Position, err error) {
	if !t.overlapsRange(filter.keyRange) {
		return filter.keyRange.Last, nil
	} else if t.isPebble {
		return t.appendPebbleRows(filter, rowLimit, rows)
	}
	index, err := t.loadIndex()
	if err != nil {
		return 0, err
	}
	rowLimit += rows.Len()
	for blockNumber, end := index.findBlocks(filter.keyRange); blockNumber < end; blockNumber++ {
		flags := index.flags[blockNumber]
		if t.greatestSequence-1<<(flags&ageMask)>>1 <= filter.after {
			continue
		}
		if offset, size := index.getExtent(blockNumber); blockNumber+1 < end && offset/readaheadBytes != (offset+size)/readaheadBytes {
			_ = t.file.Prefetch(offset+size, readaheadBytes) // The reads meet the same error.
		}
		decoded, err := t.readRowBlock(blockNumber, buffer)
		if err != nil {
			return 0, err
		}
		if examinedLimit -= decoded.appendRows(filter, rows); (rows.Len() >= rowLimit || examinedLimit <= 0) && flags&continuedFlag == 0 && blockNumber+1 < end {
			return index.lastPositions[blockNumber], nil
		}
	}
	return filter.keyRange.Last, nil
}

// appendPebbleRows is appendRows for a Pebble table. After an error rows has those before the failed read.
func (t *table) appendPebbleRows(filter rowFilter, limit int, rows *memtable.SortedRun) (last keyspace.Position, err error) {
	start := rows.Len()
	err = t.readPebble(func(reader *pebbletable.Reader) (err error) {
		last, err = reader.AppendRows(base.Partition(t.prefix), filter.keyRange, limit, rows)
		return err
	})
	rows.Entries = rows.Entries[:start+len(slices.DeleteFunc(rows.Entries[start:], func(e memtable.Entry) bool {
		return e.Sequence() <= filter.after || e.IsCatalogRow() && !filter.includesCatalog
	}))]
	return last, err
}
