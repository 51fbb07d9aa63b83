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
	// content is valid until the next section is read.
	content *io.SectionReader
}

// carPayload reads the sections of one CAR file, and summarizes them for checkTrailer.
type carPayload struct {
	input source
	// end is the offset at which the payload ends, or 0 if it ends with the input.
	end int64
	// sectionsEnd is the offset after the last section.
	sectionsEnd int64
	// hashed leaves out the identity blocks, as most indexes do.
	all, hashed digestSum
	digestBytes int64
	// hashFormats has each pair of a hash code and a digest length.
	hashFormats map[[2]uint64]bool
	// buffer holds the current block of an input without random access.
	buffer []byte
}

// visitSections consumes the payload, and visits the key of each complete block.
func (p *carPayload) visitSections(visit func(multihash.Multihash) error) error {
	p.hashFormats = map[[2]uint64]bool{}
	var last carSection
	for {
		p.sectionsEnd = p.input.getOffset()
		hasNext, err := p.hasNextSection()
		if last.cid.Defined() {
			// Zeros that reach the end of the payload may have begun inside its last block, or inside that block's CID.
			mayBeZeroed := p.input.getOffset() > p.sectionsEnd || bytes.HasSuffix(last.cid.Hash(), []byte{0})
			if !hasNext && mayBeZeroed && (err == nil || errors.Is(explainEOF(err), ErrTruncated)) {
				if err := last.checkZeroTail(); err != nil {
					return err
				}
			}
			if err := visit(last.cid.Hash()); err != nil {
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
	if p.end != 0 && p.input.getOffset() == p.end {
		return false, nil
	}
	switch next, err := p.input.Peek(1); {
	case errors.Is(err, io.EOF) && p.end == 0:
		return false, nil
	case err != nil:
		return false, err
	case next[0] == 0:
		return false, skipPadding(p.input, p.end)
	}
	return true, nil
}

func (p *carPayload) readSection() (section carSection, err error) {
	length, err := binary.ReadUvarint(p.input)
	if err != nil {
		return section, err
	}
	// A damaged length could otherwise skip many blocks, or have a huge CID allocated.
	if length > car.DefaultMaxAllowedSectionSize {
		return section, fmt.Errorf("%w: it has %d bytes, the limit is %d", errSectionTooLarge, length, car.DefaultMaxAllowedSectionSize)
	}
	cidLength, blockCID, err := cid.CidFromReader(p.input)
	if err != nil {
		return section, err
	}
	offset, size := p.input.getOffset(), int(length)-cidLength
	if size < 0 {
		return section, fmt.Errorf("a section of %d bytes has a CID of %d bytes", length, cidLength)
	} else if p.end != 0 && offset+int64(size) > p.end {
		return section, fmt.Errorf("a block extends past the end of the payload at byte %d", p.end)
	}
	p.addBlock(blockCID)
	if file := p.input.raw.file; file != nil {
		return carSection{blockCID, io.NewSectionReader(file, offset, int64(size))}, p.input.skipBytes(int64(size))
	}
	p.buffer = slices.Grow(p.buffer[:0], size)[:size]
	_, err = io.ReadFull(p.input, p.buffer)
	return carSection{blockCID, io.NewSectionReader(bytes.NewReader(p.buffer), 0, int64(size))}, err
}

func (p *carPayload) addBlock(blockCID cid.Cid) {
	key, prefix := blockCID.Hash(), blockCID.Prefix()
	digest := key[len(key)-prefix.MhLength:]
	if p.all.addDigest(prefix.MhType, digest); prefix.MhType != multihash.IDENTITY {
		p.hashed.addDigest(prefix.MhType, digest)
	}
	p.digestBytes += int64(len(digest))
	p.hashFormats[[2]uint64{prefix.MhType, uint64(len(digest))}] = true
}

// getMaxIndexSize returns the size of an index with an entry for every section.
func (p *carPayload) getMaxIndexSize() int64 {
	return indexHeaderSize + int64(len(p.hashFormats))*indexBucketSize + p.digestBytes + int64(p.all.count)*indexOffsetSize
}

// checkZeroTail fails if the block ends in a zero and does not have the hash of its CID.
func (s carSection) checkZeroTail() error {
	content, err := io.ReadAll(s.content)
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
func skipPadding(input source, payloadEnd int64) error {
	remainingBytes := int64(math.MaxInt64)
	if payloadEnd != 0 {
		remainingBytes = payloadEnd - input.getOffset()
	}
	for remainingBytes > 0 {
		chunk, err := input.Peek(int(min(remainingBytes, bufferSize)))
		if bytes.Count(chunk, []byte{0}) != len(chunk) {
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
