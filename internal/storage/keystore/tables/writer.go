package tables

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	// A scan reads a block of each table for a few rows, so small tables have small blocks. Those of large tables keep the index small.
	smallBlockBytes = 4 << 10
	largeBlockBytes = 8 << 10
	largeTableBytes = 32 << 20
	// rowOverheadBytes is about the size of a row's columns.
	rowOverheadBytes = 6
	// writeBytes is how much is written at once.
	writeBytes = 256 << 10
)

// Writer writes the rows of one table in keyspace order.
type Writer struct {
	writerMemory
	table      *table
	file       vfs.File
	blockBytes int
	// offset is that of output in the file.
	offset int64
	// hasDeletion describes the pending rows.
	hasDeletion       bool
	index             blockIndex
	greatestSequences []base.Sequence
	// err is the first error.
	err error
}

// writerMemory is the part of a Writer that the next one reuses.
type writerMemory struct {
	output []byte
	// The columns and the keys of the pending rows, which form the next block.
	positions, sequences, shapes []uint64
	keys                         []byte
}

var writerMemories = sync.Pool{New: func() any { return new(writerMemory) }}

// WriteKey writes row, and deletes the row of its key that has the sequence replaced. A sequence of 0 omits either step.
func (w *Writer) WriteKey(row base.Row, replaced base.Sequence) error {
	if replaced > 0 {
		w.addRow(row.Position, replaced, memtable.ComputeShape(row.Key)|memtable.DeletedFlag, row.Key)
	}
	if row.Sequence > 0 {
		w.addRow(row.Position, row.Sequence, memtable.ComputeShape(row.Key), row.Key)
	}
	return w.err
}

// writeRows writes rows and deletions.
func (w *Writer) writeRows(rows memtable.SortedRun) error {
	for _, e := range rows.Entries {
		w.addRow(e.Position, e.Sequence(), e.GetShape(), e.GetKey(rows.Data))
	}
	return w.err
}

func (w *Writer) addRow(position keyspace.Position, sequence base.Sequence, shape uint64, key []byte) {
	// The rows of a position share a block unless that would double its size.
	if size := len(w.keys) + rowOverheadBytes*len(w.positions); size >= w.blockBytes {
		if isContinued := w.positions[len(w.positions)-1] == uint64(position); !isContinued || size >= 2*w.blockBytes {
			w.finishRowBlock(isContinued)
		}
	}
	// A tuple assignment would store each slice's pointer again, through the GC's write barrier.
	w.positions = append(w.positions, uint64(position))
	w.sequences = append(w.sequences, uint64(sequence))
	w.shapes = append(w.shapes, shape)
	if w.keys = append(w.keys, key...); shape&memtable.DeletedFlag != 0 {
		w.hasDeletion = true
		w.table.deletedBytes += int64(len(key))
	}
}

func (w *Writer) finishRowBlock(isContinued bool) {
	var flags uint8
	if isContinued {
		flags |= continuedFlag
	}
	if w.hasDeletion {
		flags |= deletionFlag
	}
	var greatest uint64
	for _, sequence := range w.sequences {
		greatest = max(greatest, sequence)
	}
	t, last := w.table, keyspace.Position(w.positions[len(w.positions)-1])
	t.positions = keyspace.Range{First: min(t.positions.First, keyspace.Position(w.positions[0])), Last: last}
	t.greatestSequence, t.rowBytes = max(t.greatestSequence, base.Sequence(greatest)), t.rowBytes+int64(len(w.keys))
	w.addToIndex(last, flags, base.Sequence(greatest))
	w.writeBlock(rowBlock, func(content []byte) []byte {
		content = binary.AppendUvarint(content, uint64(len(w.positions)))
		content = appendColumn(appendColumn(appendColumn(content, w.positions), w.sequences), w.shapes)
		return binary.LittleEndian.AppendUint64(append(content, w.keys...), 0)
	})
	w.clearPending()
}

