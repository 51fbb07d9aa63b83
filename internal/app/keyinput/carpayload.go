package keyinput

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/multiformats/go-multihash"
)

var (
	errNotPadding      = errors.New("data follows a run of zeros, so the zeros are damage and not padding")
	errSectionTooLarge = errors.New("a section is too large")
)

// carSection is one block of a CAR file.
type carSection struct {
	cid cid.Cid
	// key is the multihash of cid.
	key multihash.Multihash
	// The size bytes of content at offset are the block, until the next section is read. content is nil if the block has been checked against cid.
	content      io.ReaderAt
	offset, size int64
}

// carPayload reads the sections of one CAR file, and summarizes them for checkTrailer.
type carPayload struct {
	input source
	// v2Header is zero for a v1 file.
	v2Header car.Header
	// entities, unless nil, gets the links of the blocks.
	entities *entityFilter
	// end is the offset at which the payload ends, or 0 if it ends with the input or its segment of a piece.
	end int64
	// sectionsEnd is the offset after the last section.
	sectionsEnd int64
	// hashed leaves out the identity blocks, as most indexes do.
	all, hashed digestSum
	digestBytes int64
	// hashFormats has each pair of a hash code and a digest length.
	hashFormats map[[2]uint64]bool
	lastFormat  [2]uint64
	// buffer holds the current block of an input without random access.
	buffer []byte
}

// visitBlocks visits the blocks after the headers, and consumes the rest of the file.
func (p *carPayload) visitBlocks(visit func(carSection) error) error {
	p.end = int64(p.v2Header.DataOffset + p.v2Header.DataSize)
	if err := p.visitSections(visit); err != nil || p.end == 0 {
		return err
	}
	return checkTrailer(p.input, p.v2Header, p)
}

// visitSections consumes the payload, and visits each complete block.
func (p *carPayload) visitSections(visit func(carSection) error) error {
	p.hashFormats = map[[2]uint64]bool{}
	var last carSection
	for {
		p.sectionsEnd = p.input.getOffset()
		hasNext, err := p.hasNextSection()
		if last.cid.Defined() {
			// Zeros that reach the end of the payload may have begun inside its last block, or inside that block's CID.
			mayBeZeroed := p.input.getOffset() > p.sectionsEnd || last.key[len(last.key)-1] == 0
			if !hasNext && mayBeZeroed && last.content != nil && (err == nil || errors.Is(explainEOF(err), ErrTruncated)) {
				if err := last.checkZeroTail(); err != nil {
					return err
				}
			}
			if err := visit(last); err != nil {
				return err
			}
		}
		if !hasNext {
			return err
		}
		if last, err = p.readSection(); err != nil {
			return err
		}
	}
}

// hasNextSection reports whether a section follows. Otherwise it consumes the padding.
func (p *carPayload) hasNextSection() (bool, error) {
	if p.end != 0 && p.input.getOffset() == p.end || p.end == 0 && isAtSegmentOrIndex(p.input) {
		return false, nil
	}
	switch next, err := p.input.Peek(1); {
	case errors.Is(err, io.EOF) && p.end == 0:
		return false, nil
	case err != nil:
		return false, err
	case next[0] == 0:
		if err := skipPadding(p.input, p.end); !errors.Is(err, errNotPadding) || p.end != 0 || !isAtSegmentOrIndex(p.input) {
			return false, err
		}
		return false, nil
	}
	return true, nil
}

func (p *carPayload) readSection() (section carSection, err error) {
	length, err := binary.ReadUvarint(p.input)
	if err != nil {
		return section, err
	}
	if length > car.DefaultMaxAllowedSectionSize {
		return p.readLargeSection(length)
	}
	blockCID, err := p.readCID()
	if err != nil {
		return section, err
	}
	cidLength := blockCID.ByteLen()
	offset, size := p.input.getOffset(), int(length)-cidLength
	if size < 0 {
		return section, fmt.Errorf("a section of %d bytes has a CID of %d bytes", length, cidLength)
	} else if p.end != 0 && offset+int64(size) > p.end {
		return section, fmt.Errorf("a block extends past the end of the payload at byte %d", p.end)
	}
	section = p.addBlock(blockCID)
	section.size = int64(size)
	hasLinks := p.entities != nil && mayHaveLinks(blockCID, size, p.input)
	if file := p.input.raw.file; file != nil && !hasLinks {
		section.content, section.offset = file, offset
		return section, p.input.skipBytes(int64(size))
	}
	p.buffer = slices.Grow(p.buffer[:0], size)[:size]
	if _, err = io.ReadFull(p.input, p.buffer); err == nil && hasLinks {
		p.entities.addLinks(blockCID, p.buffer)
	}
	section.content = bytes.NewReader(p.buffer)
	return section, err
}

