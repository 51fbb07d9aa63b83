package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// The second byte of a catalog row is its kind.
const (
	// holderRow says that a dataset, or a plain Put, holds a key. It has the key's position.
	holderRow = base.CatalogMarker + iota
	// manifestRow is one chunk of a manifest.
	manifestRow
	// datasetRow, garbageRow and stagedRow are records.
	datasetRow
	garbageRow
	denialRow
	stagedRow
	// decisionRow is the last decided generation of a name.
	decisionRow
	// logIndexRow is the index of the last applied entry of a denial log.
	logIndexRow
	// listedDenialRow is a denialRow that a denylist has caused.
	listedDenialRow
	// receiptRow lists the calls of a recent commit of a shard.
	receiptRow
	// homeRow is a HomeRecord.
	homeRow
)

// ID identifies a holder or a manifest. No ID is used twice, but a holder has that of its first manifest.
type ID uint64

// plainHolder is the holder of a key that a plain Put has saved. It has a row only while a dataset holds that key too.
const plainHolder ID = 0

// The rows without a key's position have the same positions in every scope. Each range is within the first or the last partition.
var (
	// datasetRange holds every datasetRow and decisionRow, and pendingRange every stagedRow and garbageRow.
	datasetRange = keyspace.Range{First: 0, Last: 0xffff}
	pendingRange = keyspace.Range{First: 0x1_0000, Last: 0x1_ffff}
	recordRange  = keyspace.Range{First: datasetRange.First, Last: pendingRange.Last}
	// receiptRange is read with the records, and homeRange only by name or in a listing.
	receiptRange = pendingRange
	homeRange    = keyspace.Range{First: 0x3_0000, Last: 0x3_ffff}
	// DenialRanges each hold every denial, so that one damaged file loses none.
	DenialRanges = [2]keyspace.Range{{First: 0x2_0000, Last: 0x2_ffff}, {First: 0xffff_0000, Last: 0xffff_ffff}}
)

// RecordPartition is the partition of the records.
const RecordPartition base.Partition = 0

// suffix is the 48 bits of a key's Kademlia ID that follow its position.
type suffix [6]byte

func computeSuffix(key []byte) suffix {
	digest := sha256.Sum256(key)
	return suffix(digest[keyspace.PositionBits/8:])
}

// keyID identifies a key in holder rows and manifests.
type keyID struct {
	position keyspace.Position
	suffix   suffix
	// isPositionOnly marks an entry of a manifest of format 2. It stands for all keys at position.
	isPositionOnly bool
}

const keyIDSize = 4 + len(suffix{})

func compareKeyIDs(a, b keyID) int {
	if a.position != b.position {
		return cmp.Compare(a.position, b.position)
	}
	return slices.Compare(a.suffix[:], b.suffix[:])
}

const (
	holderPrefixSize = 2 + len(suffix{})
	maxHolderRowSize = holderPrefixSize + binary.MaxVarintLen64
)

func appendHolderPrefix(row []byte, held suffix) []byte {
	return append(append(row, 0, holderRow), held[:]...)
}

func appendHolderRow(row []byte, held suffix, holder ID) []byte {
	return binary.AppendUvarint(appendHolderPrefix(row, held), uint64(holder))
}

func isHolderRow(row []byte) bool { return base.IsCatalogRow(row) && row[1] == holderRow }

func decodeHolder(row []byte) (held suffix, holder ID) {
	id, _ := binary.Uvarint(row[holderPrefixSize:])
	return suffix(row[2:]), ID(id)
}

// chunkKind tells how the keys of a manifestRow relate to the content that their manifest replaced.
type chunkKind byte

const (
	addedKeys chunkKind = iota
	keptKeys
)

// maxChunkKeys keeps a manifestRow at half of a table's block.
const maxChunkKeys = 400

// locateChunk returns the position and the prefix of one manifestRow.
func locateChunk(layout base.Layout, manifest ID, chunkIndex uint64) (keyspace.Position, []byte) {
	prefix := binary.AppendUvarint(binary.AppendUvarint([]byte{0, manifestRow}, uint64(manifest)), chunkIndex)
	return layout.MapIntoScope(keyspace.Position(xxhash.Sum64(prefix))), prefix
}

func encodeChunk(layout base.Layout, manifest ID, chunkIndex uint64, kind chunkKind, keys []keyID) base.Row {
	position, row := locateChunk(layout, manifest, chunkIndex)
	row = append(slices.Grow(row, 1+len(keys)*keyIDSize), byte(kind))
	for _, key := range keys {
		row = append(binary.BigEndian.AppendUint32(row, uint32(key.position)), key.suffix[:]...)
	}
	return base.Row{Position: position, Key: row}
}