func (w *Writer) clearPending() {
	w.positions, w.sequences, w.shapes, w.keys, w.hasDeletion = w.positions[:0], w.sequences[:0], w.shapes[:0], w.keys[:0], false
}

func (w *Writer) getSize() int64 { return w.offset + int64(len(w.output)) }

// addToIndex precedes the block that it describes.
func (w *Writer) addToIndex(last keyspace.Position, flags uint8, greatest base.Sequence) {
	w.index.lastPositions, w.index.flags = append(w.index.lastPositions, last), append(w.index.flags, flags)
	w.index.offsets, w.greatestSequences = append(w.index.offsets, uint32(w.getSize()/blockAlignment)), append(w.greatestSequences, greatest)
}

func (w *Writer) writeBlock(kind blockKind, appendContent func([]byte) []byte) {
	start := len(w.output)
	w.output = appendContent(append(w.output, make([]byte, frameSize)...))
	w.output = append(w.output, make([]byte, -len(w.output)&(blockAlignment-1))...)
	w.table.id.sealBlock(w.output[start:], w.offset+int64(start), kind)
	// Aligned writes let the kernel use large pages for its cache.
	if size := len(w.output) &^ (writeBytes - 1); size > 0 {
		w.writeOutput(size)
	}
}

// writeOutput writes the first size bytes of output.
func (w *Writer) writeOutput(size int) {
	if w.err == nil {
		_, w.err = w.file.Write(w.output[:size])
	}
	w.offset, w.output = w.offset+int64(size), append(w.output[:0], w.output[size:]...)
}

// finish writes the index and syncs the file.
func (w *Writer) finish() error {
	if len(w.positions) > 0 {
		w.finishRowBlock(false)
	}
	t := w.table
	for index, greatest := range w.greatestSequences {
		w.index.flags[index] |= uint8(bits.Len64(uint64(t.greatestSequence - greatest)))
	}
	if t.indexOffset = w.getSize(); t.indexOffset/blockAlignment > math.MaxUint32 {
		return errors.New("the rows of one partition exceed 64 GiB")
	}
	w.index.offsets = append(w.index.offsets, uint32(t.indexOffset/blockAlignment))
	w.writeBlock(indexBlock, w.index.appendContent)
	w.writeOutput(len(w.output))
	if t.size = w.offset; w.err != nil {
		return w.err
	}
	return w.file.Sync()
}

// buildTable writes a table of about expectedBytes in the scratch directory, under a name that starts with purpose. header is nil for state entries.
func (t *Store) buildTable(purpose string, prefix byte, header *Header, expectedBytes int64, fill func(*Writer) error) (*table, error) {
	scratch, id := t.config.Scratch, t.newTableID(prefix)
	if err := scratch.Create(); err != nil {
		return nil, err
	}
	built := &table{File: File{Name: id.formatName(), prefix: prefix, positions: keyspace.Range{First: math.MaxUint32}, hasHeader: header != nil}, store: t, id: id}
	built.path = scratch.Join(purpose + "-" + built.Name)
	file, err := scratch.FS.Create(built.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	memory := writerMemories.Get().(*writerMemory)
	w := &Writer{writerMemory: *memory, table: built, blockBytes: smallBlockBytes, file: vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: durable.WritebackBytes})}
	defer func() {
		w.clearPending()
		*memory, memory.output = w.writerMemory, w.output[:0]
		writerMemories.Put(memory)
	}()
	if expectedBytes >= largeTableBytes {
		w.blockBytes = largeBlockBytes
	}
	if header != nil {
		w.writeBlock(headerBlock, header.appendContent)
	}
	if err = fill(w); err == nil {
		err = w.finish()
	}
	if err = cmp.Or(err, w.file.Close()); err != nil {
		_ = scratch.FS.Remove(built.path) // The next Open removes a file that remains.
		return nil, err
	}
	return built, nil
}
