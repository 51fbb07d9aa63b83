package keyinput

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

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
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, fmt.Errorf("invalid CAR file at byte %d: %w", input.getOffset(), explainEOF(err)))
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
	// hasBlock has an entry for each root.
	hasBlock := map[string]bool{}
	for _, root := range header.Roots {
		hasBlock[string(root.Hash())] = false
	}
	visitBlock := func(key multihash.Multihash) error {
		if _, isRoot := hasBlock[string(key)]; isRoot {
			if hasBlock[string(key)] = true; options.OnRoot != nil {
				options.OnRoot(key)
			}
		}
		return visit(key)
	}
	if options.RootsOnly {
		for _, root := range header.Roots {
			if err := visitBlock(root.Hash()); err != nil {
				return err
			}
		}
		// The rest may be another file with its own roots, or have a checksum that covers these. A truncation loses none.
		err := visitPayload(input, v2Header, func(multihash.Multihash) error { return nil })
		if errors.Is(explainEOF(err), ErrTruncated) || errors.Is(err, errSectionTooLarge) {
			return nil
		}
		return err
	}
	// The header of a v2 file has the payload's size, which shows that no block is missing.
	if err := visitPayload(input, v2Header, visitBlock); err != nil || header.Version == 2 || options.OnMissingRoot == nil {
		return err
	}
	for _, root := range header.Roots {
		if !hasBlock[string(root.Hash())] && !isPlaceholderRoot(root) {
			options.OnMissingRoot(root.Hash(), fmt.Errorf("%w %s; %w", ErrMissingRoot, root, ErrTruncated))
		}
	}
	return nil
}

// visitPayload visits the blocks after the headers, and consumes the rest of input. v2Header is zero for a v1 file.
func visitPayload(input source, v2Header car.Header, visit func(multihash.Multihash) error) error {
	payload := carPayload{input: input, end: int64(v2Header.DataOffset + v2Header.DataSize)}
	if err := payload.visitSections(visit); err != nil || payload.end == 0 {
		return err
	}
	return checkTrailer(input, v2Header, &payload)
}

// isPlaceholderRoot matches an identity CID and the CID of no bytes, which writers put in the header of a file without a root.
func isPlaceholderRoot(root cid.Cid) bool {
	empty, _ := root.Prefix().Sum(nil) // An unknown hash function gives cid.Undef.
	return root.Prefix().MhType == multihash.IDENTITY || root.Equals(empty)
}

func explainEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("unexpected end of file; %w", ErrTruncated)
	}
	return err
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
