package keyinput

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	format "github.com/ipfs/go-ipld-format"
	"github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/klauspost/compress/zstd"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

// encodeCAR returns a CAR v1 file.
func encodeCAR(t testing.TB, roots []cid.Cid, content ...blocks.Block) []byte {
	var file bytes.Buffer
	writer, err := storage.NewWritable(&file, roots, car.WriteAsCarV1(true))
	require.NoError(t, err)
	for _, block := range content {
		require.NoError(t, writer.Put(t.Context(), block.Cid().KeyString(), block.RawData()))
	}
	return file.Bytes()
}

func newParent(t testing.TB, data []byte, children ...format.Node) format.Node {
	parent := merkledag.NodeWithData(data)
	for index, child := range children {
		require.NoError(t, parent.AddNodeLink(fmt.Sprint(index), child))
	}
	return parent
}

func newRawBlock(text string) format.Node { return merkledag.NewRawNode([]byte(text)) }

func listKeys(content ...blocks.Block) (keys []multihash.Multihash) {
	for _, block := range content {
		keys = append(keys, block.Cid().Hash())
	}
	return keys
}

func TestEntitiesSkipOnlyChunksInAnyOrder(t *testing.T) {
	fileData := unixfs.FilePBData(nil, 0)
	rawChunk, protobufChunk := newRawBlock("chunk"), newParent(t, unixfs.FilePBData(make([]byte, 4000), 4000))
	smallFile, linkedChunk, rootChunk, orphan := newRawBlock("also a file"), newRawBlock("also linked"), newRawBlock("also a root"), newRawBlock("its parent is elsewhere")
	branch := newParent(t, fileData, rawChunk, protobufChunk, newRawBlock("absent"))
	file := newParent(t, fileData, branch, smallFile, linkedChunk, rootChunk)
	directory := newParent(t, unixfs.FolderPBData(), file, smallFile)
	recordData := fmt.Appendf(nil, `{"a":[{"/":"%s"}]}`, linkedChunk.Cid())
	record, err := blocks.NewBlockWithCid(recordData, cid.NewCidV1(cid.DagJSON, blocks.NewBlock(recordData).Cid().Hash()))
	require.NoError(t, err)

	entities := []blocks.Block{directory, file, smallFile, linkedChunk, rootChunk, orphan, record}
	content, random := slices.Concat(entities, []blocks.Block{branch, rawChunk, protobufChunk}), rand.New(rand.NewPCG(1, 1))
	for range 50 {
		random.Shuffle(len(content), func(i, j int) { content[i], content[j] = content[j], content[i] })
		keys, err := readBothWays(t, encodeCAR(t, []cid.Cid{directory.Cid(), rootChunk.Cid()}, content...), Options{Select: SelectEntities})
		require.NoError(t, err)
		require.ElementsMatch(t, listKeys(entities...), keys)
	}
}

func TestEntitiesBeforeATruncationAreYielded(t *testing.T) {
	first := newRawBlock("first")
	file := encodeCAR(t, nil, first, newRawBlock("second"))
	keys, err := readBothWays(t, file[:len(file)-1], Options{Select: SelectEntities})
	require.ErrorIs(t, err, ErrTruncated)
	require.Equal(t, listKeys(first), keys)
}

func TestShardWithoutRootsHasNoRootKeys(t *testing.T) {
	callCount := 0
	keys, err := readBothWays(t, encodeCAR(t, nil, newRawBlock("a")), Options{Select: SelectRoots, OnRootlessCAR: func() { callCount++ }})
	require.NoError(t, err)
	require.Empty(t, keys)
	require.Equal(t, 2, callCount)
}

func TestLargeBlockMustMatchItsCID(t *testing.T) {
	content := []blocks.Block{merkledag.NewRawNode(bytes.Repeat([]byte{1, 0}, int(car.DefaultMaxAllowedSectionSize/2+1))), newRawBlock("next")}
	file := encodeCAR(t, nil, content...)
	keys, err := readBothWays(t, file, Options{})
	require.NoError(t, err)
	require.Equal(t, listKeys(content...), keys)

	file[len(file)/2]++
	_, err = readBothWays(t, file, Options{})
	require.ErrorIs(t, err, errSectionTooLarge)
}

func TestZstdCARIsReadAndItsTruncationIsNot(t *testing.T) {
	content := []blocks.Block{newRawBlock("a"), newRawBlock("b")}
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	file := encoder.EncodeAll(encodeCAR(t, nil, content...), nil)
	// Forest ends a snapshot with an index in a skippable frame.
	keys, err := readBothWays(t, slices.Concat(file, []byte("\x50\x2a\x4d\x18\x01\x00\x00\x00x")), Options{})
	require.NoError(t, err)
	require.Equal(t, listKeys(content...), keys)
	for length := 4; length < len(file); length++ {
		_, err = readBothWays(t, file[:length], Options{})
		require.ErrorIs(t, err, ErrTruncated, length)
	}
}

// encodePiece pads each of two segments to segmentSize, and appends their index.
func encodePiece(segmentSize int, segments ...[]byte) (piece []byte) {
	bits := new(big.Int)
	for index, segment := range segments {
		// A commitment may start with zeros.
		entry := append(make([]byte, 31), 1)
		entry = binary.LittleEndian.AppendUint64(entry, uint64(len(piece)/pieceChunkSize*sealedChunkSize))
		entry = binary.LittleEndian.AppendUint64(entry, uint64(segmentSize/pieceChunkSize*sealedChunkSize))
		checksum := sha256.Sum256(slices.Concat(entry, make([]byte, 16)))
		checksum[15] &= 63
		entry = append(entry, checksum[:16]...)
		for wordIndex, word := range [][]byte{entry[:32], entry[32:]} {
			slices.Reverse(word)
			bits.Or(bits, new(big.Int).Lsh(new(big.Int).SetBytes(word), uint(sealedWordBits*(2*index+wordIndex))))
		}
		piece = slices.Concat(piece, segment, make([]byte, segmentSize-len(segment)))
	}
	index := bits.FillBytes(make([]byte, 2*pieceChunkSize))
	slices.Reverse(index)
	return append(piece, index...)
}

func TestPieceYieldsTheKeysOfEverySegment(t *testing.T) {
	// Some of these sizes fill a segment exactly.
	for blockSize := 130; blockSize <= 157; blockSize++ {
		first, second := merkledag.NewRawNode(bytes.Repeat([]byte{1}, blockSize)), merkledag.NewRawNode(bytes.Repeat([]byte{2}, blockSize))
		for _, segmentSize := range []int{2 * pieceChunkSize, 512 * pieceChunkSize} {
			piece := encodePiece(segmentSize, encodeCAR(t, []cid.Cid{first.Cid()}, first), encodeCAR(t, []cid.Cid{second.Cid()}, second))
			for selection := range SelectRoots + 1 {
				keys, err := readBothWays(t, piece, Options{Select: selection})
				require.NoError(t, err)
				require.Equal(t, listKeys(first, second), keys)
			}
			_, err := readBothWays(t, piece[:2*segmentSize], Options{})
			require.ErrorIs(t, err, ErrTruncated)

			clear(piece[segmentSize : 2*segmentSize])
			_, err = readBothWays(t, piece, Options{})
			require.ErrorContains(t, err, "where no CAR file starts")
		}
	}
}
