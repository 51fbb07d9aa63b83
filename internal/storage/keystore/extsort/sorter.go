// Package extsort sorts short values by keyspace position, in bounded memory and one temporary file.
package extsort

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	// A record is its position, the length of its value in one byte, and the value.
	recordHeaderSize = 5
	// A block is a base record whose sequence is its offset in the file. An Iterator holds one block of each run.
	blocksPerRun = 16
	minBlockSize = 512
	maxBlockSize = 16 << 10
)

// Options configures a Sorter.
type Options struct {
	// Directory is created when the file is.
	Directory durable.Directory
	// MemoryBytes is the size at which the records in memory, with 8 bytes of index each, are written as a sorted run.
	MemoryBytes int
	// BeforeWrite may refuse the write of a run. It may be nil.
	BeforeWrite func() error
}

// run is a range of the file whose records are sorted.
type run struct {
	start, end int64
	last       keyspace.Position
}

// Sorter collects records. It is not safe for concurrent use.
type Sorter struct {
	options     Options
	name        string
	mayHaveFile bool
	records     []byte
	// index holds the position of each record in its high half, and the offset in records in its low half.
	index []uint64
	runs  []run
	// spillBytes is the size of records and index at which Add writes a run.
	spillBytes int
}

// New returns an empty Sorter, which the caller discards.
func New(options Options) *Sorter {
	return &Sorter{options: options, name: rand.Text() + ".sort", spillBytes: options.MemoryBytes}
}

// Add adds a copy of value, which has at most 255 bytes. After an error all records are kept, in memory if need be.
func (s *Sorter) Add(position keyspace.Position, value []byte) error {
	s.index = append(s.index, uint64(position)<<32|uint64(len(s.records)))
	s.records = append(append(binary.BigEndian.AppendUint32(s.records, uint32(position)), byte(len(value))), value...)
	if s.getMemorySize() < s.spillBytes {
		return nil
	}
	err := s.writeRun()
	s.spillBytes = max(s.options.MemoryBytes, 2*s.getMemorySize())
	if err != nil {
		return fmt.Errorf("write sort file: %w", err)
	}
	return nil
}

func (s *Sorter) getMemorySize() int { return len(s.records) + 8*len(s.index) }

func (s *Sorter) getBlockSize() int {
	return min(max(s.options.MemoryBytes/blocksPerRun, minBlockSize), maxBlockSize)
}

// runBuffers holds *[]byte values, so that many sorters share the memory in which runs are encoded.
var runBuffers = sync.Pool{New: func() any { return new([]byte) }}

// appendBlocks sorts the records in memory, and appends them as the blocks of a run that starts at fileOffset.
func (s *Sorter) appendBlocks(blocks []byte, fileOffset int64) []byte {
	sortIndex(s.index)
	for rest, blockSize := s.index, s.getBlockSize(); len(rest) > 0; {
		start := len(blocks)
		for blocks = append(blocks, make([]byte, base.RecordHeaderSize)...); len(rest) > 0; rest = rest[1:] {
			record, _ := cutRecord(s.records[uint32(rest[0]):])
			if len(blocks)-start+len(record) > blockSize {
				break
			}
			blocks = append(blocks, record...)
		}
		base.SealRecord(blocks[start:], base.Sequence(fileOffset)+base.Sequence(start))
	}
	return blocks
}

func cutRecord(records []byte) (record, rest []byte) {
	size := recordHeaderSize + int(records[recordHeaderSize-1])
	return records[:size], records[size:]
}

func (s *Sorter) writeRun() error {
	if s.options.BeforeWrite != nil {
		if err := s.options.BeforeWrite(); err != nil {
			return err
		}
	}
	directory, previous := s.options.Directory, &run{}
	if len(s.runs) > 0 {
		previous = &s.runs[len(s.runs)-1]
	} else if err := directory.FS.MkdirAll(directory.Path, 0o750); err != nil {
		return err
	}
	s.mayHaveFile = true
	file, err := directory.FS.OpenReadWrite(directory.Join(s.name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	blocks := runBuffers.Get().(*[]byte)
	defer runBuffers.Put(blocks)
	*blocks = s.appendBlocks((*blocks)[:0], previous.end)
	written := run{previous.end, previous.end + int64(len(*blocks)), keyspace.Position(s.index[len(s.index)-1] >> 32)}
	if _, err = file.WriteAt(*blocks, written.start); err == nil {
		// Starting the writeback now keeps other files' fsyncs from waiting behind a burst of dirty pages.
		_, err = file.SyncTo(written.end)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if len(s.runs) > 0 && keyspace.Position(s.index[0]>>32) >= previous.last {
		previous.end, previous.last = written.end, written.last
	} else {
		s.runs = append(s.runs, written)
	}
	s.records, s.index = s.records[:0], s.index[:0]
	return nil
}

// ReleaseMemory moves the records in memory to the file, if there is one already.
func (s *Sorter) ReleaseMemory() error {
	if len(s.runs) > 0 && len(s.index) > 0 {
		if err := s.writeRun(); err != nil {
			return fmt.Errorf("write sort file: %w", err)
		}
		s.records, s.index = nil, nil
	}
	return nil
}

// Discard removes all records. A file that cannot be removed stays in the directory.
func (s *Sorter) Discard() {
	if s.mayHaveFile {
		_ = s.options.Directory.RemoveFile(s.name)
	}
	s.records, s.index, s.runs = nil, nil, nil
}
