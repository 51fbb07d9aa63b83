package keyinput

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/multiformats/go-multihash"
)

// carPrefixLength covers a CAR header's length, its CBOR map tag and its first field name.
const carPrefixLength = 13

// errStopped ends a visit whose consumer needs no more keys.
var errStopped = errors.New("stopped")

func isCAR(prefix []byte) bool {
	_, varintLength := binary.Uvarint(prefix)
	if varintLength <= 0 {
		return false
	}
	header := prefix[varintLength:]
	return bytes.HasPrefix(prefix, car.Pragma) ||
		bytes.HasPrefix(header, []byte("\xa2\x65roots")) || bytes.HasPrefix(header, []byte("\xa2\x67version"))
}

// readCAR returns the key of every block of a CAR v1 or v2 file.
func readCAR(input source, options Options) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		err := visitCAR(input, options, func(key multihash.Multihash) error {
			key, err := checkKey(key)
			if err == nil && !yield(key, nil) {
				return errStopped
			}
			return err
		})
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("unexpected end of file; %w", ErrTruncated)
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, fmt.Errorf("invalid CAR file at byte %d: %w", input.getOffset(), err))
		}
	}
}

func visitCAR(input source, options Options, visit func(multihash.Multihash) error) error {
	v2Header := peekV2Header(input)
	// NewBlockReader consumes exactly the headers. Its SkipNext cannot seek in a v2 file or detect every truncation.
	header, err := car.NewBlockReader(input)
	if err != nil {
		return err
	}
	if options.RootsOnly && len(header.Roots) == 0 {
		return errors.New("the header lists no roots")
	}
	isRoot := map[string]bool{}
	for _, root := range header.Roots {
		isRoot[string(root.Hash())] = true
	}
	visitBlock := func(key multihash.Multihash) error {
		if options.OnRoot != nil && isRoot[string(key)] {
			options.OnRoot(key)
		}
		return visit(key)
	}
	if options.RootsOnly {
		for _, root := range header.Roots {
			if err := visitBlock(root.Hash()); err != nil {
				return err
			}
		}
		return nil
	}
	if index := (carIndex{input.raw.file, v2Header}); index.matchesPayload(input.getOffset()) {
		input.raw.advanceOffset(index.file.Size() - input.raw.offset)
		return index.visitEntries(func(key multihash.Multihash, _ int64) error { return visitBlock(key) })
	}
	return visitSections(input, int64(v2Header.DataOffset+v2Header.DataSize), visitBlock)
}

// visitSections visits the blocks up to the offset payloadEnd or, if that is 0, up to the end of input.
func visitSections(input source, payloadEnd int64, visit func(multihash.Multihash) error) error {
	for payloadEnd == 0 || input.getOffset() != payloadEnd {
		next, err := input.Peek(1)
		if errors.Is(err, io.EOF) && payloadEnd == 0 {
			return nil
		} else if err != nil {
			return err
		}
		if next[0] == 0 {
			return skipPadding(input, payloadEnd)
		}
		key, err := skipSection(input)
		if err != nil {
			return err
		}
		if payloadEnd != 0 && input.getOffset() > payloadEnd {
			return fmt.Errorf("a block extends past the end of the payload at byte %d", payloadEnd)
		}
		if err := visit(key); err != nil {
			return err
		}
	}
	return nil
}

// skipSection consumes one section, and returns the key of its block.
func skipSection(input source) (multihash.Multihash, error) {
	length, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, err
	}
	// A damaged length could otherwise skip many blocks, or have a huge CID allocated.
	if length > car.DefaultMaxAllowedSectionSize {
		return nil, fmt.Errorf("a section has %d bytes, the limit is %d", length, car.DefaultMaxAllowedSectionSize)
	}
	cidLength, blockCID, err := cid.CidFromReader(input)
	if err != nil {
		return nil, err
	}
	if uint64(cidLength) > length {
		return nil, fmt.Errorf("a section of %d bytes has a CID of %d bytes", length, cidLength)
	}
	return blockCID.Hash(), input.skipBytes(int64(length) - int64(cidLength))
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
			return errors.New("data follows a run of zeros, so the zeros are damage and not padding")
		}
		if errors.Is(err, io.EOF) && payloadEnd == 0 {
			return nil
		} else if err != nil {
			return err
		}
		_, _ = input.Discard(len(chunk)) // Buffered bytes are discarded without an error.
		remainingBytes -= int64(len(chunk))
	}
	return nil
}

// peekV2Header returns the header of a v2 file, or the zero value.
func peekV2Header(input source) (header car.Header) {
	prefix, _ := input.Peek(car.PragmaSize + car.HeaderSize) // car.NewBlockReader reports a short header.
	encoded, isV2 := bytes.CutPrefix(prefix, car.Pragma)
	if _, err := header.ReadFrom(bytes.NewReader(encoded)); !isV2 || err != nil {
		return car.Header{}
	}
	return header
}
