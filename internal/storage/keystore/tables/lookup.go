package tables

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	// maxPositionBlocks is how many blocks of one table ReadPositions decodes for one position.
	maxPositionBlocks = 3
	// minPrefetchedPositions tells a sorted batch, whose few partitions would otherwise have one disk read in flight each.
	minPrefetchedPositions = 1024
	// maxPrefetchGapBytes is the most that a prefetch includes without need, between two blocks.
	maxPrefetchGapBytes = 16 << 10
)

// LookUp sets the Sequence of each of keys to that of its row, or 0. It has up to one disk read in flight for each key.
//
// It reads one block of each table from the oldest on, until it finds the key's row, and then only the blocks that have deletions.
func (t *Store) LookUp(keys []base.Row) (err error) {
	searches := make([]search, len(keys))
	for index := range keys {
		current, err := t.acquireVersion(byte(t.config.Layout.LocatePartition(keys[index].Position)), nil)
		if err != nil {
			return err
		}
		defer current.release()
		searches[index], keys[index].Sequence = search{row: &keys[index], tables: current.tables, allTables: current.tables}, 0
	}
	reader := newBlockReader()
	defer reader.close()
	// Each round starts the next read of every search before it waits for any.
	for len(searches) > 0 {
		active := searches[:0]
		for _, s := range searches {
			if err := s.findNextBlock(); err != nil {
				return err
			} else if s.block.table == nil {
				continue
			}
			if len(active) > 0 && s.block != active[len(active)-1].block {
				_ = s.block.table.file.Prefetch(s.block.table.index.Load().getExtent(s.block.number)) // The read meets the same error.
			}
			active = append(active, s)
		}
		searches = active
		for index := range searches {
			if err := reader.loadBlock(searches[index].block); err != nil {
				return err
			}
			searches[index].examineBlock(&reader.rows)
		}
	}
	return nil
}

// search is the lookup of one key. The Sequence of row is that of a row whose deletion has not been seen, or 0.
type search struct {
	row *base.Row
	// tables is those of allTables after that of block.
	tables, allTables []*table
	block             blockAddress
}

// findNextBlock sets block, or clears it if the search is complete.
func (s *search) findNextBlock() error {
	position := keyspace.Range{First: s.row.Position, Last: s.row.Position}
	for s.block = (blockAddress{}); len(s.tables) > 0 && s.block.table == nil; s.tables = s.tables[1:] {
		next := s.tables[0]
		if !next.overlapsRange(position) || s.row.Sequence > 0 && !next.mayHaveDeletions() {
			continue
		} else if next.isPebble {
			return s.seekRow()
		}
		index, err := next.loadIndex()
		if err != nil {
			return err
		}
		if start, end := index.findBlocks(position); end-start > 1 {
			return s.seekRow()
		} else if s.row.Sequence == 0 || index.flags[start]&deletionFlag != 0 {
			s.block = blockAddress{next, start}
		}
	}
	return nil
}

// examineBlock applies the key's deletion and row in block.
func (s *search) examineBlock(block *blockRows) {
	var saved base.Sequence
	index := block.searchPosition(uint64(s.row.Position))
	for offset := block.locateKey(index); index < block.count && block.positions.get(index) == uint64(s.row.Position); index++ {
		shape, sequence := block.shapes.get(index), base.Sequence(block.sequences.get(index))
		key := block.keys[offset:][:shape&memtable.LengthMask]
		switch offset += len(key); {
		case !bytes.Equal(key, s.row.Key):
		case shape&memtable.DeletedFlag == 0:
			saved = sequence
		case sequence == s.row.Sequence:
			s.row.Sequence = 0
		}
	}
	s.row.Sequence = max(s.row.Sequence, saved)
}

// seekRow completes the search with cursors.
func (s *search) seekRow() error {
	s.row.Sequence = 0
	return visitLiveRows(s.allTables, *s.row, base.Row{Position: s.row.Position, Key: append(slices.Clone(s.row.Key), 0)}, func(found base.Row) bool {
		s.row.Sequence = found.Sequence
		return false
	})
}

// blockAddress identifies a block of rows.
type blockAddress struct {
	table  *table
	number int
}

