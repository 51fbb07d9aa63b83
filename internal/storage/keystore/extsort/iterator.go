package extsort

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// Iterator merges the runs of a Sorter. It stops at each position that has records.
type Iterator struct {
	// Position and Values describe the current records. Values are sorted and distinct. The caller may shorten the slice.
	Position keyspace.Position
	Values   [][]byte

	isValid bool
	data    []byte
	file    vfs.File
	readers []runReader
	// heap is a binary min-heap. Each element holds a reader's position in its high half, and the reader's index in its low half.
	heap []uint64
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
	for index := 0; index < len(i.readers) && i.err == nil; index++ {
		i.readers[index].block = make([]byte, s.getBlockSize())
		if element, found := i.peekReader(uint32(index)); found {
			i.heap = append(i.heap, element)
		}
	}
	slices.Sort(i.heap)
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
	if len(i.heap) > 0 {
		i.Position = keyspace.Position(i.heap[0] >> 32)
	}
	for len(i.heap) > 0 && keyspace.Position(i.heap[0]>>32) == i.Position {
		index := uint32(i.heap[0])
		var record []byte
		record, i.readers[index].records = cutRecord(i.readers[index].records)
		if value := record[recordHeaderSize:]; !i.Contains(value) {
			i.data = append(i.data, value...)
			i.Values = append(i.Values, i.data[len(i.data)-len(value):])
		}
		element, found := i.peekReader(index)
		if last := len(i.heap) - 1; !found {
			element, i.heap = i.heap[last], i.heap[:last]
		}
		replaceMinimum(i.heap, element)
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

// peekReader returns the heap element of a reader's next record.
func (i *Iterator) peekReader(index uint32) (element uint64, found bool) {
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
		return 0, false
	}
	return uint64(binary.BigEndian.Uint32(r.records))<<32 | uint64(index), true
}

// replaceMinimum replaces the root of heap, if it has one. container/heap would add two interface calls a level to every record.
func replaceMinimum(heap []uint64, element uint64) {
	parent := 0
	for child := 1; child < len(heap); child = 2*parent + 1 {
		// A branch on the smaller child would be mispredicted half of the time.
		_, isRightSmaller := bits.Sub64(heap[min(child+1, len(heap)-1)], heap[child], 0)
		child += int(isRightSmaller)
		if element <= heap[child] {
			break
		}
		heap[parent], parent = heap[child], child
	}
	if parent < len(heap) {
		heap[parent] = element
	}
}
