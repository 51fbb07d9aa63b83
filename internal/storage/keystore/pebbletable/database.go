// Package pebbletable reads the tables of formats 1 and 2, which a Pebble database wrote. A store reads them in place until it has merged them.
//
// Each kind of row has its own prefix:
//
//	partition, headerTag                                        value: the header
//	partition, keyTag, position, key, reversed uvarint sequence no value
//	StatePrefix, name                                           value: a state entry
package pebbletable

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

const (
	headerTag     = 0
	keyTag        = 1
	keyPrefixSize = 6
	// StatePrefix is the first byte of the state entries.
	StatePrefix = base.PartitionCount
)

// File describes a table.
type File struct {
	Name string
	// Prefix is the partition of its rows, or StatePrefix.
	Prefix byte
	Size   int64
	// Positions includes those of all its rows.
	Positions keyspace.Range
	HasHeader bool
}

// ListFiles returns the tables of the database in directory, oldest first. It changes no file.
func ListFiles(directory durable.Directory, logger *slog.Logger) (files []File, err error) {
	db, err := pebbledb.Open(directory, &pebble.Options{ReadOnly: true, DisableTableStats: true, CacheSize: 1 << 20}, logger, func() {})
	if err != nil {
		return nil, err
	}
	levels, err := db.SSTables()
	slices.Reverse(levels)
	for _, table := range slices.Concat(levels...) {
		first, last := table.Smallest.UserKey, table.Largest.UserKey
		file := File{Name: table.BackingSSTNum.String() + ".sst", Prefix: first[0], Size: int64(table.Size), HasHeader: isHeaderRow(first)}
		if file.Positions.Last = math.MaxUint32; isKeyRow(first) {
			file.Positions.First = decodeKeyRow(first).Position
		}
		if isKeyRow(last) {
			file.Positions.Last = decodeKeyRow(last).Position
		}
		files = append(files, file)
	}
	return files, errors.Join(err, db.Close())
}

// IsDamage reports whether err is about a table whose content is wrong.
func IsDamage(err error) bool { return pebble.IsCorruptionError(err) }

func isHeaderRow(row []byte) bool {
	return len(row) == 2 && row[0] < base.PartitionCount && row[1] == headerTag
}

func isKeyRow(row []byte) bool {
	return len(row) > keyPrefixSize && row[0] < base.PartitionCount && row[1] == keyTag
}

func decodeKeyRow(row []byte) base.Row {
	decoded := base.Row{Position: keyspace.Position(binary.BigEndian.Uint32(row[2:]))}
	end := len(row)
	for shift, hasMore := 0, true; hasMore; shift += 7 {
		end--
		decoded.Sequence, hasMore = decoded.Sequence|base.Sequence(row[end]&0x7f)<<shift, row[end] >= 0x80
	}
	decoded.Key = row[keyPrefixSize:end]
	return decoded
}
