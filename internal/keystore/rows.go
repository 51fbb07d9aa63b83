package keystore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// A row is a Pebble key. There are three kinds:
//
//	shard, headerTag                                        value: shardHeader
//	shard, keyTag, position, key, reversed uvarint sequence no value
//	statePrefix, name                                       value: that of WriteState
//
// The sequence is in the row because Pebble hides values from block-property collectors.
const (
	headerTag     = 0
	keyTag        = 1
	statePrefix   = shardCount
	keyPrefixSize = 6

	sequenceProperty = "keysweep.sequence"
)

// appendRowPrefix appends the prefix of the rows of the keys at position.
func appendRowPrefix(row []byte, position keyspace.Position) []byte {
	return binary.BigEndian.AppendUint32(append(row, byte(locateShard(position)), keyTag), uint32(position))
}

func appendKeyRow(row []byte, e entry, key []byte) []byte {
	row = append(appendRowPrefix(row, e.position), key...)
	keyEnd := len(row)
	row = binary.AppendUvarint(row, uint64(e.sequence()))
	slices.Reverse(row[keyEnd:])
	return row
}

func decodeKeyRow(row []byte) (e entry, key []byte) {
	var sequence Sequence
	keyEnd := len(row)
	for shift, more := 0, true; more; shift += 7 {
		keyEnd--
		sequence |= Sequence(row[keyEnd]&0x7f) << shift
		more = row[keyEnd] >= 0x80
	}
	return newEntry(keyspace.Position(binary.BigEndian.Uint32(row[2:])), sequence, false), row[keyPrefixSize:keyEnd]
}

// sequenceMapper makes Pebble record the range of sequences in each block and table.
type sequenceMapper struct{}

func (sequenceMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if len(key.UserKey) <= keyPrefixSize || key.UserKey[0] == statePrefix {
		return sstable.BlockInterval{}, nil
	}
	e, _ := decodeKeyRow(key.UserKey)
	return sstable.BlockInterval{Lower: uint64(e.sequence()), Upper: uint64(e.sequence()) + 1}, nil
}

func (sequenceMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// openKeyRows returns an iterator over the rows of keyRange, which is within one
// shard. It skips the tables and blocks that have no sequence above after.
func openKeyRows(reader pebble.Reader, keyRange keyspace.Range, after Sequence) (*pebble.Iterator, error) {
	index := locateShard(keyRange.First)
	options := pebble.IterOptions{LowerBound: appendRowPrefix(nil, keyRange.First), UpperBound: []byte{byte(index) + 1}}
	if keyRange.Last < index.keyRange().Last {
		options.UpperBound = appendRowPrefix(nil, keyRange.Last+1)
	}
	if after > 0 {
		options.PointKeyFilters = []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(sequenceProperty, uint64(after)+1, math.MaxUint64, nil)}
	}
	return reader.NewIter(&options)
}

// scanKeyRows calls visit for each row of openKeyRows, until visit returns false.
// That includes the older rows of each block that has a sequence above after.
func scanKeyRows(reader pebble.Reader, keyRange keyspace.Range, after Sequence, visit func(e entry, key []byte) bool) error {
	rows, err := openKeyRows(reader, keyRange, after)
	if err != nil {
		return err
	}
	for valid := rows.First(); valid; valid = rows.Next() {
		if !visit(decodeKeyRow(rows.Key())) {
			break
		}
	}
	return rows.Close()
}

// seekSequence returns the sequence of key in rows, or 0.
func seekSequence(rows *pebble.Iterator, position keyspace.Position, key []byte) (Sequence, error) {
	// A reversed uvarint starts below 0x80. Without the limit a seek would step over every deleted row that follows.
	limit := append(append(appendRowPrefix(make([]byte, 0, keyPrefixSize+len(key)+1), position), key...), 0x80)
	if rows.SeekGEWithLimit(limit[:len(limit)-1], limit) == pebble.IterValid {
		if e, found := decodeKeyRow(rows.Key()); string(found) == string(key) {
			return e.sequence(), nil
		}
	}
	return 0, rows.Error()
}

// shardHeader describes what a shard's tables hold. Each flush writes it atomically with its rows.
type shardHeader struct {
	FlushedCommit Sequence
	// LogStart is the oldest commit that recovery needed, in any shard, after this flush.
	LogStart Sequence
	// DeletedRows counts the rows deleted since the shard's last full compaction.
	DeletedRows int64
	Filter      filterInfo
	Buckets     [bucketsPerShard]bucketTotals
}

func (h *shardHeader) countKeys() (count int64) {
	for _, totals := range h.Buckets {
		count += totals.Count
	}
	return count
}

// readShardHeader returns the zero header for a shard that was never flushed.
func readShardHeader(reader pebble.Reader, index shardIndex) (*shardHeader, error) {
	header := new(shardHeader)
	value, closer, err := reader.Get([]byte{byte(index), headerTag})
	if errors.Is(err, pebble.ErrNotFound) {
		return header, nil
	}
	if err == nil {
		defer closer.Close()
		_, err = binary.Decode(value, binary.BigEndian, header)
	}
	if err != nil {
		return nil, fmt.Errorf("read header of shard %d: %w", index, err)
	}
	return header, nil
}

func writeShardHeader(table *sstable.Writer, index shardIndex, header *shardHeader) error {
	value, err := binary.Append(nil, binary.BigEndian, header)
	if err != nil {
		return err
	}
	return table.Set([]byte{byte(index), headerTag}, value)
}
