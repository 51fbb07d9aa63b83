package pebbletable

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// Reader reads one table. It is safe for concurrent use, and needs no closing.
type Reader struct{ table *sstable.Reader }

// borrowedFile is a file that a sstable.Reader must leave open.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

// NewReader reads the footer of file, which the caller closes after the last use of the result.
func NewReader(file vfs.File) (*Reader, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, err
	}
	table, err := sstable.NewReader(context.Background(), readable, pebble.DefaultOptions().MakeReaderOptions())
	return &Reader{table}, err
}

// visitRows calls visit for the newest version of each row from start on, until visit returns false. The value of a deletion is nil.
func (r *Reader) visitRows(start []byte, visit func(row, value []byte) bool) error {
	rows, err := r.table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	var previous []byte
	for found := rows.SeekGE(start, 0); found != nil; found = rows.Next() {
		// A snapshot has preserved older versions of a row, which follow the newest.
		if bytes.Equal(found.K.UserKey, previous) {
			continue
		}
		var value []byte
		if previous = append(previous[:0], found.K.UserKey...); found.Kind() == pebble.InternalKeyKindSet || found.Kind() == pebble.InternalKeyKindSetWithDelete {
			value, _, err = found.Value(nil)
			value = append([]byte{}, value...)
		}
		if err != nil || !visit(previous, value) {
			break
		}
	}
	return cmp.Or(err, rows.Error(), rows.Close())
}

// ReadHeader returns the header of a partition, or nil if the table has none.
func (r *Reader) ReadHeader() (header []byte, err error) {
	err = r.visitRows(nil, func(row, value []byte) bool {
		if isHeaderRow(row) {
			header = value
		}
		return false
	})
	return header, err
}

// FindPrefix returns File.Prefix, if the first or the last block is readable.
func (r *Reader) FindPrefix() (prefix byte, err error) {
	if err = r.visitRows(nil, func(row, _ []byte) bool { prefix = row[0]; return false }); err == nil {
		return prefix, nil
	}
	rows, iteratorErr := r.table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if iteratorErr != nil {
		return 0, iteratorErr
	}
	if last := rows.Last(); last != nil {
		prefix, err = last.K.UserKey[0], nil
	}
	return prefix, cmp.Or(rows.Close(), err)
}

// AppendRows appends about limit rows and deletions of keyRange to rows, ordered by position, and returns the last position that they cover.
// After an error rows has those before the failed read.
func (r *Reader) AppendRows(index base.Partition, keyRange keyspace.Range, limit int, rows *memtable.SortedRun) (keyspace.Position, error) {
	previous := keyRange.First
	err := r.visitRows(binary.BigEndian.AppendUint32([]byte{byte(index), keyTag}, uint32(keyRange.First)), func(encoded, value []byte) bool {
		row := decodeKeyRow(encoded)
		if limit <= 0 && row.Position != previous {
			keyRange.Last = min(keyRange.Last, row.Position-1)
		}
		if previous, limit = row.Position, limit-1; row.Position <= keyRange.Last {
			rows.AppendRow(row, value == nil)
		}
		return row.Position <= keyRange.Last
	})
	return keyRange.Last, err
}

// ApplyState applies the state entries of the table to entries.
func (r *Reader) ApplyState(entries map[string][]byte) error {
	return r.visitRows([]byte{StatePrefix}, func(row, value []byte) bool {
		if entries[string(row[1:])] = value; value == nil {
			delete(entries, string(row[1:]))
		}
		return true
	})
}

// VerifyBlocks checks the checksums of all blocks.
func (r *Reader) VerifyBlocks() error { return r.table.ValidateBlockChecksums() }
