package tables

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// Gap is positions whose rows in one table file are unreadable.
type Gap struct {
	File  string
	Range keyspace.Range
}

// Salvage reads what is left of one partition from its table files. It needs no order among them, and no manifest.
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
		var header Header
		if err := s.store.readUnlisted(file, func(opened *table) error { return opened.readHeader(&header) }); err != nil && !s.isSkippable(err) {
			return newest, err
		} else if header.FlushedCommit > newest.FlushedCommit {
			newest = header
		}
	}
	return newest, nil
}

// Scan calls visit for each key with a readable live row, in keyspace order. It may be repeated.
// A key has several live rows only if a deletion is unreadable. It then visits the newest.
func (s *Salvage) Scan(visit func(base.Row) error) (err error) {
	s.Gaps = nil
	var cursors []*cursor
	for _, file := range s.files {
		opened, err := s.store.openUnlisted(file)
		walker := &blockWalker{salvage: s, table: opened, position: s.store.config.Layout.GetRange(s.index).First}
		if err != nil && !s.isSkippable(err) {
			return err
		} else if err != nil {
			walker.addGap(math.MaxUint32)
			continue
		}
		defer opened.file.Close()
		appendBatch := walker.appendBlock
		if opened.isPebble {
			opened.file, appendBatch = &failureCache{File: opened.file, failures: map[int64]error{}}, walker.appendPebbleRows
		}
		cursors = append(cursors, &cursor{appendBatch: appendBatch})
	}
	readErr := visitVersions(cursors, func(versions memtable.SortedRun) bool {
		for index, e := range versions.Entries {
			if e.IsDeletion() && s.OnDeletion != nil {
				s.OnDeletion(versions.GetRow(index))
			}
		}
		if versions.ResolveVersions(false); versions.Len() > 0 {
			err = visit(versions.GetRow(0))
		}
		return err == nil
	})
	return cmp.Or(readErr, err)
}

// blockWalker reads the rows of one table in order without its index, and skips the unreadable blocks.
type blockWalker struct {
	salvage *Salvage
	table   *table
	offset  int64
	buffer  []byte
	// position is that of the last row. With isInGap, later rows may have been skipped.
	position keyspace.Position
	isInGap  bool
}

// addGap records the loss of rows from position to last.
func (w *blockWalker) addGap(last keyspace.Position) {
	s := w.salvage
	s.Gaps, w.isInGap = append(s.Gaps, Gap{w.table.Name, keyspace.Range{First: w.position, Last: min(last, s.store.config.Layout.GetRange(s.index).Last)}}), false
}

// recordRows ends a gap at the first of rows, and advances position.
func (w *blockWalker) recordRows(rows *memtable.SortedRun) {
	if rows.Len() > 0 {
		if w.isInGap {
			w.addGap(rows.Position(0))
		}
		w.position = rows.Position(rows.Len() - 1)
	}
}

// pageSize is the unit in which a bad sector fails reads.
const pageSize = 4 << 10

// appendBlock is cursor.appendBatch.
func (w *blockWalker) appendBlock(rows *memtable.SortedRun) (hasMore bool, err error) {
	kind, size, err := w.table.readFrame(w.offset)
	var content []byte
	if err == nil && kind == rowBlock {
		content, err = w.table.readBlock(w.offset, size, &w.buffer)
	}
	switch {
	case err != nil && !w.salvage.isSkippable(err):
		return false, w.table.wrapError(err, w.table.positions)
	case kind == indexBlock || errors.Is(err, io.EOF) || err != nil && w.isBeyondFile():
		if w.isInGap || err != nil {
			w.addGap(math.MaxUint32)
		}
		return false, nil
	case err != nil && size == 0 && IsUnreadable(err):
		w.isInGap, size = true, pageSize-w.offset%pageSize
	case err != nil:
		w.isInGap, size = true, max(size, blockAlignment)
	case kind == rowBlock:
		decoded := decodeRows(content)
		decoded.appendRows(rowFilter{keyRange: keyspace.FullRange(), includesCatalog: true}, rows)
		w.recordRows(rows)
	}
	w.offset += size
	return true, nil
}

func (w *blockWalker) isBeyondFile() bool {
	info, err := w.table.file.Stat()
	return err != nil || w.offset >= info.Size()
}

// RowReader returns the rows at a position, catalog rows included.
type RowReader func(keyspace.Position) (memtable.SortedRun, error)

// Replace is Ingest that also drops the earlier tables of a partition, without reading them. It ends all snapshots.
// It calls prepare with the rows of the new table once that is written, and changes nothing if prepare fails.
func (t *Store) Replace(index base.Partition, header *Header, fill func(*Writer) error, prepare func(RowReader) error) error {
	written, err := t.buildTable("salvage", byte(index), header, t.GetDiskBytes()/base.PartitionCount, fill)
	if err != nil {
		return err
	}
	if err = written.openFile(); err == nil {
		err = errors.Join(prepare(func(position keyspace.Position) (rows memtable.SortedRun, err error) {
			_, err = readVersions([]*table{written}, Query{Range: keyspace.Range{First: position, Last: position}, Limit: 1, IncludesCatalog: true}, &rows)
			return rows, err
		}), written.file.Close())
	}
	if err != nil {
		_ = t.directory.FS.Remove(written.path) // The next Open removes a file that remains.
		return err
	}
	t.closeSnapshots()
	if err := t.installTable(written, func([]*table) []*table { return []*table{written} }); err != nil {
		return err
	}
	// A snapshot from during the installation lacks the rows that were lost.
	t.closeSnapshots()
	t.damaged[index].Store(false)
	return nil
}
