package tables

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// footerSize is that of sstable.TableFormatPebblev6. A footer starts with the checksum type and the handles of the metaindex and the index.
const footerSize = 57

// errNotIndexed means that only a Pebble iterator can do a lookup.
var errNotIndexed = errors.New("the block index does not cover this table or key")

// indexBlock is an index block of a table, reduced to 9 bytes for each data block.
type indexBlock struct {
	// lastPositions[i] is at least every position in block i, and at most every position in block i+1.
	lastPositions []keyspace.Position
	// Block i and its trailer extend from offsets[i] to offsets[i+1].
	offsets []uint32
	// greatestSequence is that of all blocks. The greatest one of block i is lower by a number of ageBits[i] bits.
	greatestSequence base.Sequence
	ageBits          []uint8
	// leastSequences is nil in a table without deletions.
	leastSequences []base.Sequence
	// children is nil if the blocks are data blocks. A child is nil until its first use.
	children []atomic.Pointer[indexBlock]
}

func (b *indexBlock) getHandle(index int) block.Handle {
	return block.Handle{Offset: uint64(b.offsets[index]), Length: uint64(b.offsets[index+1] - b.offsets[index] - block.TrailerLen)}
}

// mayHaveSequenceAbove is false only if no row of the block at index has a sequence above after.
func (b *indexBlock) mayHaveSequenceAbove(index int, after base.Sequence) bool {
	return b.greatestSequence-1<<b.ageBits[index]>>1 > after
}

// indexedTable reads single blocks of one table file, and keeps the index blocks that it has read. It is safe for concurrent use.
type indexedTable struct {
	fs        vfs.FS
	path      string
	partition base.Partition
	// firstRow and lastRow bound the table.
	firstRow, lastRow []byte
	// positions is those of firstRow and lastRow.
	positions keyspace.Range
	size      uint64

	// root is nil until the table is opened. The fields of the next group are set before it.
	root atomic.Pointer[indexBlock]

	schema           *colblk.KeySchema
	hasDeletions     bool
	greatestSequence base.Sequence

	// mutex is held for reading while file is in use.
	mutex    sync.RWMutex
	file     vfs.File
	isClosed atomic.Bool
}

// borrowedFile is a file that a sstable.Reader must leave open.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

