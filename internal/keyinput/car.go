package keyinput

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/ipld/go-car/v2"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
)

// carPrefixLength covers a CAR header's length, its CBOR map tag and its first field name.
const carPrefixLength = 13

func isCAR(prefix []byte) bool {
	_, varintLength := binary.Uvarint(prefix)
	if varintLength <= 0 {
		return false
	}
	header := prefix[varintLength:]
	return bytes.HasPrefix(prefix, car.Pragma) ||
		bytes.HasPrefix(header, []byte("\xa2\x65roots")) || bytes.HasPrefix(header, []byte("\xa2\x67version"))
}

// readCAR returns the key of every block of a CAR v1 or v2 file. It skips
// identity CIDs, which contain their data and need no provider.
func readCAR(input *bufio.Reader) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		counter := &countingReader{reader: input}
		err := visitBlocks(counter, peekPayloadEnd(input), yield)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("unexpected end of file; %w", ErrTruncated)
		}
		if err != nil {
			yield(nil, fmt.Errorf("invalid CAR file at byte %d: %w", counter.offset, err))
		}
	}
}

func visitBlocks(input *countingReader, payloadEnd uint64, yield func(multihash.Multihash, error) bool) error {
	blocks, err := car.NewBlockReader(input)
	if err != nil {
		return err
	}
	for {
		blockStart := input.offset
		block, err := blocks.SkipNext()
		// SkipNext also returns io.EOF after a block's length prefix, and
		// between two blocks of a truncated v2 payload.
		if errors.Is(err, io.EOF) && input.offset == blockStart && blockStart >= payloadEnd {
			return nil
		}
		if err != nil {
			return err
		}
		key := block.Hash()
		if key[0] == multihash.IDENTITY {
			continue
		}
		if err := keysweep.ValidateKey(key); err != nil {
			return err
		}
		if !yield(key, nil) {
			return nil
		}
	}
}

// peekPayloadEnd returns the offset at which a v2 file's blocks end, or 0 without a valid v2 header.
func peekPayloadEnd(input *bufio.Reader) uint64 {
	prefix, _ := input.Peek(car.PragmaSize + car.HeaderSize) // car.NewBlockReader reports a short header.
	encoded, isV2 := bytes.CutPrefix(prefix, car.Pragma)
	var header car.Header
	if _, err := header.ReadFrom(bytes.NewReader(encoded)); !isV2 || err != nil {
		return 0
	}
	return header.DataOffset + header.DataSize
}

type countingReader struct {
	reader io.Reader
	offset uint64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	r.offset += uint64(byteCount)
	return byteCount, err
}