// blockReader holds one block, so that neighbouring positions share its read.
type blockReader struct {
	loaded blockAddress
	rows   blockRows
	buffer *[]byte
}

func newBlockReader() blockReader { return blockReader{buffer: blockBuffers.Get().(*[]byte)} }

func (r *blockReader) close() { blockBuffers.Put(r.buffer) }

// loadBlock sets rows. The reader must not be used after an error.
func (r *blockReader) loadBlock(address blockAddress) (err error) {
	if address != r.loaded {
		r.loaded = address
		r.rows, err = address.table.readRowBlock(address.number, r.buffer)
	}
	return err
}

// ReadPositions replaces the content of rows by the live keys and catalog rows at positions, which are sorted, distinct and within one partition.
// It returns the positions whose catalog rows it has omitted because there are hundreds.
func (t *Store) ReadPositions(positions []keyspace.Position, rows *memtable.SortedRun) (truncated []keyspace.Position, err error) {
	current, err := t.acquireVersion(byte(t.config.Layout.LocatePartition(positions[0])), nil)
	if err != nil {
		return nil, err
	}
	defer current.release()
	reader := newBlockReader()
	defer reader.close()
	rows.Reset()
	for _, next := range current.tables {
		if len(positions) >= minPrefetchedPositions {
			next.prefetchPositions(positions)
		}
		for _, position := range positions {
			if isComplete, err := reader.appendPosition(next, position, rows); err != nil {
				return nil, err
			} else if !isComplete {
				truncated = append(truncated, position)
			}
		}
	}
	slices.Sort(truncated)
	if truncated = slices.Compact(truncated); len(truncated) > 0 {
		rows.Entries = slices.DeleteFunc(rows.Entries, func(e memtable.Entry) bool { return slices.Contains(truncated, e.Position) })
	}
	appendKey := func(row base.Row) bool { rows.AppendRow(row, false); return true }
	for _, position := range truncated {
		err = cmp.Or(err,
			visitLiveRows(current.tables, base.Row{Position: position}, base.Row{Position: position, Key: []byte{0, base.CatalogMarker}}, appendKey),
			visitLiveRows(current.tables, base.Row{Position: position, Key: []byte{1}}, base.Row{Position: position}, appendKey))
	}
	rows.SortEntries()
	rows.ResolveVersions(false)
	return truncated, err
}

// prefetchPositions starts the disk reads of the blocks at the sorted positions. The reads themselves meet the same errors.
func (t *table) prefetchPositions(positions []keyspace.Position) {
	if t.isPebble {
		return
	}
	index, err := t.loadIndex()
	if err != nil {
		return
	}
	var start, end int64
	for _, position := range positions {
		blockNumber, _ := slices.BinarySearch(index.lastPositions, position)
		if blockNumber == len(index.lastPositions) {
			break
		}
		offset, size := index.getExtent(blockNumber)
		if offset > end+maxPrefetchGapBytes || offset+size > start+readaheadBytes {
			if end > 0 {
				_ = t.file.Prefetch(start, end-start)
			}
			start = offset
		}
		end = offset + size
	}
	if end > 0 {
		_ = t.file.Prefetch(start, end-start)
	}
}

// appendPosition appends the rows and deletions of source at position, unless they fill more than maxPositionBlocks.
func (r *blockReader) appendPosition(source *table, position keyspace.Position, rows *memtable.SortedRun) (isComplete bool, err error) {
	filter := rowFilter{keyRange: keyspace.Range{First: position, Last: position}, includesCatalog: true}
	if !source.overlapsRange(filter.keyRange) {
		return true, nil
	} else if source.isPebble {
		_, err := source.appendPebbleRows(filter, math.MaxInt, rows)
		return true, err
	}
	index, err := source.loadIndex()
	if err != nil {
		return false, err
	}
	start, end := index.findBlocks(filter.keyRange)
	for blockNumber := start; blockNumber < end && end-start <= maxPositionBlocks; blockNumber++ {
		if err := r.loadBlock(blockAddress{source, blockNumber}); err != nil {
			return false, err
		}
		r.rows.appendRows(filter, rows)
	}
	return end-start <= maxPositionBlocks, nil
}