// appendChunkKeys decodes what follows the prefix of a manifestRow. In format 2 that is positions alone, so its length is even.
func appendChunkKeys(keys []keyID, body []byte) ([]keyID, chunkKind) {
	if len(body)%2 == 0 {
		for encoded := range slices.Chunk(body, 4) {
			keys = append(keys, keyID{position: keyspace.Position(binary.BigEndian.Uint32(encoded)), isPositionOnly: true})
		}
		return keys, addedKeys
	}
	for encoded := range slices.Chunk(body[1:], keyIDSize) {
		keys = append(keys, keyID{position: keyspace.Position(binary.BigEndian.Uint32(encoded)), suffix: suffix(encoded[4:])})
	}
	return keys, chunkKind(body[0])
}

// releaseMode tells which holds the drain of a garbage record drops. It always deletes the manifest.
type releaseMode uint64

const (
	// releaseHolder drops every hold, because the holder has ended. With the other modes it is still that of a dataset.
	releaseHolder releaseMode = iota
	// releaseAdded drops the holds on the manifest's addedKeys.
	releaseAdded
	releaseNone
)

// record is the content of a datasetRow, a stagedRow or a garbageRow.
type record struct {
	kind          byte
	name, version string
	// manifest has chunkCount rows, which list keyCount keys.
	manifest, holder     ID
	keyCount, chunkCount uint64
	// startCommit is the last commit before the holder's first key.
	startCommit base.Sequence
	// hasUnlistedHolds tells that damage has left holds that no manifest lists.
	hasUnlistedHolds bool

	// release and nameHash describe garbage. nameHash is 0 in format 2.
	release  releaseMode
	nameHash uint64

	// generation, droppedChunkCount and isStaged describe a stagedRow. The manifest getDroppedManifest
	// lists the keys that its commit releases. isStaged tells that it has all of its input.
	generation, droppedChunkCount uint64
	isStaged                      bool

	// sequence is that of its row, or 0 if it has none.
	sequence base.Sequence
}

// isDifference reports whether r took over the holder of an earlier content.
func (r record) isDifference() bool { return r.holder != r.manifest }

func (r record) getDroppedManifest() ID { return r.manifest + 1 }

// asGarbage returns r as a garbageRow that is not written yet.
func (r record) asGarbage(release releaseMode) record {
	return record{
		kind: garbageRow, manifest: r.manifest, holder: r.holder, keyCount: r.keyCount, chunkCount: r.chunkCount, startCommit: r.startCommit,
		hasUnlistedHolds: r.hasUnlistedHolds && release == releaseHolder, release: release, nameHash: hashName(r.name),
	}
}

func hashName(name string) uint64 { return xxhash.Sum64String(name) }

func appendText(row []byte, text string) []byte {
	return append(binary.AppendUvarint(row, uint64(len(text))), text...)
}

