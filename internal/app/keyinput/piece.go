package keyinput

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
)

// An aggregated Filecoin piece (FRC-0058) is CAR files that are padded with zeros, and then an index of these
// segments. Its offsets refer to the sealed form, which stores each 127 bytes as four numbers of 32 bytes.
const (
	pieceChunkSize  = 127
	sealedChunkSize = 128
	sealedWordSize  = 32
	sealedWordBits  = 254
	// A segmentEntry is a commitment, an offset, a size and a checksum.
	segmentEntrySize    = 64
	segmentOffsetStart  = 32
	segmentChecksumSize = 16
)

var errPieceWithoutIndex = fmt.Errorf("a second CAR file follows the first, but no segment index follows them; pass each file as its own argument, or, if this is a Filecoin piece, %w", ErrTruncated)

type segmentEntry []byte

// decodeSegmentEntries returns the two entries of a chunk of an index.
func decodeSegmentEntries(chunk []byte) (entries [2]segmentEntry) {
	bigEndian := slices.Clone(chunk)
	slices.Reverse(bigEndian)
	bits, sealed := new(big.Int).SetBytes(bigEndian), make([]byte, sealedChunkSize)
	wordLimit := new(big.Int).Lsh(big.NewInt(1), sealedWordBits)
	for word := range slices.Chunk(sealed, sealedWordSize) {
		_, low := bits.DivMod(bits, wordLimit, new(big.Int))
		slices.Reverse(low.FillBytes(word))
	}
	return [2]segmentEntry{sealed[:segmentEntrySize], sealed[segmentEntrySize:]}
}

func (e segmentEntry) isValid() bool {
	fields, checksum := e[:segmentEntrySize-segmentChecksumSize], e[segmentEntrySize-segmentChecksumSize:]
	expected := sha256.Sum256(slices.Concat(fields, make([]byte, segmentChecksumSize)))
	expected[segmentChecksumSize-1] &= 0b0011_1111
	return bytes.Equal(expected[:segmentChecksumSize], checksum)
}

// getOffset returns the offset of the entry's segment in the piece.
func (e segmentEntry) getOffset() int64 {
	return int64(binary.LittleEndian.Uint64(e[segmentOffsetStart:]) / sealedChunkSize * pieceChunkSize)
}

// isAtSegmentOrIndex reports whether a further segment of a piece, or its index, is next in input.
func isAtSegmentOrIndex(input source) bool {
	if input.getOffset()%pieceChunkSize != 0 {
		return false
	}
	chunk, _ := input.Peek(pieceChunkSize) // The next read reports an error.
	return len(chunk) == pieceChunkSize && (isCARv1(chunk) || decodeSegmentEntries(chunk)[0].isValid())
}

// checkSegmentIndex consumes the index of a piece. It fails if that lists a segment which starts at none of carOffsets.
func checkSegmentIndex(input source, carOffsets []int64) error {
	for chunk := make([]byte, pieceChunkSize); ; {
		if _, err := io.ReadFull(input, chunk); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if countLeadingZeros(chunk) == len(chunk) {
			continue
		}
		for _, entry := range decodeSegmentEntries(chunk) {
			switch _, isRead := slices.BinarySearch(carOffsets, entry.getOffset()); {
			case countLeadingZeros(entry) == len(entry):
			case !entry.isValid():
				return errors.New("the segment index is damaged, or other data follows it")
			case !isRead:
				return fmt.Errorf("the segment index lists a segment at byte %d, where no CAR file starts", entry.getOffset())
			}
		}
	}
}
