package keystore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// sorter is an external merge sort of keys into keyspace order.
type sorter struct {
	scratch     directory
	memoryBytes int
	buffer      Page
	tableNames  []string
	// keyCount counts the keys added since the last drain, repeats included.
	keyCount int64
}

func (s *sorter) addKey(position keyspace.Position, key []byte) error {
	s.buffer.appendKey(entry{position: position}, key)
	s.keyCount++
	if s.buffer.memorySize() < s.memoryBytes {
		return nil
	}
	return s.spillBuffer()
}

func (s *sorter) spillBuffer() error {
	keys := s.buffer.sortDistinct()
	name, err := writeTable(s.scratch, func(table *sstable.Writer) (err error) {
		var row []byte
		for index := 0; index < keys.Len() && err == nil; index++ {
			row = appendKeyRow(row[:0], keys.entries[index], keys.Key(index))
			err = table.Set(row, nil)
		}
		return err
	})
	s.tableNames = append(s.tableNames, name)
	s.buffer.reset()
	if err != nil {
		return fmt.Errorf("write sort file: %w", err)
	}
	return nil
}

// drain calls consume with the distinct keys as key rows, positioned at the first, and then empties s.
func (s *sorter) drain(consume func(rows *pebble.Iterator) error) error {
	defer s.discard()
	if err := s.spillBuffer(); err != nil {
		return err
	}
	var files [][]sstable.ReadableFile
	for _, name := range s.tableNames {
		file, err := s.scratch.fs.Open(s.scratch.join(name))
		if err != nil {
			return fmt.Errorf("open sort file: %w", err)
		}
		defer file.Close()
		files = append(files, []sstable.ReadableFile{borrowedFile{file}})
	}
	rows, err := pebble.NewExternalIter(newPebbleOptions(s.scratch.fs), nil, files)
	if err != nil {
		return fmt.Errorf("merge sort files: %w", err)
	}
	if rows.First(); rows.Error() == nil {
		err = consume(rows)
	}
	return errors.Join(err, rows.Close())
}

// discard removes the files of s. Open removes any that remain.
func (s *sorter) discard() {
	for _, name := range s.tableNames {
		_ = s.scratch.removeFile(name)
	}
	s.tableNames, s.keyCount = nil, 0
}

// borrowedFile ignores Close, because a failing pebble.NewExternalIter closes only some of its files.
type borrowedFile struct{ sstable.ReadableFile }

func (borrowedFile) Close() error { return nil }
