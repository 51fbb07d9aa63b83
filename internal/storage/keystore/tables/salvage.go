package tables

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// Gap is positions whose rows in one table file are unreadable.
type Gap struct {
	File  string
	Range keyspace.Range
}

// Salvage reads what is left of one partition from its table files, without the database.
//
// It needs no order among the files: a row includes its sequence, so it is
// written once, and is live unless some file deletes it.
type Salvage struct {
	// Gaps is set by Scan.
	Gaps []Gap
	// OnDeletion, unless nil, is called by Scan with each row that a file deletes. It must not retain row.Key.
	OnDeletion func(row base.Row)

	store       *Store
	index       base.Partition
	files       []File
	isSkippable func(error) bool
}

// NewSalvage returns the salvage of a partition from those of files that belong to it.
// Unless skipsIOErrors is set, it fails on a read error that a retry might cure.
func (t *Store) NewSalvage(index base.Partition, files []File, skipsIOErrors bool) *Salvage {
	files = slices.DeleteFunc(slices.Clone(files), func(file File) bool { return file.prefix != byte(index) })
	salvage := &Salvage{store: t, index: index, files: files, isSkippable: IsLost}
	if skipsIOErrors {
		salvage.isSkippable = durable.IsDataLoss
	}
	return salvage
}

// ReadHeader returns the newest readable header.
func (s *Salvage) ReadHeader() (newest Header, err error) {
	for _, file := range s.files {
		rows := s.store.openCursor(file, s.isSkippable)
		if rows.reader != nil && rows.step(nil) && !isKeyRow(rows.row) {
			var header Header
			if _, err := binary.Decode(rows.value, binary.BigEndian, &header); err == nil && header.FlushedCommit > newest.FlushedCommit {
				newest = header
			}
		}
		err = cmp.Or(err, rows.close())
	}
	return newest, err
}

// Scan calls visit for each key with a readable live row, in keyspace order. It may be repeated.
func (s *Salvage) Scan(visit func(base.Row) error) (err error) {
	var cursors []*cursor
	for _, file := range s.files {
		rows := s.store.openCursor(file, s.isSkippable)
		for more := true; more; {
			more = rows.advance() && !isKeyRow(rows.row)
		}
		cursors = append(cursors, rows)
	}
	err = s.mergeLiveRows(slices.Clone(cursors), visit)
	s.Gaps = nil
	bounds := s.store.layout.GetRange(s.index)
	for _, rows := range cursors {
		err = cmp.Or(err, rows.close())
		for _, gap := range rows.gaps {
			s.Gaps = append(s.Gaps, Gap{rows.name, keyspace.Range{First: max(gap.First, bounds.First), Last: min(gap.Last, bounds.Last)}})
		}
	}
	return err
}

// mergeLiveRows visits each key's newest live row. A key has several only if a deletion is unreadable.
func (s *Salvage) mergeLiveRows(cursors []*cursor, visit func(base.Row) error) error {
	var lowest []byte
	var newest base.Row
	visitNewest := func() error {
		if newest.Sequence == 0 {
			return nil
		}
		return visit(newest)
	}
	for {
		if cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.row == nil }); len(cursors) == 0 {
			return visitNewest()
		}
		lowest = append(lowest[:0], slices.MinFunc(cursors, func(a, b *cursor) int { return bytes.Compare(a.row, b.row) }).row...)
		isDeleted := false
		for _, rows := range cursors {
			for ; bytes.Equal(rows.row, lowest); rows.advance() {
				isDeleted = isDeleted || rows.isDeletion
			}
		}
		switch row := decodeKeyRow(lowest); {
		case isDeleted:
			if s.OnDeletion != nil {
				s.OnDeletion(row)
			}
		case bytes.Equal(row.Key, newest.Key):
			newest.Sequence = max(newest.Sequence, row.Sequence)
		default:
			if err := visitNewest(); err != nil {
				return err
			}
			newest = base.Row{Position: row.Position, Sequence: row.Sequence, Key: append(newest.Key[:0], row.Key...)}
		}
	}
}
