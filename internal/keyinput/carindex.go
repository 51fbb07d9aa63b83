package keyinput

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ipld/go-car/v2"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"
)

const (
	// An index entry is a digest and then its section's offset in the payload.
	indexOffsetSize   = 8
	maxIndexEntrySize = 4096
)

var errInvalidIndex = errors.New("the index is invalid")

// carIndex streams the MultihashIndexSorted of a CAR v2 file. go-car would hold all of it in memory.
type carIndex struct {
	// file is nil without random access.
	file   *io.SectionReader
	header car.Header
}

// matchesPayload reports whether the file has an index that is well-formed, sorted, and agrees with the
// first and the last block. An index has no checksum, and a wrong one would make a sync remove keys.
func (x carIndex) matchesPayload(firstSectionOffset int64) bool {
	if x.file == nil || !x.header.HasIndex() {
		return false
	}
	type entry struct {
		key    multihash.Multihash
		offset int64
	}
	var first, last entry
	err := x.visitEntries(func(key multihash.Multihash, offset int64) error {
		if first.key == nil || offset < first.offset {
			first = entry{key, offset}
		}
		if offset > last.offset {
			last = entry{key, offset}
		}
		return nil
	})
	if err != nil || first.offset != firstSectionOffset {
		return false
	}
	var sectionEnd int64
	for _, expected := range []entry{first, last} {
		section := newSource(io.NewSectionReader(x.file, expected.offset, x.file.Size()-expected.offset), nil)
		section.raw.hasSeeked = true
		if key, err := skipSection(section); err != nil || !bytes.Equal(key, expected.key) {
			return false
		}
		sectionEnd = expected.offset + section.getOffset()
	}
	return uint64(sectionEnd) == x.header.DataOffset+x.header.DataSize
}

// visitEntries calls visit with each key and the offset of its section in the file.
func (x carIndex) visitEntries(visit func(key multihash.Multihash, offset int64) error) error {
	start := int64(x.header.IndexOffset)
	input := bufio.NewReaderSize(io.NewSectionReader(x.file, start, max(x.file.Size()-start, 0)), bufferSize)
	codec, err := binary.ReadUvarint(input)
	if err != nil || multicodec.Code(codec) != multicodec.CarMultihashIndexSorted {
		return errors.Join(errInvalidIndex, err)
	}
	var hashCodeCount uint32
	err = binary.Read(input, binary.LittleEndian, &hashCodeCount)
	for ; err == nil && hashCodeCount > 0; hashCodeCount-- {
		var group struct {
			HashCode    uint64
			BucketCount uint32
		}
		err = binary.Read(input, binary.LittleEndian, &group)
		for ; err == nil && group.BucketCount > 0; group.BucketCount-- {
			err = x.visitBucket(input, group.HashCode, visit)
		}
	}
	if _, nextErr := input.Peek(1); err == nil && !errors.Is(nextErr, io.EOF) {
		return errors.Join(errInvalidIndex, nextErr) // A damaged count has hidden entries.
	}
	return err
}

// visitBucket visits the entries with one hash function and one digest length.
func (x carIndex) visitBucket(input io.Reader, hashCode uint64, visit func(multihash.Multihash, int64) error) error {
	var bucket struct {
		EntrySize uint32
		TotalSize uint64
	}
	if err := binary.Read(input, binary.LittleEndian, &bucket); err != nil {
		return err
	}
	if bucket.EntrySize < indexOffsetSize || bucket.EntrySize > maxIndexEntrySize || bucket.TotalSize%uint64(bucket.EntrySize) != 0 {
		return errInvalidIndex
	}
	entry, digestSize := make([]byte, bucket.EntrySize), bucket.EntrySize-indexOffsetSize
	var previous []byte
	for range bucket.TotalSize / uint64(bucket.EntrySize) {
		if _, err := io.ReadFull(input, entry); err != nil {
			return err
		}
		key, err := multihash.Encode(entry[:digestSize], hashCode)
		offset := binary.LittleEndian.Uint64(entry[digestSize:])
		if err != nil || offset >= x.header.DataSize || bytes.Compare(key, previous) < 0 {
			return errInvalidIndex
		}
		if err := visit(key, int64(x.header.DataOffset+offset)); err != nil {
			return err
		}
		previous = key
	}
	return nil
}
