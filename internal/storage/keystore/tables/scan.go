package tables

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

const (
	// maxExaminedRatio bounds the rows that a Query examines in one table, as a multiple of its Limit.
	// Once a compaction has moved new keys to the last level, over a hundred older rows lie between two of them.
	maxExaminedRatio = 32
	// bundleRows is how many rows of a data block share a prefix in Pebble's default key schema.
	bundleRows = 16
	// readaheadBytes is the unit in which a scan asks the kernel to read ahead. A commit's fsync may wait behind two units.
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

// ReadRows replaces the content of rows by the first result rows of query, and returns the last position that they cover.
//
// It decodes the blocks of each table itself, without Pebble's iterators and block cache. Pebble remains the
// fallback for every error, so that it classifies and reports damage. See journal/design/keystore-scans.md.
func (t *Store) ReadRows(query Query, rows *memtable.SortedRun) (last keyspace.Position, err error) {
	err = t.read(func(db *pebbledb.DB) error {
		index := t.layout.LocatePartition(query.Range.First)
		// The second attempt follows a compaction that has deleted a listed table.
		for attempt := 0; attempt < 2 && query.Snapshot == nil; attempt++ {
			tables, err := t.partitions[index].listTables(db, t.directory, index)
			if err == nil {
				last, err = decodeTables(tables, query, rows)
			}
			if err == nil {
				return nil
			} else if !errors.Is(err, ErrClosed) {
				break
			}
		}
		last, err = t.iterateRows(db, query, rows)
		return err
	})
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

// iterateRows is ReadRows with a Pebble iterator. After an error rows has those before the failed read.
func (t *Store) iterateRows(db *pebbledb.DB, query Query, rows *memtable.SortedRun) (keyspace.Position, error) {
	rows.Reset()
	reader, err := t.selectReader(db, query.Snapshot)
	if err != nil {
		return 0, err
	}
	iterator, err := openKeyRows(reader, t.layout, query.Range, query.After)
	if err != nil {
		return 0, err
	}
	last, previous, examinedCount := query.Range.Last, query.Range.First, 0
	for valid := iterator.First(); valid; valid = iterator.Next() {
		row := decodeKeyRow(iterator.Key())
		if row.Position != previous && (rows.Len() >= query.Limit || examinedCount/maxExaminedRatio >= query.Limit) {
			last = row.Position - 1
			break
		}
		previous, examinedCount = row.Position, examinedCount+1
		if row.Sequence > query.After && (query.IncludesCatalog || !base.IsCatalogRow(row.Key)) {
			rows.AppendRow(row, false)
		}
	}
	rows.ResolveVersions()
	return last, iterator.Close()
}

// tableScan is the state of decodeTables.
type tableScan struct {
	// Query has the Range that is left after the limits of the tables so far.
	Query
	rows   memtable.SortedRun
	reader blockReader
	// rowBudget and examinedBudget are what the current table may still add and examine.
	rowBudget, examinedBudget int
	// previous is the position of the last examined row of the current table.
	previous keyspace.Position
	// tables is ordered by falling density. starts[i] is the index in rows of the first row of tables[i].
	tables []*indexedTable
	starts []int
	merged []memtable.Entry
	row    []byte
}

var tableScans = sync.Pool{New: func() any { return new(tableScan) }}

// decodeTables is ReadRows from the files of tables.
func decodeTables(tables []*indexedTable, query Query, rows *memtable.SortedRun) (keyspace.Position, error) {
	s := tableScans.Get().(*tableScan)
	s.Query, s.rows, s.tables, s.starts = query, *rows, s.tables[:0], s.starts[:0]
	s.rows.Reset()
	defer func() {
		*rows, s.rows, s.reader.loaded = s.rows, memtable.SortedRun{}, blockAddress{}
		clear(s.tables)
		tableScans.Put(s)
	}()
	densestShare, err := s.selectTables(tables)
	for index := 0; index < len(s.tables) && err == nil; index++ {
		// The densest table ends the range, so that the others are rarely decoded beyond it.
		s.rowBudget, s.examinedBudget, s.previous = query.Limit, maxExaminedRatio*query.Limit, query.Range.First
		if s.starts = append(s.starts, s.rows.Len()); index == 0 {
			s.rowBudget = 1 + int(densestShare*float64(query.Limit))
		}
		err = s.decodeTable(s.tables[index])
	}
	if err != nil {
		return 0, err
	}
	s.merged = s.rows.MergeSegments(s.starts, s.merged)
	s.rows.Entries = s.rows.Entries[:s.rows.SliceRange(s.Range).Len()]
	s.rows.ResolveVersions()
	return s.Range.Last, nil
}

// selectTables sets s.tables to those of tables that may hold a result row, and returns the first one's share of the rows at the start of the range.
func (s *tableScan) selectTables(tables []*indexedTable) (firstShare float64, err error) {
	var totalDensity float64
	for _, table := range tables {
		if table.positions.Last < s.Range.First || table.positions.First > s.Range.Last {
			continue
		} else if _, err := table.loadRoot(); err != nil {
			return 0, err
		}
		if table.greatestSequence > s.After {
			s.tables = append(s.tables, table)
			totalDensity += table.getDensity(s.Range.First)
		}
	}
	slices.SortStableFunc(s.tables, func(a, b *indexedTable) int {
		return -cmp.Compare(a.getDensity(s.Range.First), b.getDensity(s.Range.First))
	})
	if totalDensity == 0 {
		return 1, nil
	}
	return s.tables[0].getDensity(s.Range.First) / totalDensity, nil
}

// decodeTable appends the rows and deletions of table that the query selects.
func (s *tableScan) decodeTable(table *indexedTable) error {
	if table.positions.First > s.Range.Last {
		return nil
	}
	var previousEnd, prefetchedEnd uint64
	return table.visitBlocks(table.root.Load(), &s.Range, s.After, func(handle block.Handle) error {
		end := handle.Offset + handle.Length + block.TrailerLen
		if handle.Offset == previousEnd && previousEnd > 0 && end+readaheadBytes/2 > prefetchedEnd {
			start := max(prefetchedEnd, handle.Offset)
			table.prefetchBlock(block.Handle{Offset: start, Length: readaheadBytes})
			prefetchedEnd = start + readaheadBytes
		}
		previousEnd = end
		err := s.reader.loadBlock(blockAddress{table, handle})
		if err == nil {
			s.decodeBlock(table)
		}
		return err
	})
}

// decodeBlock is decodeTable for the block in s.reader. It lowers s.Range.Last once a budget is used up.
func (s *tableScan) decodeBlock(table *indexedTable) {
	columns := s.reader.decoder.BlockDecoder()
	keys, trailers := columns.PrefixBytes(0), columns.Uints(len(table.schema.ColumnTypes))
	parts := colblk.DecodeColumn(columns, 0, keys.Rows()+keys.BundleCount(), colblk.DataTypePrefixBytes, decodeKeyParts)
	s.row = binary.BigEndian.AppendUint32(append(s.row[:0], byte(table.partition), keyTag), uint32(s.Range.First))
	index, _ := keys.Search(s.row)
	for index < keys.Rows() {
		s.row = append(append(s.row[:0], keys.SharedPrefix()...), keys.RowBundlePrefix(index)...)
		var header [keyPrefixSize]byte
		copy(header[:], s.row)
		// Usually the bundle's prefix ends within the position, and each suffix has the rest of that, the key and the sequence.
		prefixSize, highBits := len(s.row), binary.BigEndian.Uint32(header[2:])
		keyStart, isUsual := keyPrefixSize-prefixSize, 2 <= prefixSize && prefixSize <= keyPrefixSize
		start, end := index, min(index-index%bundleRows+bundleRows, keys.Rows())
		s.examinedBudget -= end - start
		for firstPart := 1 + index/bundleRows; index < end; index++ {
			suffix := parts.Slice(parts.Offsets(firstPart + index))
			sequence, sequenceSize := decodeSequence(suffix)
			// Most rows of a scan for new keys end here. The first row of a bundle goes on to test the range and the budgets.
			if sequence <= s.After && sequenceSize > 0 && index != start {
				continue
			}
			var row base.Row
			if isUsual && sequenceSize > 0 && len(suffix) >= 4+sequenceSize {
				lowBits := uint32(uint64(binary.BigEndian.Uint32(suffix)) >> (uint(32-8*keyStart) & 63))
				row = base.Row{Position: keyspace.Position(highBits | lowBits), Sequence: sequence, Key: suffix[keyStart : len(suffix)-sequenceSize]}
			} else {
				s.row = append(s.row[:prefixSize], keys.RowSuffix(index)...)
				row = decodeKeyRow(s.row)
			}
			if (s.rowBudget <= 0 || s.examinedBudget <= 0) && row.Position != s.previous {
				s.Range.Last = min(s.Range.Last, row.Position-1)
			}
			if s.previous = row.Position; row.Position > s.Range.Last {
				return
			}
			if row.Sequence > s.After && (s.IncludesCatalog || !base.IsCatalogRow(row.Key)) {
				isDeletion := table.hasDeletions && !isSet(pebble.InternalKeyKind(trailers.At(index)))
				s.rows.AppendKey(memtable.NewEntry(row.Position, row.Sequence, isDeletion), row.Key)
				s.rowBudget--
			}
		}
	}
}

// decodeKeyParts decodes a colblk.PrefixBytes as the list that it consists of: each bundle's prefix, followed by the
// suffixes of its rows. The suffix of a repeated row is empty. A byte with the bundle size precedes the list.
func decodeKeyParts(content []byte, offset uint32, partCount int) (colblk.RawBytes, uint32) {
	return colblk.DecodeRawBytes(content, offset+1, partCount)
}

func isSet(kind pebble.InternalKeyKind) bool {
	return kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete
}
