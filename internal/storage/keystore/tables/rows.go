package tables

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// Each kind of row has its own prefix, and every iterator is bounded by one:
//
//	partition, headerTag                                        value: Header
//	partition, keyTag, position, key, reversed uvarint sequence no value
//	statePrefix, name                                       value: a state entry
//
// A catalog row (base.IsCatalogRow) stands where a key would, so that one block holds a key and its holders.
// The sequence is in the row because Pebble hides values from block-property collectors.
const (
	headerTag     = 0
	keyTag        = 1
	statePrefix   = base.PartitionCount
	keyPrefixSize = 6

	sequenceProperty = "keysweep.sequence"
)

// appendRowPrefix appends the prefix of the rows of the keys at position.
func appendRowPrefix(row []byte, layout base.Layout, position keyspace.Position) []byte {
	return binary.BigEndian.AppendUint32(append(row, byte(layout.LocatePartition(position)), keyTag), uint32(position))
}

func appendKeyRow(row []byte, layout base.Layout, saved base.Row) []byte {
	row = append(appendRowPrefix(row, layout, saved.Position), saved.Key...)
	keyEnd := len(row)
	row = binary.AppendUvarint(row, uint64(saved.Sequence))
	slices.Reverse(row[keyEnd:])
	return row
}

func isKeyRow(row []byte) bool {
	return len(row) > keyPrefixSize && row[0] < base.PartitionCount && row[1] == keyTag
}

func decodeKeyRow(row []byte) base.Row {
	sequence, size := decodeSequence(row)
	return base.Row{Position: keyspace.Position(binary.BigEndian.Uint32(row[2:])), Sequence: sequence, Key: row[keyPrefixSize : len(row)-size]}
}

// decodeSequence returns the sequence with which the end of a row ends, and its size. The size is 0 if end lacks a part of it.
func decodeSequence(end []byte) (sequence base.Sequence, size int) {
	for size < len(end) {
		last := end[len(end)-1-size]
		sequence |= base.Sequence(last&0x7f) << (7 * size & 63)
		if size++; last < 0x80 {
			return sequence, size
		}
	}
	return 0, 0
}

// sequenceMapper makes Pebble record the range of sequences in each block and table.
type sequenceMapper struct{}

func (sequenceMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if !isKeyRow(key.UserKey) {
		return sstable.BlockInterval{}, nil
	}
	sequence := uint64(decodeKeyRow(key.UserKey).Sequence)
	return sstable.BlockInterval{Lower: sequence, Upper: sequence + 1}, nil
}

func (sequenceMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// openKeyRows returns an iterator over the rows of keyRange, which is within one
// partition. It skips the tables and blocks that have no sequence above after, so any other row that it shows may be deleted.
func openKeyRows(reader pebble.Reader, layout base.Layout, keyRange keyspace.Range, after base.Sequence) (*pebble.Iterator, error) {
	index := layout.LocatePartition(keyRange.First)
	options := pebble.IterOptions{LowerBound: appendRowPrefix(nil, layout, keyRange.First), UpperBound: []byte{byte(index), keyTag + 1}}
	if keyRange.Last < layout.GetRange(index).Last {
		options.UpperBound = appendRowPrefix(nil, layout, keyRange.Last+1)
	}
	if after > 0 {
		options.PointKeyFilters = []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(sequenceProperty, uint64(after)+1, math.MaxUint64, nil)}
	}
	return reader.NewIter(&options)
}

// ScanCatalog calls visit for the catalog rows of keyRange, which is within one partition, that start with prefix, until visit returns false.
func (t *Store) ScanCatalog(keyRange keyspace.Range, prefix []byte, visit func(base.Row) bool) error {
	return t.read(func(db *pebbledb.DB) error {
		upperBound := append(appendRowPrefix(nil, t.layout, keyRange.Last), 1)
		if last := len(prefix) - 1; last >= 0 && prefix[last] < 0xff {
			upperBound = append(append(appendRowPrefix(nil, t.layout, keyRange.Last), prefix[:last]...), prefix[last]+1)
		}
		rows, err := db.NewIter(&pebble.IterOptions{LowerBound: append(appendRowPrefix(nil, t.layout, keyRange.First), prefix...), UpperBound: upperBound})
		if err != nil {
			return err
		}
		for valid := rows.First(); valid; {
			row := decodeKeyRow(rows.Key())
			valid = (!base.IsCatalogRow(row.Key) || !bytes.HasPrefix(row.Key, prefix) || visit(row)) && rows.Next()
		}
		return rows.Close()
	})
}
