package tables

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// Writer writes one partition's table: first its header, and then its keys in keyspace order.
type Writer struct {
	table  *sstable.Writer
	layout base.Layout
	// pending is the unwritten rows, whose bytes are in buffer. They all start with the first keyEnd
	// bytes of buffer. The sequence follows the key in a row, so their byte order is not that of their keys.
	pending []pendingRow
	buffer  []byte
	keyEnd  int
}

type pendingRow struct {
	encoded    []byte
	isDeletion bool
}

// WriteHeader writes the header of a partition.
func (w *Writer) WriteHeader(index base.Partition, header *Header) error {
	value, err := binary.Append(nil, binary.BigEndian, header)
	if err != nil {
		return err
	}
	return w.table.Set([]byte{byte(index), headerTag}, value)
}

// WriteKey writes row, and deletes the row of its key that has the sequence replaced. A sequence of 0 omits either step.
func (w *Writer) WriteKey(row base.Row, replaced base.Sequence) (err error) {
	if len(w.pending) > 0 && !w.extendsPendingKey(row) {
		err = w.writePending()
	}
	if len(w.pending) == 0 {
		w.keyEnd = keyPrefixSize + len(row.Key)
	}
	w.addPending(row, false)
	row.Sequence = replaced
	w.addPending(row, true)
	return err
}

// extendsPendingKey reports whether the first pending key is a prefix of that of row, at the same position.
// Two manifest rows are such a pair in a store that has reused a generation ID.
func (w *Writer) extendsPendingKey(row base.Row) bool {
	return binary.BigEndian.Uint32(w.buffer[2:]) == uint32(row.Position) && bytes.HasPrefix(row.Key, w.buffer[keyPrefixSize:w.keyEnd])
}

func (w *Writer) addPending(row base.Row, isDeletion bool) {
	if start := len(w.buffer); row.Sequence > 0 {
		w.buffer = appendKeyRow(w.buffer, w.layout, row)
		w.pending = append(w.pending, pendingRow{w.buffer[start:], isDeletion})
	}
}

func (w *Writer) writePending() (err error) {
	slices.SortFunc(w.pending, func(a, b pendingRow) int { return bytes.Compare(a.encoded, b.encoded) })
	for _, row := range w.pending {
		if row.isDeletion {
			err = cmp.Or(err, w.table.Delete(row.encoded))
		} else {
			err = cmp.Or(err, w.table.Set(row.encoded, nil))
		}
	}
	w.pending, w.buffer = w.pending[:0], w.buffer[:0]
	return err
}

// Ingest atomically and durably applies the rows that fill writes.
func (t *Store) Ingest(fill func(*Writer) error) error {
	return t.buildTable(fill, func(path string) error {
		return t.read(func(db *pebbledb.DB) error {
			return t.write(func(ctx context.Context) error { return db.Ingest(ctx, []string{path}) })
		})
	})
}

// RowReader returns the rows at a position, catalog rows included.
type RowReader func(keyspace.Position) (memtable.SortedRun, error)

// Replace is Ingest that also drops the earlier tables of a partition, without reading them. It ends all snapshots.
// It calls prepare with the rows of the new table once that is written, and changes nothing if prepare fails.
func (t *Store) Replace(index base.Partition, fill func(*Writer) error, prepare func(RowReader) error) error {
	return t.buildTable(fill, func(path string) error {
		written := &indexedTable{fs: t.scratch.FS, path: path, partition: index, positions: t.layout.GetRange(index)}
		err := prepare(func(position keyspace.Position) (rows memtable.SortedRun, err error) {
			_, err = decodeTables([]*indexedTable{written}, Query{Range: keyspace.Range{First: position, Last: position}, Limit: 1, IncludesCatalog: true}, &rows)
			return rows, err
		})
		if written.close(); err != nil {
			return err
		}
		return t.excisePrefix(byte(index), func(ctx context.Context, span pebble.KeyRange) error {
			_, err := t.db.IngestAndExcise(ctx, []string{path}, nil, nil, span)
			return err
		})
	})
}

// excisePrefix runs excise on the rows of prefix, while nothing else uses the database.
func (t *Store) excisePrefix(prefix byte, excise func(context.Context, pebble.KeyRange) error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.closeSnapshots()
	err := t.write(func(ctx context.Context) error {
		return excise(ctx, pebble.KeyRange{Start: []byte{prefix}, End: []byte{prefix + 1}})
	})
	if err == nil {
		// Pebble would otherwise avoid compactions of these rows for minutes. GetFailure reports an error.
		_ = t.reopenLocked()
		t.damaged[prefix].Store(false)
	}
	return err
}

// buildTable writes a table in the scratch directory, and passes it to ingest, which moves it.
func (t *Store) buildTable(fill func(*Writer) error, ingest func(path string) error) error {
	if err := t.scratch.Create(); err != nil {
		return err
	}
	name := rand.Text() + ".sst"
	file, err := t.scratch.FS.Create(t.scratch.Join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: durable.WritebackBytes})
	options := newPebbleOptions(t.scratch.FS).MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	writer := &Writer{table: table, layout: t.layout}
	if err = errors.Join(fill(writer), writer.writePending(), table.Close()); err == nil {
		err = ingest(t.scratch.Join(name))
	}
	if err != nil {
		_ = t.scratch.RemoveFile(name)
	}
	return err
}
