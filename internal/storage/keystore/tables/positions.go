package tables

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// maxPositionBlocks is how many blocks of one table ReadPositions decodes for one position. A key can have a million holder rows.
const maxPositionBlocks = 3

var errPositionTooLarge = errors.New("the rows of one position fill too many blocks")

// ReadPositions replaces the content of rows by the live keys and catalog rows at positions, which are sorted, distinct and within one partition.
// It returns the positions whose catalog rows it has omitted because there are hundreds. Neighbouring positions share the read of a block.
func (t *Store) ReadPositions(positions []keyspace.Position, rows *memtable.SortedRun) (truncated []keyspace.Position, err error) {
	err = t.read(func(db *pebbledb.DB) error {
		index := t.layout.LocatePartition(positions[0])
		var decodeErr error
		// The second attempt follows a compaction that has deleted a listed table.
		for attempt := 0; attempt == 0 || attempt == 1 && errors.Is(decodeErr, ErrClosed); attempt++ {
			var tables []*indexedTable
			if tables, decodeErr = t.partitions[index].listTables(db, t.directory, index); decodeErr == nil {
				truncated, decodeErr = decodePositions(tables, positions, rows)
			}
		}
		if decodeErr != nil {
			// Pebble classifies and reports damage.
			rows.Reset()
			truncated = slices.Clone(positions)
		}
		return t.seekKeys(db, truncated, rows)
	})
	return truncated, err
}

// decodePositions is ReadPositions from the files of tables. It omits the keys at the truncated positions too.
func decodePositions(tables []*indexedTable, positions []keyspace.Position, rows *memtable.SortedRun) (truncated []keyspace.Position, err error) {
	s := tableScans.Get().(*tableScan)
	s.Query, s.rows, s.starts = Query{IncludesCatalog: true}, *rows, s.starts[:0]
	s.rows.Reset()
	defer func() {
		*rows, s.rows, s.reader.loaded = s.rows, memtable.SortedRun{}, blockAddress{}
		tableScans.Put(s)
	}()
	s.rowBudget, s.examinedBudget = math.MaxInt, math.MaxInt
	for _, table := range tables {
		s.starts = append(s.starts, s.rows.Len())
		for _, position := range positions {
			if err := s.decodePosition(table, position); errors.Is(err, errPositionTooLarge) {
				truncated = append(truncated, position)
			} else if err != nil {
				return nil, err
			}
		}
	}
	s.merged = s.rows.MergeSegments(s.starts, s.merged)
	if slices.Sort(truncated); len(truncated) > 0 {
		truncated = slices.Compact(truncated)
		s.rows.Entries = slices.DeleteFunc(s.rows.Entries, func(e memtable.Entry) bool { return slices.Contains(truncated, e.Position) })
	}
	s.rows.ResolveVersions()
	return truncated, nil
}

// decodePosition appends the rows and deletions of table at position.
func (s *tableScan) decodePosition(table *indexedTable, position keyspace.Position) error {
	if !table.positions.Contains(position) {
		return nil
	}
	root, err := table.loadRoot()
	if err != nil {
		return err
	}
	s.Range = keyspace.Range{First: position, Last: position}
	handles := make([]block.Handle, 0, maxPositionBlocks)
	err = table.visitBlocks(root, &s.Range, 0, func(handle block.Handle) error {
		if len(handles) == maxPositionBlocks {
			return errPositionTooLarge
		}
		handles = append(handles, handle)
		return nil
	})
	for index := 0; index < len(handles) && err == nil; index++ {
		if err = s.reader.loadBlock(blockAddress{table, handles[index]}); err == nil {
			s.decodeBlock(table)
		}
	}
	return err
}

// seekKeys adds to the sorted rows the keys at positions, with Pebble iterators that skip the catalog rows.
func (t *Store) seekKeys(db *pebbledb.DB, positions []keyspace.Position, rows *memtable.SortedRun) error {
	for _, position := range positions {
		iterator, err := openKeyRows(db, t.layout, keyspace.Range{First: position, Last: position}, 0)
		if err != nil {
			return err
		}
		for valid := iterator.First(); valid; {
			if row := decodeKeyRow(iterator.Key()); base.IsCatalogRow(row.Key) {
				valid = iterator.SeekGE(append(iterator.Key()[:keyPrefixSize:keyPrefixSize], 1))
			} else {
				rows.AppendRow(row, false)
				valid = iterator.Next()
			}
		}
		if err := iterator.Close(); err != nil {
			return err
		}
	}
	if len(positions) > 0 {
		rows.SortEntries()
	}
	return nil
}