// loadRoot returns the top index block, and opens the table at its first call.
func (t *indexedTable) loadRoot() (*indexBlock, error) {
	if root := t.root.Load(); root != nil {
		return root, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed.Load() {
		return nil, ErrClosed
	} else if t.file != nil {
		return t.root.Load(), nil
	}
	file, err := t.fs.Open(t.path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	root, err := t.readRoot(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	t.file, t.greatestSequence = file, root.greatestSequence
	t.root.Store(root)
	return root, nil
}

// readRoot reads the top index block, and sets schema and hasDeletions.
func (t *indexedTable) readRoot(file vfs.File) (*indexBlock, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, err
	}
	options := newPebbleOptions(t.fs).MakeReaderOptions()
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if format, _ := reader.TableFormat(); err != nil || format != sstable.TableFormatPebblev6 || properties.NumRangeDeletions > 0 {
		return nil, cmp.Or(err, errNotIndexed)
	}
	t.schema, t.hasDeletions = options.KeySchemas[properties.KeySchemaName], properties.NumDeletions > 0
	footer := make([]byte, footerSize)
	if _, err := file.ReadAt(footer, readable.Size()-footerSize); err != nil {
		return nil, err
	}
	_, metaindexSize := block.DecodeHandle(footer[1:])
	handle, _ := block.DecodeHandle(footer[1+metaindexSize:])
	content, err := readVerifiedBlock(file, handle, nil)
	if err != nil {
		return nil, err
	}
	root, err := t.decodeIndexBlock(content)
	if err == nil && reader.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		root.children = make([]atomic.Pointer[indexBlock], len(root.lastPositions))
	}
	return root, err
}

func (t *indexedTable) decodeIndexBlock(content []byte) (*indexBlock, error) {
	var entries colblk.IndexIter
	if err := entries.Init(pebble.DefaultComparer, content, block.NoTransforms); err != nil || !entries.Last() {
		return nil, cmp.Or(err, errNotIndexed)
	}
	count := entries.RowIndex() + 1
	decoded := &indexBlock{lastPositions: make([]keyspace.Position, count), offsets: make([]uint32, count+1), ageBits: make([]uint8, count)}
	greatestSequences := make([]base.Sequence, count)
	if t.hasDeletions {
		decoded.leastSequences = make([]base.Sequence, count)
	}
	for valid := entries.First(); valid; valid = entries.Next() {
		handle, err := entries.BlockHandleWithProperties()
		index, end := entries.RowIndex(), handle.Offset+handle.Length+block.TrailerLen
		if isAdjacent := index == 0 || handle.Offset == uint64(decoded.offsets[index]); err != nil || !isAdjacent || end > math.MaxUint32 {
			return nil, cmp.Or(err, errNotIndexed)
		}
		decoded.lastPositions[index] = locateSeparator(t.partition, entries.Separator())
		decoded.offsets[index], decoded.offsets[index+1] = uint32(handle.Offset), uint32(end)
		least, greatest := decodeSequenceProperty(handle.Props)
		if greatestSequences[index] = greatest; t.hasDeletions {
			decoded.leastSequences[index] = least
		}
	}
	decoded.greatestSequence = slices.Max(greatestSequences)
	for index, greatest := range greatestSequences {
		decoded.ageBits[index] = uint8(bits.Len64(uint64(decoded.greatestSequence - greatest)))
	}
	return decoded, nil
}

// decodeSequenceProperty returns the range of a block's sequences, which is 0 to 0 for a block without key rows.
func decodeSequenceProperty(properties []byte) (least, greatest base.Sequence) {
	// sequenceProperty has the ID 0. A byte of length, the least sequence and the width of the range follow.
	if len(properties) <= 2 || properties[0] != 0 {
		return 0, 0
	}
	lower, size := binary.Uvarint(properties[2:])
	width, _ := binary.Uvarint(properties[2+size:])
	return base.Sequence(lower), base.Sequence(lower + width - 1)
}

// locateSeparator returns a position that is at least those of a partition's rows up to separator, and at most those of its later rows.
func locateSeparator(index base.Partition, separator []byte) keyspace.Position {
	var prefix [keyPrefixSize]byte
	copy(prefix[:], separator)
	switch bytes.Compare(prefix[:2], []byte{byte(index), keyTag}) {
	case -1:
		return 0
	case 0:
		return keyspace.Position(binary.BigEndian.Uint32(prefix[2:]))
	default:
		return math.MaxUint32
	}
}

// findBlock returns the only data block that can hold rows at position. If deleted is not 0, it
// returns only a block that may delete a row with that sequence. The handle has no length if there is none.
func (t *indexedTable) findBlock(position keyspace.Position, deleted base.Sequence) (block.Handle, error) {
	current, err := t.loadRoot()
	for err == nil && (deleted == 0 || t.hasDeletions) {
		switch index, maySpanBlocks := slices.BinarySearch(current.lastPositions, position); {
		case maySpanBlocks:
			err = errNotIndexed
		case index == len(current.lastPositions) || deleted > 0 && deleted < current.leastSequences[index]:
			return block.Handle{}, nil
		case current.children == nil:
			return current.getHandle(index), nil
		default:
			current, err = t.loadChild(current, index)
		}
	}
	return block.Handle{}, err
}

// visitBlocks calls visit for the data blocks below parent that may hold rows of keyRange with a sequence above after. visit may lower keyRange.Last.
func (t *indexedTable) visitBlocks(parent *indexBlock, keyRange *keyspace.Range, after base.Sequence, visit func(block.Handle) error) (err error) {
	first, _ := slices.BinarySearch(parent.lastPositions, keyRange.First)
	for index := first; index < len(parent.lastPositions) && err == nil && (index == first || parent.lastPositions[index-1] <= keyRange.Last); index++ {
		if !parent.mayHaveSequenceAbove(index, after) {
			continue
		} else if parent.children == nil {
			err = visit(parent.getHandle(index))
			continue
		}
		var child *indexBlock
		if child, err = t.loadChild(parent, index); err == nil {
			err = t.visitBlocks(child, keyRange, after, visit)
		}
	}
	return err
}

// getDensity returns the table's bytes for each of its positions, or 0 if position is not among those.
func (t *indexedTable) getDensity(position keyspace.Position) float64 {
	if !t.positions.Contains(position) {
		return 0
	}
	return float64(t.size) / (float64(t.positions.Last-t.positions.First) + 1)
}

func (t *indexedTable) loadChild(parent *indexBlock, index int) (*indexBlock, error) {
	if child := parent.children[index].Load(); child != nil {
		return child, nil
	}
	content, err := t.readBlock(parent.getHandle(index), nil)
	if err != nil {
		return nil, err
	}
	child, err := t.decodeIndexBlock(content)
	parent.children[index].CompareAndSwap(nil, child)
	return child, err
}

// prefetchBlock starts to read a result of findBlock into the page cache, on Linux.
func (t *indexedTable) prefetchBlock(handle block.Handle) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.file != nil {
		_ = t.file.Prefetch(int64(handle.Offset), int64(handle.Length+block.TrailerLen))
	}
}

// readBlock is readVerifiedBlock on the table's file.
func (t *indexedTable) readBlock(handle block.Handle, buffer []byte) ([]byte, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.file == nil {
		return nil, ErrClosed
	}
	return readVerifiedBlock(t.file, handle, buffer)
}

// readVerifiedBlock returns the content of a block, in buffer if that is large enough.
func readVerifiedBlock(file vfs.File, handle block.Handle, buffer []byte) ([]byte, error) {
	size := int(handle.Length + block.TrailerLen)
	buffer = slices.Grow(buffer[:0], size)[:size]
	if _, err := file.ReadAt(buffer, int64(handle.Offset)); err != nil {
		return nil, err
	} else if block.CompressionIndicator(buffer[handle.Length]) != block.NoCompressionIndicator {
		return nil, errNotIndexed
	}
	return buffer[:handle.Length], block.ValidateChecksum(block.ChecksumTypeCRC32c, buffer, handle)
}

// close waits for the reads in progress. Later reads return ErrClosed.
func (t *indexedTable) close() {
	t.mutex.Lock()
	file := t.file
	t.file = nil
	t.isClosed.Store(true)
	t.mutex.Unlock()
	if file != nil {
		_ = file.Close()
	}
}
