package tables

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// minProbeStep is well below the positions that one block spans in a store of billions of keys.
const minProbeStep = 64

// cursor reads the rows of one table file in order, and skips its unreadable blocks.
type cursor struct {
	name        string
	layout      base.Layout
	isSkippable func(error) bool
	reader      *sstable.Reader
	blocks      *failureCache
	// rows is nil before the first row and after an error.
	rows sstable.Iterator
	// row is nil at the end.
	row, value []byte
	isDeletion bool
	// position is that of the last key row.
	position keyspace.Position
	// gaps is the positions in which rows may have been skipped. They may extend beyond the file's partition.
	gaps []keyspace.Range
	// err is the first error that was not skippable.
	err error
}

// failureCache is a table file that does not read a failed block again. A gap takes
// about 100 probes, and a failing read can take seconds.
type failureCache struct {
	vfs.File
	lastOffset int64
	failures   map[int64]error
}

func (f *failureCache) ReadAt(block []byte, offset int64) (int, error) {
	if f.lastOffset = offset; f.failures[offset] != nil {
		return 0, f.failures[offset]
	}
	return f.File.ReadAt(block, offset)
}

// recordFailure attributes err to the block that was read last.
func (f *failureCache) recordFailure(err error) {
	f.failures[f.lastOffset] = cmp.Or(f.failures[f.lastOffset], err)
}

func (t *Store) openCursor(file File, isSkippable func(error) bool) *cursor {
	blocks := &failureCache{failures: map[int64]error{}}
	reader, err := t.openReader(file.Name, func(opened vfs.File) vfs.File { blocks.File = opened; return blocks })
	c := &cursor{name: file.Name, layout: t.layout, position: t.layout.GetRange(base.Partition(file.prefix)).First, isSkippable: isSkippable, reader: reader, blocks: blocks}
	if !c.checkRead(err) {
		c.reader, c.gaps = nil, []keyspace.Range{keyspace.FullRange()}
	}
	return c
}

// advance moves to the next readable row, and reports whether there is one. It is not called again after false.
func (c *cursor) advance() bool {
	if c.reader != nil && !c.step(nil) {
		c.skipGap()
	}
	if isKeyRow(c.row) {
		c.position = decodeKeyRow(c.row).Position
	}
	return c.row != nil
}

// step moves to the first row from target on, or with a nil target to the next row. It reports whether the read succeeded.
func (c *cursor) step(target []byte) bool {
	c.row = nil
	mustSeek := c.rows == nil || target != nil
	if mustSeek {
		c.closeRows()
		rows, err := c.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if !c.checkRead(err) {
			return false
		}
		c.rows = rows
	}
	var err error
	if mustSeek {
		if found := c.rows.SeekGE(target, 0); found != nil {
			c.row, c.isDeletion = found.K.UserKey, found.Kind() == pebble.InternalKeyKindDelete
			c.value, _, err = found.Value(nil)
		}
	} else if found := c.rows.Next(); found != nil {
		c.row, c.isDeletion = found.K.UserKey, found.Kind() == pebble.InternalKeyKindDelete
		c.value, _, err = found.Value(nil)
	}
	if err = cmp.Or(err, c.rows.Error()); err != nil {
		c.blocks.recordFailure(err)
	}
	return c.checkRead(err)
}

// findPrefix returns the first byte of the file's first row, or else of its last one.
func (c *cursor) findPrefix() (prefix byte, found bool) {
	if c.reader != nil && !c.step(nil) && c.rows != nil {
		if last := c.rows.Last(); last != nil {
			c.row = last.K.UserKey
		}
	}
	if len(c.row) == 0 {
		return 0, false
	}
	return c.row[0], true
}

func (c *cursor) checkRead(err error) bool {
	if err != nil && !c.isSkippable(err) {
		c.err = cmp.Or(c.err, fmt.Errorf("read table %s: %w", c.name, err))
	}
	return err == nil
}

// skipGap moves to the first readable row after a failed read.
func (c *cursor) skipGap() {
	const end = 1 << keyspace.PositionBits
	canSeek := func(position uint64) bool {
		c.row = nil
		return position >= end || c.err != nil || c.step(appendRowPrefix(nil, c.layout, keyspace.Position(position)))
	}
	readable := findReadable(uint64(c.position), canSeek)
	gap := keyspace.Range{First: c.position, Last: end - 1}
	if canSeek(readable) && isKeyRow(c.row) {
		gap.Last = decodeKeyRow(c.row).Position
	}
	c.gaps = append(c.gaps, gap)
}

// findReadable returns the first position after start for which canSeek is true. A seek fails exactly if it ends in an
// unreadable block, so it probes at growing distances and then bisects. The growth is slow so that it rarely passes a readable block.
func findReadable(start uint64, canSeek func(position uint64) bool) uint64 {
	failed, readable := start, start+1
	for !canSeek(readable) {
		failed, readable = readable, readable+minProbeStep+(readable-start)/2
	}
	for readable-failed > 1 {
		if middle := (failed + readable) / 2; canSeek(middle) {
			readable = middle
		} else {
			failed = middle
		}
	}
	return readable
}

func (c *cursor) closeRows() {
	if c.rows != nil {
		_ = c.rows.Close() // It only repeats the error of the last read.
		c.rows = nil
	}
}

// close returns the first error that was not skippable.
func (c *cursor) close() error {
	if c.closeRows(); c.reader != nil {
		_ = c.reader.Close()
	}
	return c.err
}
