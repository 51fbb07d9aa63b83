package extsort

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// endOfRun is the element of a reader without records. It is above every other element.
const endOfRun = math.MaxUint64

// Iterator merges the runs of a Sorter. It stops at each position that has records.
type Iterator struct {
	// Position and Values describe the current records. Values are sorted and distinct. The caller may shorten the slice.
	Position keyspace.Position
	Values   [][]byte

	isValid bool
	data    []byte
	file    vfs.File
	readers []runReader
	// tree is a tournament tree: element len(readers)+r is the peekReader of reader r, and each element n below those the lesser of 2n and 2n+1.
	tree []uint64
	err  error
}

// runReader is the unread part of a run: records, and then the blocks from start on.
type runReader struct {
	run
	source         io.ReaderAt
	block, records []byte
}

// Iterate returns an Iterator at the first position, which the caller closes. It does not see the records of later calls of Add.
func (s *Sorter) Iterate() *Iterator {
	inMemory := s.appendBlocks(nil, 0)
	i := &Iterator{readers: []runReader{{run: run{end: int64(len(inMemory))}, source: bytes.NewReader(inMemory)}}}
	if directory := s.options.Directory; len(s.runs) > 0 {
		i.file, i.err = directory.FS.Open(directory.Join(s.name))
	}
	for _, written := range s.runs {
		i.readers = append(i.readers, runReader{run: written, source: i.file})
	}
	i.tree = slices.Repeat([]uint64{endOfRun}, 2*len(i.readers))
	for index := 0; index < len(i.readers) && i.err == nil; index++ {
		i.readers[index].block = make([]byte, s.getBlockSize())
		i.updateTree(uint32(index))
	}
	i.Next()
	return i
}

// IsValid is false at the end and after an error.
func (i *Iterator) IsValid() bool { return i.isValid }

// Err returns the read error that ended the iteration, or nil.
func (i *Iterator) Err() error { return i.err }

// Next moves to the next position.
func (i *Iterator) Next() {
	i.Values, i.data = i.Values[:0], i.data[:0]
	if i.tree[1] != endOfRun {
		i.Position = keyspace.Position(i.tree[1] >> 32)
	}
	for i.tree[1] != endOfRun && keyspace.Position(i.tree[1]>>32) == i.Position {
		index := uint32(i.tree[1])
		var record []byte
		record, i.readers[index].records = cutRecord(i.readers[index].records)
		if value := record[recordHeaderSize:]; len(i.Values) == 0 || !i.Contains(value) {
			i.data = append(i.data, value...)
			i.Values = append(i.Values, i.data[len(i.data)-len(value):])
		}
		i.updateTree(index)
	}
	if len(i.Values) > 1 {
		slices.SortFunc(i.Values, bytes.Compare)
	}
	i.isValid = len(i.Values) > 0 && i.err == nil
}

// SeekPosition moves forward to the first position from position on, and reports whether that is position itself.
func (i *Iterator) SeekPosition(position keyspace.Position) bool {
	for i.isValid && i.Position < position {
		i.Next()
	}
	return i.isValid && i.Position == position
}

// Contains reports whether value is among Values.
func (i *Iterator) Contains(value []byte) bool {
	return slices.ContainsFunc(i.Values, func(other []byte) bool { return bytes.Equal(other, value) })
}

// Close releases the file.
func (i *Iterator) Close() {
	if i.file != nil {
		_ = i.file.Close()
	}
}

// updateTree replaces the element of a reader, and its ancestors. Unlike in a heap, no branch and no address depends on a comparison.
func (i *Iterator) updateTree(index uint32) {
	tree, element := i.tree, i.peekReader(index)
	for node := len(i.readers) + int(index); node > 1; node /= 2 {
		tree[node], element = element, min(element, tree[node^1])
	}
	tree[1] = element
}

// peekReader returns the position of a reader's next record in the high half and index in the low half, or endOfRun.
func (i *Iterator) peekReader(index uint32) uint64 {
	r := &i.readers[index]
	if len(r.records) == 0 && r.start < r.end {
		block := r.block[:min(int64(len(r.block)), r.end-r.start)]
		_, err := r.source.ReadAt(block, r.start)
		records, _, intact := base.CutRecord(block, base.Sequence(r.start))
		if !intact {
			i.err = fmt.Errorf("read sort file at offset %d: %w", r.start, cmp.Or(err, errors.New("checksum mismatch")))
		}
		r.records, r.start = records, r.start+int64(base.RecordHeaderSize+len(records))
	}
	if len(r.records) == 0 {
		return endOfRun
	}
	return uint64(binary.BigEndian.Uint32(r.records))<<32 | uint64(index)
}
