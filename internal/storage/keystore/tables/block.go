package tables

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// A table is a list of blocks, each a frame and its content, which is padded to a multiple of blockAlignment. A frame is the checksum
// of its other bytes (4), that of the content (4), the content's size (4) and its kind (4). So a salvage finds the blocks without the index.
const (
	frameSize      = 16
	blockAlignment = 16
)

type blockKind uint32

const (
	headerBlock blockKind = iota + 1
	rowBlock
	stateBlock
	// indexBlock ends every table.
	indexBlock
)

var (
	errChecksum     = errors.New("checksum mismatch")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

func (id tableID) computeChecksum(offset int64, content []byte) uint32 {
	return crc32.Update(id.nonce+uint32(offset/blockAlignment), castagnoliTable, content)
}

// sealBlock fills in the frame of block, which starts at offset in its file.
func (id tableID) sealBlock(block []byte, offset int64, kind blockKind) {
	binary.BigEndian.PutUint32(block[4:], id.computeChecksum(offset, block[frameSize:]))
	binary.BigEndian.PutUint32(block[8:], uint32(len(block)-frameSize))
	binary.BigEndian.PutUint32(block[12:], uint32(kind))
	binary.BigEndian.PutUint32(block, id.computeChecksum(offset, block[4:frameSize]))
}

// decodeFrame returns the kind of the block at offset and its size with the frame, or zeros if frame is damaged.
func (id tableID) decodeFrame(frame []byte, offset int64) (kind blockKind, size int64) {
	if id.computeChecksum(offset, frame[4:frameSize]) != binary.BigEndian.Uint32(frame) {
		return 0, 0
	}
	return blockKind(binary.BigEndian.Uint32(frame[12:])), frameSize + int64(binary.BigEndian.Uint32(frame[8:]))
}

func (id tableID) isIntact(block []byte, offset int64) bool {
	_, size := id.decodeFrame(block, offset)
	return size == int64(len(block)) && id.computeChecksum(offset, block[frameSize:]) == binary.BigEndian.Uint32(block[4:])
}

// column is one integer for each row: the least one, and the distances from it in width bytes each, little-endian.
type column struct {
	least, mask uint64
	width       int
	// distances is followed by at least 8 bytes.
	distances []byte
}

func (c *column) get(index int) uint64 {
	return c.least + binary.LittleEndian.Uint64(c.distances[index*c.width:])&c.mask
}

// appendColumn appends the least of values (uvarint), the width (1) and the distances.
func appendColumn(content []byte, values []uint64) []byte {
	least, greatest := values[0], values[0]
	for _, value := range values {
		least, greatest = min(least, value), max(greatest, value)
	}
	width := (bits.Len64(greatest-least) + 7) / 8
	content = append(binary.AppendUvarint(content, least), byte(width))
	if width == 0 {
		return content
	}
	end := len(content) + width*len(values)
	content = slices.Grow(content, width*len(values)+8)
	distances := content[len(content) : end+8]
	for index, value := range values {
		binary.LittleEndian.PutUint64(distances[index*width:], value-least)
	}
	return content[:end]
}

func (r *uvarintReader) readColumn(rowCount int) column {
	least, width := r.read(), int(r.read())
	decoded := column{least: least, mask: 1<<(8*width) - 1, width: width, distances: r.content}
	r.content = r.content[width*rowCount:]
	return decoded
}

// blockRows is the content of a rowBlock: the row count (uvarint), three columns, the keys and 8 bytes of padding.
type blockRows struct {
	count int
	// shapes has the memtable.Entry.GetShape of each row.
	positions, sequences, shapes column
	keys                         []byte
}

func decodeRows(content []byte) blockRows {
	rest := uvarintReader{content}
	count := int(rest.read())
	positions, sequences, shapes := rest.readColumn(count), rest.readColumn(count), rest.readColumn(count)
	return blockRows{count, positions, sequences, shapes, rest.content}
}

// searchPosition returns the index of the first row at or after position, which may be 1<<32.
func (b *blockRows) searchPosition(position uint64) int {
	low, high := 0, b.count
	if b.positions.least >= position {
		return 0
	} else if b.positions.get(high-1) < position {
		return high
	}
	for low < high {
		if middle := (low + high) / 2; b.positions.get(middle) < position {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// locateKey returns the offset in keys of the row at index.
func (b *blockRows) locateKey(index int) (offset int) {
	if b.shapes.width == 0 {
		return index * int(b.shapes.least&memtable.LengthMask)
	}
	for earlier := range index {
		offset += int(b.shapes.get(earlier) & memtable.LengthMask)
	}
	return offset
}

// rowFilter selects rows and deletions.
type rowFilter struct {
	keyRange        keyspace.Range
	after           base.Sequence
	includesCatalog bool
}

// appendRows appends to rows those that filter selects, and returns how many it has examined.
func (b *blockRows) appendRows(filter rowFilter, rows *memtable.SortedRun) int {
	start, end := b.searchPosition(uint64(filter.keyRange.First)), b.searchPosition(uint64(filter.keyRange.Last)+1)
	if start >= end {
		return 0
	}
	var excludedFlags uint64
	if !filter.includesCatalog {
		excludedFlags = memtable.CatalogFlag
	}
	offset, entryCount := b.locateKey(start), rows.Len()
	entries, data := slices.Grow(rows.Entries, end-start)[:entryCount+end-start], rows.Data
	positions, sequences, shapes := b.positions, b.sequences, b.shapes
	if shape := shapes.least; shapes.width == 0 && shape&excludedFlags == 0 && sequences.least > uint64(filter.after) {
		// All keys have one length, and all are selected.
		keyLength, added := int(shape&memtable.LengthMask), entries[entryCount:]
		for index := range added {
			added[index] = memtable.NewEntryAt(keyspace.Position(positions.get(start+index)), base.Sequence(sequences.get(start+index)), shape, len(data)+index*keyLength)
		}
		rows.Entries, rows.Data = entries, append(data, b.keys[offset:][:len(added)*keyLength]...)
		return end - start
	}
	// The keys from copyStart up to offset are selected, and not in data yet.
	copyStart := offset
	for index := start; index < end; index++ {
		shape, sequence := shapes.get(index), base.Sequence(sequences.get(index))
		keyEnd := offset + int(shape&memtable.LengthMask)
		if sequence > filter.after && shape&excludedFlags == 0 {
			entries[entryCount] = memtable.NewEntryAt(keyspace.Position(positions.get(index)), sequence, shape, len(data)+offset-copyStart)
			entryCount++
		} else {
			if copyStart < offset {
				data = append(data, b.keys[copyStart:offset]...)
			}
			copyStart = keyEnd
		}
		offset = keyEnd
	}
	rows.Entries, rows.Data = entries[:entryCount], append(data, b.keys[copyStart:offset]...)
	return end - start
}

// The flags of a block in the index.
const (
	// ageMask covers the number of bits by which the block's greatest sequence is below that of the table.
	ageMask = 1<<6 - 1
	// deletionFlag tells that the block has a deletion.
	deletionFlag = 1 << 6
	// continuedFlag tells that the next block starts with the last position of this one.
	continuedFlag = 1 << 7
)

// blockIndex locates the blocks of rows or state entries. As an indexBlock it is their count (4), and then its three lists.
type blockIndex struct {
	lastPositions []keyspace.Position
	// Block i extends from offsets[i] to offsets[i+1], in units of blockAlignment. The header precedes the first one.
	offsets []uint32
	flags   []uint8
}

func (x *blockIndex) appendContent(content []byte) []byte {
	content = binary.BigEndian.AppendUint32(content, uint32(len(x.flags)))
	for _, position := range x.lastPositions {
		content = binary.BigEndian.AppendUint32(content, uint32(position))
	}
	for _, offset := range x.offsets {
		content = binary.BigEndian.AppendUint32(content, offset)
	}
	return append(content, x.flags...)
}

func decodeIndex(content []byte) *blockIndex {
	count := int(binary.BigEndian.Uint32(content))
	decoded := &blockIndex{make([]keyspace.Position, count), make([]uint32, count+1), slices.Clone(content[8+8*count:][:count])}
	for index := range decoded.lastPositions {
		decoded.lastPositions[index] = keyspace.Position(binary.BigEndian.Uint32(content[4+4*index:]))
	}
	for index := range decoded.offsets {
		decoded.offsets[index] = binary.BigEndian.Uint32(content[4+4*count+4*index:])
	}
	return decoded
}

// findBlocks returns the blocks, from start up to end, that may hold rows of keyRange.
func (x *blockIndex) findBlocks(keyRange keyspace.Range) (start, end int) {
	start, _ = slices.BinarySearch(x.lastPositions, keyRange.First)
	if end = start; keyRange.Last > keyRange.First {
		end, _ = slices.BinarySearch(x.lastPositions, keyRange.Last)
	}
	for end < len(x.flags) && x.lastPositions[end] == keyRange.Last && x.flags[end]&continuedFlag != 0 {
		end++
	}
	return start, min(end+1, len(x.flags))
}

// getPositions returns the positions for which findBlocks returns the block at index.
func (x *blockIndex) getPositions(index int) keyspace.Range {
	positions := keyspace.Range{Last: x.lastPositions[index]}
	if index > 0 {
		if positions.First = x.lastPositions[index-1]; x.flags[index-1]&continuedFlag == 0 {
			positions.First++
		}
	}
	return positions
}

// getExtent returns the offset and the size of the block at index.
func (x *blockIndex) getExtent(index int) (offset, size int64) {
	return int64(x.offsets[index]) * blockAlignment, int64(x.offsets[index+1]-x.offsets[index]) * blockAlignment
}
