package keystore

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// Catalog rows are logged, flushed, salvaged and backed up as keys are. Their second byte is
// their kind, and no row is a prefix of another. docs/storage.md has the encodings.
const (
	// holderRow says that a generation, or a plain Put, holds a key. It has the key's position.
	holderRow = base.CatalogMarker + iota
	// manifestRow lists the positions of some keys of a generation.
	manifestRow
	// datasetRow names a generation.
	datasetRow
	// garbageRow is a generation that is incomplete, replaced or removed.
	garbageRow
	denialRow
)

const (
	// holderPrefixSize covers the kind and 48 bits of the key's Kademlia ID that follow its position.
	holderPrefixSize = 8
	// maxManifestPositions is the most positions of one manifestRow.
	maxManifestPositions = 1024
)

var (
	datasetRange = keyspace.Range{First: 0, Last: 0xffff}
	garbageRange = keyspace.Range{First: 0x1_0000, Last: 0x1_ffff}
	// denialRanges each hold every denial, so that one damaged file loses none.
	denialRanges = [2]keyspace.Range{{First: 0x2_0000, Last: 0x2_ffff}, {First: 0xffff_0000, Last: 0xffff_ffff}}
)

// generationID identifies one content of a dataset. A replacement has a new one.
type generationID uint64

// plainHolder is the holder of a key that a plain Put has saved. It has a row only while a generation holds that key too.
const plainHolder generationID = 0

type holderPrefix [holderPrefixSize]byte

func computeHolderPrefix(key []byte) holderPrefix {
	digest, prefix := sha256.Sum256(key), holderPrefix{0, holderRow}
	copy(prefix[2:], digest[keyspace.PositionBits/8:])
	return prefix
}

func (p holderPrefix) encodeRow(id generationID) []byte {
	return binary.AppendUvarint(append(make([]byte, 0, holderPrefixSize+4), p[:]...), uint64(id))
}

func decodeHolder(row []byte) generationID {
	id, _ := binary.Uvarint(row[holderPrefixSize:])
	return generationID(id)
}

// locateManifest returns the position and the prefix of the manifestRow that has chunkIndex.
func locateManifest(layout base.Layout, id generationID, chunkIndex uint64) (keyspace.Position, []byte) {
	prefix := binary.AppendUvarint(binary.AppendUvarint([]byte{0, manifestRow}, uint64(id)), chunkIndex)
	return layout.MapIntoScope(keyspace.Position(xxhash.Sum64(prefix))), prefix
}

func encodeManifest(layout base.Layout, id generationID, chunkIndex uint64, positions []keyspace.Position) base.Row {
	position, row := locateManifest(layout, id, chunkIndex)
	for _, listed := range positions {
		row = binary.BigEndian.AppendUint32(row, uint32(listed))
	}
	return base.Row{Position: position, Key: row}
}

// generation is the content of a datasetRow, or of a garbageRow if name is empty.
type generation struct {
	name, version        string
	id                   generationID
	keyCount, chunkCount uint64
	// startCommit is the last commit before its first key.
	startCommit Sequence
	// sequence is that of its row, or 0 if it has none.
	sequence Sequence
}

func appendText(row []byte, text string) []byte {
	return append(binary.AppendUvarint(row, uint64(len(text))), text...)
}

// locateDataset returns the position and the prefix of the datasetRow of name.
func locateDataset(name string) (keyspace.Position, []byte) {
	return datasetRange.First + keyspace.Position(uint16(xxhash.Sum64String(name))), appendText([]byte{0, datasetRow}, name)
}

func (g generation) encodeRow() base.Row {
	position, row := locateDataset(g.name)
	if g.name == "" {
		position, row[1] = garbageRange.First+keyspace.Position(uint16(g.id)), garbageRow
	}
	for _, value := range []uint64{uint64(g.id), g.keyCount, g.chunkCount, uint64(g.startCommit)} {
		row = binary.AppendUvarint(row, value)
	}
	return base.Row{Position: position, Sequence: g.sequence, Key: appendText(row, g.version)}
}

func decodeGeneration(row base.Row) generation {
	rest := row.Key[2:]
	cutInteger := func() uint64 {
		value, size := binary.Uvarint(rest)
		rest = rest[size:]
		return value
	}
	cutText := func() (text string) {
		length := cutInteger()
		text, rest = string(rest[:length]), rest[length:]
		return text
	}
	return generation{
		name: cutText(), id: generationID(cutInteger()), keyCount: cutInteger(), chunkCount: cutInteger(),
		startCommit: Sequence(cutInteger()), version: cutText(), sequence: row.Sequence,
	}
}

// decodeGenerationID returns the generation to which row belongs, or plainHolder if it belongs to none.
func decodeGenerationID(row base.Row) generationID {
	switch {
	case !base.IsCatalogRow(row.Key) || row.Key[1] == denialRow:
		return plainHolder
	case row.Key[1] == holderRow:
		return decodeHolder(row.Key)
	case row.Key[1] == manifestRow:
		id, _ := binary.Uvarint(row.Key[2:])
		return generationID(id)
	default:
		return decodeGeneration(row).id
	}
}

// asGarbage returns g as a garbageRow that is not written yet.
func (g generation) asGarbage() generation {
	g.name, g.version, g.sequence = "", "", 0
	return g
}

// denial is the content of a denialRow.
type denial struct {
	key         string
	unixSeconds int64
	sequence    Sequence
}

// encodeRows returns the rows of d, whose key is at position.
func (d denial) encodeRows(position keyspace.Position) (rows [len(denialRanges)]base.Row) {
	row := append(binary.BigEndian.AppendUint64([]byte{0, denialRow}, uint64(d.unixSeconds)), d.key...)
	for index, keyRange := range denialRanges {
		rows[index] = base.Row{Position: keyRange.First + position>>16, Sequence: d.sequence, Key: row}
	}
	return rows
}

func decodeDenial(row base.Row) denial {
	return denial{key: string(row.Key[10:]), unixSeconds: int64(binary.BigEndian.Uint64(row.Key[2:])), sequence: row.Sequence}
}

func (d denial) getTime() time.Time { return time.Unix(d.unixSeconds, 0).UTC() }
