package tables

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/pebbletable"
)

// Header describes what a partition's tables hold. Each flush writes it atomically with its rows.
type Header struct {
	FlushedCommit base.Sequence
	// LogStart is the oldest commit that recovery needed, in any partition, after this flush.
	LogStart base.Sequence
	Prefixes [base.PrefixesPerPartition]Prefix16Totals
}

// Prefix16Totals is the key count of a 16-bit prefix, and the last commit that saved a key in it.
type Prefix16Totals struct {
	Count  int64
	Latest base.Sequence
}

// CountKeys returns the partition's key count.
func (h *Header) CountKeys() (count int64) {
	for _, totals := range &h.Prefixes {
		count += totals.Count
	}
	return count
}

const (
	headerSize = 16 + 16*base.PrefixesPerPartition
	// pebbleUnusedBytes follow LogStart in the header of a Pebble table.
	pebbleUnusedBytes = 24
)

func (h *Header) appendContent(content []byte) []byte {
	content = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(content, uint64(h.FlushedCommit)), uint64(h.LogStart))
	for _, totals := range &h.Prefixes {
		content = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(content, uint64(totals.Count)), uint64(totals.Latest))
	}
	return content
}

// readHeader sets header, unless t is a Pebble table without one.
func (t *table) readHeader(header *Header) (err error) {
	var content []byte
	if !t.isPebble {
		content, err = t.readBlock(0, frameSize+headerSize, new([]byte))
		err = t.wrapError(err, t.positions)
	} else if err = t.readPebble(func(reader *pebbletable.Reader) (err error) { content, err = reader.ReadHeader(); return err }); content != nil {
		content = slices.Delete(content, 16, 16+pebbleUnusedBytes)
	}
	if err == nil && content != nil {
		_, err = binary.Decode(content, binary.BigEndian, header)
	}
	return err
}

// readNewestHeader returns the zero header with an error, and if no table has one.
func readNewestHeader(tables []*table) (*Header, error) {
	header := new(Header)
	for _, newest := range slices.Backward(tables) {
		if newest.hasHeader {
			return header, newest.readHeader(header)
		}
	}
	return header, nil
}

// ReadHeader returns the zero header for a partition that was never flushed.
func (t *Store) ReadHeader(index base.Partition) (*Header, error) {
	current, err := t.acquireVersion(byte(index), nil)
	if err != nil {
		return new(Header), err
	}
	defer current.release()
	header, err := readNewestHeader(current.tables)
	if err != nil {
		err = fmt.Errorf("header of partition %d: %w", index, err)
	}
	return header, err
}