// readCID parses a buffered CID in place. cid.CidFromReader allocates several buffers.
func (p *carPayload) readCID() (cid.Cid, error) {
	buffered, _ := p.input.Peek(p.input.Buffered())
	if size, parsed, err := cid.CidFromBytes(buffered); err == nil {
		_, err = p.input.Discard(size)
		return parsed, err
	}
	_, parsed, err := cid.CidFromReader(p.input)
	return parsed, err
}

// readLargeSection accepts a section, as of a chain snapshot, only if its block has the hash of its CID. A damaged length could otherwise skip many blocks.
func (p *carPayload) readLargeSection(length uint64) (carSection, error) {
	content := &io.LimitedReader{R: p.input, N: int64(min(length, math.MaxInt64))}
	_, blockCID, err := cid.CidFromReader(content)
	if err == nil && blockCID.Prefix().MhType != multihash.IDENTITY && (p.end == 0 || content.N <= p.end-p.input.getOffset()) {
		actual, _ := multihash.SumStream(content, blockCID.Prefix().MhType, blockCID.Prefix().MhLength) // An error gives no hash.
		if content.N == 0 && blockCID.Prefix().MhLength > 0 && bytes.Equal(actual, blockCID.Hash()) {
			return p.addBlock(blockCID), nil
		}
	}
	return carSection{}, fmt.Errorf("%w: it has %d bytes, and a block of over %d must match its CID", errSectionTooLarge, length, car.DefaultMaxAllowedSectionSize)
}

// addBlock returns the section of blockCID without its content.
func (p *carPayload) addBlock(blockCID cid.Cid) carSection {
	key := blockCID.Hash()
	hashCode, codeSize := binary.Uvarint(key)
	digestSize, _ := binary.Uvarint(key[codeSize:])
	digest := key[len(key)-int(digestSize):]
	if p.all.addDigest(hashCode, digest); hashCode != multihash.IDENTITY {
		p.hashed.addDigest(hashCode, digest)
	}
	p.digestBytes += int64(len(digest))
	if format := [2]uint64{hashCode, digestSize}; format != p.lastFormat || len(p.hashFormats) == 0 {
		p.hashFormats[format], p.lastFormat = true, format
	}
	return carSection{cid: blockCID, key: key}
}

// getMaxIndexSize returns the size of an index with an entry for every section.
func (p *carPayload) getMaxIndexSize() int64 {
	return indexHeaderSize + int64(len(p.hashFormats))*indexBucketSize + p.digestBytes + int64(p.all.count)*indexOffsetSize
}

// checkZeroTail fails if the block ends in a zero and does not have the hash of its CID.
func (s carSection) checkZeroTail() error {
	content, err := io.ReadAll(io.NewSectionReader(s.content, s.offset, s.size))
	if err != nil || len(content) > 0 && content[len(content)-1] != 0 {
		return err
	}
	// A block whose hash function is not implemented cannot be checked. An empty digest matches any content.
	actual, err := s.cid.Prefix().Sum(content)
	if err == nil && !actual.Equals(s.cid) || s.cid.Prefix().MhLength == 0 && len(content) > 0 {
		return fmt.Errorf("the last block ends in zeros and does not match its CID, as in an unfinished download; %w", ErrTruncated)
	}
	return nil
}

// skipPadding checks that only zeros remain. Otherwise the zeros are a damaged range, after which blocks would be lost.
// With errNotPadding it leaves input at the start of the piece chunk that has other data, if that lies ahead.
func skipPadding(input source, payloadEnd int64) error {
	remainingBytes := int64(math.MaxInt64)
	if payloadEnd != 0 {
		remainingBytes = payloadEnd - input.getOffset()
	}
	for remainingBytes > 0 {
		chunk, err := input.Peek(int(min(remainingBytes, bufferSize-(input.getOffset()+bufferSize)%pieceChunkSize)))
		if zeroCount := int64(countLeadingZeros(chunk)); zeroCount < int64(len(chunk)) {
			_, _ = input.Discard(int(max(zeroCount-(input.getOffset()+zeroCount)%pieceChunkSize, 0)))
			return errNotPadding
		}
		_, _ = input.Discard(len(chunk)) // Buffered bytes are discarded without an error.
		if errors.Is(err, io.EOF) && payloadEnd == 0 {
			return nil
		} else if err != nil {
			return err
		}
		remainingBytes -= int64(len(chunk))
	}
	return nil
}

func countLeadingZeros(data []byte) int {
	if bytes.Count(data, []byte{0}) == len(data) { // Count is vectorized, and TrimLeft is not.
		return len(data)
	}
	return len(data) - len(bytes.TrimLeft(data, "\x00"))
}
