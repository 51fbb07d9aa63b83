package keyinput

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"

	"github.com/ipld/go-car/v2"
	"github.com/multiformats/go-multicodec"
)

const (
	// An index entry is a digest and then its section's offset in the payload.
	indexOffsetSize   = 8
	maxIndexEntrySize = indexOffsetSize + car.DefaultMaxAllowedSectionSize
	// indexHeaderSize covers the codec and the count of groups. indexBucketSize covers the headers of one group and one bucket.
	indexHeaderSize = 6
	indexBucketSize = 24
)

var (
	errInvalidIndex = errors.New("the index is damaged, or other data follows the payload")
	// errZeroedIndex is for a field of an index that is zero and cannot be.
	errZeroedIndex = errors.New("the index has zeros in place of its content")

	digestSeed = maphash.MakeSeed()
)

// digestSum summarizes digests regardless of their order.
type digestSum struct{ count, sum, hashCodeSum uint64 }

func (s *digestSum) addDigest(hashCode uint64, digest []byte) {
	s.hashCodeSum += hashCode
	s.count++
	s.sum += maphash.Bytes(digestSeed, digest)
}

// carIndex summarizes the index of a CAR v2 file, all of which go-car would hold in memory.
// An index has no checksum and may omit blocks, so it yields no key and only checks the payload.
type carIndex struct {
	header  car.Header
	entries digestSum
	// hashCode is that of the current group. An IndexSorted has none.
	hashCode uint64
	// lastOffset is the highest offset of a section in the file.
	lastOffset int64
}

// checkTrailer consumes what follows the payload of a v2 file, which must be its index and then zeros.
// An index that is truncated or zeroed is accepted if the payload is complete without its evidence.
func checkTrailer(input source, header car.Header, payload *carPayload) error {
	index, indexErr := carIndex{header: header}, errZeroedIndex
	if header.HasIndex() {
		indexErr = index.readEntries(input)
	}
	isTruncated := errors.Is(indexErr, io.EOF) || errors.Is(indexErr, io.ErrUnexpectedEOF)
	hasPadding := uint64(payload.sectionsEnd) < header.DataOffset+header.DataSize
	switch {
	case indexErr != nil && !isTruncated && !errors.Is(indexErr, errZeroedIndex):
		return indexErr
	case hasPadding && (indexErr != nil || index.lastOffset >= payload.sectionsEnd):
		return fmt.Errorf("the payload has zeros in place of blocks from byte %d, as in an unfinished download; %w", payload.sectionsEnd, ErrTruncated)
	case isTruncated:
		return nil
	case indexErr == nil && (index.contradicts(payload.all) || index.contradicts(payload.hashed)):
		return errors.New("the index and the blocks have different CIDs, so one of them is damaged")
	case indexErr != nil && header.HasIndex():
		remainingBytes := int64(header.IndexOffset) + payload.getMaxIndexSize() - input.getOffset()
		if err := input.skipBytes(max(remainingBytes, 0)); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	err := skipPadding(input, 0)
	if errors.Is(err, errNotPadding) {
		return errors.New("data follows the end of the CAR file; pass each file as its own argument")
	}
	return err
}

func (x *carIndex) contradicts(blocks digestSum) bool {
	hasOtherHashCodes := x.entries.hashCodeSum != 0 && x.entries.hashCodeSum != blocks.hashCodeSum
	return x.entries.count == blocks.count && (x.entries.sum != blocks.sum || hasOtherHashCodes)
}

// readEntries consumes an IndexSorted or a MultihashIndexSorted, and the padding before it.
func (x *carIndex) readEntries(input source) error {
	paddingSize := int64(x.header.IndexOffset) - input.getOffset()
	if paddingSize < 0 {
		return errInvalidIndex
	} else if err := input.skipBytes(paddingSize); err != nil {
		return err
	}
	codec, err := binary.ReadUvarint(input)
	switch {
	case err != nil:
		return err
	case multicodec.Code(codec) == multicodec.CarIndexSorted:
		return readCountedItems(input, x.readBucket)
	case multicodec.Code(codec) == multicodec.CarMultihashIndexSorted:
		return readCountedItems(input, func(input source) error {
			if err := binary.Read(input, binary.LittleEndian, &x.hashCode); err != nil {
				return err
			}
			return readCountedItems(input, x.readBucket)
		})
	case codec <= 1: // Either codec without its second byte.
		return errZeroedIndex
	}
	return errInvalidIndex
}

// readCountedItems consumes a count, and then that many items.
func readCountedItems(input source, readItem func(source) error) error {
	var count uint32
	err := binary.Read(input, binary.LittleEndian, &count)
	if err == nil && count == 0 {
		return errZeroedIndex
	}
	for ; err == nil && count > 0; count-- {
		err = readItem(input)
	}
	return err
}

// readBucket consumes the entries with one digest length.
func (x *carIndex) readBucket(input source) error {
	var bucket struct {
		EntrySize uint32
		TotalSize uint64
	}
	switch err := binary.Read(input, binary.LittleEndian, &bucket); {
	case err != nil:
		return err
	case bucket.EntrySize == 0 || bucket.TotalSize == 0:
		return errZeroedIndex
	case bucket.EntrySize < indexOffsetSize || uint64(bucket.EntrySize) > maxIndexEntrySize || bucket.TotalSize%uint64(bucket.EntrySize) != 0:
		return errInvalidIndex
	}
	entry, digestSize := make([]byte, bucket.EntrySize), bucket.EntrySize-indexOffsetSize
	for range bucket.TotalSize / uint64(bucket.EntrySize) {
		if _, err := io.ReadFull(input, entry); err != nil {
			return err
		}
		offset := binary.LittleEndian.Uint64(entry[digestSize:])
		if offset == 0 { // The payload's header is there.
			return errZeroedIndex
		} else if offset >= x.header.DataSize {
			return errInvalidIndex
		}
		x.entries.addDigest(x.hashCode, entry[:digestSize])
		x.lastOffset = max(x.lastOffset, int64(x.header.DataOffset+offset))
	}
	return nil
}
