package keyinput

import (
	"bytes"
	"cmp"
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

// isCAR reports whether an input that starts with prefix is a CAR file. It needs carPrefixLength bytes.
func isCAR(prefix []byte) bool { return bytes.HasPrefix(prefix, car.Pragma) || isCARv1(prefix) }

func isCARv1(prefix []byte) bool {
	_, varintLength := binary.Uvarint(prefix)
	if varintLength <= 0 {
		return false
	}
	header := prefix[varintLength:]
	return bytes.HasPrefix(header, []byte("\xa2\x65roots")) || bytes.HasPrefix(header, []byte("\xa2\x67version"))
}

// readCAR returns the selected keys of a CAR v1 or v2 file, or of a Filecoin piece of CAR v1 files.
func readCAR(input source, options Options) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		err := visitPiece(input, options, func(key multihash.Multihash) error {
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

// visitPiece visits each CAR file of input. There is only one, unless a segment index ends the input.
func visitPiece(input source, options Options, visit func(multihash.Multihash) error) error {
	for carOffsets := []int64{0}; ; carOffsets = append(carOffsets, input.getOffset()) {
		if err := visitCAR(input, options, visit); err != nil {
			return err
		}
		switch prefix, _ := input.Peek(carPrefixLength); {
		case isAtSegmentOrIndex(input) && !isCARv1(prefix):
			return checkSegmentIndex(input, carOffsets)
		case isAtSegmentOrIndex(input):
		case len(carOffsets) > 1:
			return errPieceWithoutIndex
		default:
			return nil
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
	// hasBlock has an entry for each root.
	hasBlock := map[string]bool{}
	for _, root := range header.Roots {
		hasBlock[string(root.Hash())] = false
	}
	visitKey := func(key multihash.Multihash) error {
		if _, isRoot := hasBlock[string(key)]; isRoot {
			if hasBlock[string(key)] = true; options.OnRoot != nil {
				options.OnRoot(key)
			}
		}
		return visit(key)
	}
	payload := carPayload{input: input, v2Header: v2Header}
	switch options.Select {
	case SelectRoots:
		return visitRoots(&payload, header.Roots, options, visitKey)
	case SelectEntities:
		payload.entities = newEntityFilter(header.Roots)
		err = payload.visitBlocks(func(block carSection) error { return payload.entities.filterBlock(block.cid, visitKey) })
		// A caller may accept the keys before a truncation.
		if err == nil || errors.Is(explainEOF(err), ErrTruncated) {
			err = cmp.Or(payload.entities.visitRetained(visitKey), err)
		}
	default:
		err = payload.visitBlocks(func(block carSection) error { return visitKey(block.key) })
	}
	// The header of a v2 file has the payload's size, which shows that no block is missing.
	if err != nil || header.Version == 2 || options.OnMissingRoot == nil {
		return err
	}
	for _, root := range header.Roots {
		if !hasBlock[string(root.Hash())] && !isPlaceholderRoot(root) {
			options.OnMissingRoot(root.Hash(), fmt.Errorf("%w %s; %w", ErrMissingRoot, root, ErrTruncated))
		}
	}
	return nil
}

// visitRoots visits roots, and then consumes payload.
func visitRoots(payload *carPayload, roots []cid.Cid, options Options, visit func(multihash.Multihash) error) error {
	for _, root := range roots {
		if err := visit(root.Hash()); err != nil {
			return err
		}
	}
	// The rest may be another file with its own roots, or have a checksum that covers these. A truncation loses none.
	err := payload.visitBlocks(func(carSection) error { return nil })
	if len(roots) == 0 && payload.all.count > 0 && options.OnRootlessCAR != nil {
		options.OnRootlessCAR()
	}
	if errors.Is(explainEOF(err), ErrTruncated) || errors.Is(err, errSectionTooLarge) {
		return nil
	}
	return err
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