func appendIntegers(row []byte, values ...uint64) []byte {
	for _, value := range values {
		row = binary.AppendUvarint(row, value)
	}
	return row
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// locateName returns the position and the prefix of the datasetRow or the decisionRow of name.
func locateName(kind byte, name string) (keyspace.Position, []byte) {
	return datasetRange.First + keyspace.Position(uint16(hashName(name))), appendText([]byte{0, kind}, name)
}

// encodeRow omits the fields of format 3 if they have the values that format 2 implies, so that it reproduces such a row for its deletion.
func (r record) encodeRow() base.Row {
	position, row := locateName(r.kind, r.name)
	if r.kind != datasetRow {
		position = pendingRange.First + keyspace.Position(uint16(r.manifest))
	}
	row = appendText(appendIntegers(row, uint64(r.manifest), r.keyCount, r.chunkCount, uint64(r.startCommit)), r.version)
	extension := []uint64{
		uint64(r.manifest - r.holder), encodeBool(r.hasUnlistedHolds), uint64(r.release), r.nameHash, r.generation, r.droppedChunkCount, encodeBool(r.isStaged),
	}
	if slices.Max(extension) > 0 {
		row = appendIntegers(row, extension...)
	}
	return base.Row{Position: position, Sequence: r.sequence, Key: row}
}

// fieldReader cuts the fields of a row. Integers past its end are 0.
type fieldReader []byte

func (f *fieldReader) cutInteger() uint64 {
	value, size := binary.Uvarint(*f)
	*f = (*f)[size:]
	return value
}

func (f *fieldReader) cutText() (text string) {
	length := f.cutInteger()
	text, *f = string((*f)[:length]), (*f)[length:]
	return text
}

func decodeRecord(row base.Row) record {
	fields := fieldReader(row.Key[2:])
	r := record{kind: row.Key[1], sequence: row.Sequence, name: fields.cutText(), manifest: ID(fields.cutInteger())}
	r.keyCount, r.chunkCount, r.startCommit = fields.cutInteger(), fields.cutInteger(), base.Sequence(fields.cutInteger())
	r.version = fields.cutText()
	r.holder, r.hasUnlistedHolds = r.manifest-ID(fields.cutInteger()), fields.cutInteger() > 0
	r.release, r.nameHash = releaseMode(fields.cutInteger()), fields.cutInteger()
	r.generation, r.droppedChunkCount, r.isStaged = fields.cutInteger(), fields.cutInteger(), fields.cutInteger() > 0
	return r
}

// DecodeID returns the highest ID that row uses, or 0.
func DecodeID(row base.Row) ID {
	if !base.IsCatalogRow(row.Key) {
		return 0
	}
	switch row.Key[1] {
	case holderRow:
		_, holder := decodeHolder(row.Key)
		return holder
	case manifestRow:
		manifest, _ := binary.Uvarint(row.Key[2:])
		return ID(manifest)
	case datasetRow, garbageRow, stagedRow:
		return slices.Max(decodeRecord(row).listIDs())
	default:
		return 0
	}
}

// listIDs returns the IDs whose rows belong to r.
func (r record) listIDs() []ID {
	switch {
	case !r.isDifference():
		return []ID{r.manifest}
	case r.kind == stagedRow:
		return []ID{r.holder, r.manifest, r.getDroppedManifest()}
	default:
		return []ID{r.holder, r.manifest}
	}
}

// lastDecision is the content of a decisionRow.
type lastDecision struct {
	name       string
	generation uint64
	decision   Decision
	sequence   base.Sequence
}

func (d lastDecision) encodeRow() base.Row {
	position, row := locateName(decisionRow, d.name)
	return base.Row{Position: position, Sequence: d.sequence, Key: appendIntegers(row, d.generation, uint64(d.decision))}
}

func decodeDecision(row base.Row) lastDecision {
	fields := fieldReader(row.Key[2:])
	return lastDecision{name: fields.cutText(), generation: fields.cutInteger(), decision: Decision(fields.cutInteger()), sequence: row.Sequence}
}

// denial is the content of a denialRow or a listedDenialRow.
type denial struct {
	key         string
	unixSeconds int64
	isFromList  bool
	sequence    base.Sequence
}

// encodeRows returns both copies of d, whose key is at position.
func (d denial) encodeRows(position keyspace.Position) (rows [len(DenialRanges)]base.Row) {
	kind := byte(denialRow)
	if d.isFromList {
		kind = listedDenialRow
	}
	row := append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 10+len(d.key)), 0, kind), uint64(d.unixSeconds)), d.key...)
	for index, keyRange := range DenialRanges {
		rows[index] = base.Row{Position: keyRange.First + position>>16, Sequence: d.sequence, Key: row}
	}
	return rows
}

// IsDenialRow reports whether row is one copy of a denial.
func IsDenialRow(row base.Row) bool {
	return base.IsCatalogRow(row.Key) && (row.Key[1] == denialRow || row.Key[1] == listedDenialRow)
}

func decodeDenial(row base.Row) denial {
	return denial{key: string(row.Key[10:]), unixSeconds: int64(binary.BigEndian.Uint64(row.Key[2:])), isFromList: row.Key[1] == listedDenialRow, sequence: row.Sequence}
}

func (d denial) locateKey() keyspace.Position { return keyspace.Locate([]byte(d.key)) }

// logIndex is the content of a logIndexRow.
type logIndex struct {
	value    uint64
	sequence base.Sequence
}

// encodeRows returns both copies of index.
func (index logIndex) encodeRows() (rows [len(DenialRanges)]base.Row) {
	for copyIndex, keyRange := range DenialRanges {
		rows[copyIndex] = base.Row{Position: keyRange.First, Sequence: index.sequence, Key: appendIntegers([]byte{0, logIndexRow}, index.value)}
	}
	return rows
}

func decodeLogIndex(row base.Row) logIndex {
	fields := fieldReader(row.Key[2:])
	return logIndex{fields.cutInteger(), row.Sequence}
}

// NeedsFormat3 reports whether changes write a catalog row that a build of format 2 may misread.
func NeedsFormat3(changes memtable.SortedRun) bool {
	return slices.ContainsFunc(changes.Entries, func(e memtable.Entry) bool {
		if !e.IsCatalogRow() || e.IsDeletion() {
			return false
		}
		kind := e.GetKey(changes.Data)[1]
		return kind != holderRow && kind != denialRow
	})
}
