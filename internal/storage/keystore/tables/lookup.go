package tables

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// LookUp sets the Sequence of each of keys to that of its row, or 0. It has up to one disk read in flight for each key.
//
// A Pebble seek reads an index block and a data block in every level. LookUp instead reads one data block of each table from the last
// level up, until it finds the key's row, and then only blocks that may delete that row. Pebble remains the fallback for
// every error, so that it classifies and reports damage. See journal/design/keystore-lookups.md.
func (t *Store) LookUp(keys []base.Row) error {
	return t.read(func(db *pebbledb.DB) error {
		searches, active := make([]search, len(keys)), make([]*search, len(keys))
		for index, key := range keys {
			// A reversed uvarint starts below 0x80.
			limit := append(append(appendRowPrefix(make([]byte, 0, keyPrefixSize+len(key.Key)+1), t.layout, key.Position), key.Key...), 0x80)
			partition := t.layout.LocatePartition(key.Position)
			tables, err := t.partitions[partition].listTables(db, t.directory, partition)
			searches[index], active[index] = search{position: key.Position, key: key.Key, limit: limit, tables: tables, err: err}, &searches[index]
		}
		runSearches(active)
		for index, s := range searches {
			if s.err != nil {
				if !errors.Is(s.err, errNotIndexed) {
					t.partitions[t.layout.LocatePartition(s.position)].isCurrent.Store(false)
				}
				if err := s.seekRow(db, t.layout); err != nil {
					return err
				}
			}
			keys[index].Sequence = s.sequence
		}
		return nil
	})
}

// runSearches completes active, which it modifies. In each round it starts the next read of every search before it waits for any.
func runSearches(active []*search) {
	reader := blockReaders.Get().(*blockReader)
	defer func() {
		reader.loaded = blockAddress{}
		blockReaders.Put(reader)
	}()
	for len(active) > 0 {
		active = slices.DeleteFunc(active, func(s *search) bool { return !s.findNextBlock() })
		for index := 1; index < len(active); index++ {
			if next := active[index].block; next != active[index-1].block {
				next.table.prefetchBlock(next.handle)
			}
		}
		for _, s := range active {
			if s.err = reader.loadBlock(s.block); s.err == nil {
				s.examineBlock(&reader.rows)
			}
		}
	}
}

// search is the lookup of one key.
type search struct {
	position keyspace.Position
	key      []byte
	// limit follows all rows of key. Without its last byte it precedes them.
	limit  []byte
	tables []*indexedTable
	// tableIndex is the index in tables of block, which the search examines next.
	tableIndex int
	block      blockAddress
	// sequence is that of a row in tables[foundIndex] whose deletion has not been seen, or 0.
	sequence   base.Sequence
	foundIndex int
	err        error
}

func (s *search) getStart() []byte { return s.limit[:len(s.limit)-1] }

// findNextBlock sets block, and reports whether the search needs one.
func (s *search) findNextBlock() bool {
	for ; s.tableIndex < len(s.tables) && s.err == nil; s.tableIndex++ {
		table := s.tables[s.tableIndex]
		if bytes.Compare(table.lastRow, s.getStart()) < 0 || bytes.Compare(table.firstRow, s.limit) > 0 {
			continue
		}
		s.block.table = table
		if s.block.handle, s.err = table.findBlock(s.position, s.sequence); s.block.handle.Length > 0 {
			return true
		}
	}
	return false
}

// examineBlock looks in rows, those of block, for a row of the key or else for the deletion of the row that was found.
func (s *search) examineBlock(rows *colblk.DataBlockIter) {
	found, previous := s.sequence, base.Sequence(0)
	for entry := rows.SeekGE(s.getStart(), 0); entry != nil && bytes.Compare(entry.K.UserKey, s.limit) < 0; entry = rows.Next() {
		row := decodeKeyRow(entry.K.UserKey)
		// A snapshot preserves older versions of a row, which follow the newest.
		if !bytes.Equal(row.Key, s.key) || row.Sequence == previous {
			continue
		}
		previous = row.Sequence
		switch isSaved := entry.Kind() == pebble.InternalKeyKindSet || entry.Kind() == pebble.InternalKeyKindSetWithDelete; {
		case isSaved && found == 0 && s.sequence > 0:
			// The deletion of one of the two rows is in a later table.
			s.err = errNotIndexed
		case isSaved && found == 0:
			s.sequence, s.foundIndex = row.Sequence, s.tableIndex
		case !isSaved && row.Sequence == found:
			// The tables since foundIndex were searched only for this deletion.
			s.sequence, s.tableIndex = 0, s.foundIndex
		}
	}
	s.tableIndex++
}

// seekRow sets sequence with a Pebble iterator.
func (s *search) seekRow(db *pebbledb.DB, layout base.Layout) error {
	rows, err := openKeyRows(db, layout, keyspace.Range{First: s.position, Last: s.position}, 0)
	if err != nil {
		return err
	}
	// Without the limit a seek would step over every deleted row that follows.
	if s.sequence = 0; rows.SeekGEWithLimit(s.getStart(), s.limit) == pebble.IterValid {
		if row := decodeKeyRow(rows.Key()); bytes.Equal(row.Key, s.key) {
			s.sequence = row.Sequence
		}
	}
	return cmp.Or(rows.Error(), rows.Close())
}

// blockAddress identifies a data block.
type blockAddress struct {
	table  *indexedTable
	handle block.Handle
}

// blockReader holds one data block.
type blockReader struct {
	loaded  blockAddress
	content []byte
	decoder colblk.DataBlockDecoder
	rows    colblk.DataBlockIter
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

func (r *blockReader) loadBlock(address blockAddress) (err error) {
	if address == r.loaded {
		return nil
	}
	r.loaded = blockAddress{}
	if r.content, err = address.table.readBlock(address.handle, r.content); err != nil {
		return err
	}
	r.decoder.Init(address.table.schema, r.content)
	r.rows.InitOnce(address.table.schema, pebble.DefaultComparer, nil)
	if err = r.rows.Init(&r.decoder, block.NoTransforms); err == nil {
		r.loaded = address
	}
	return err
}
