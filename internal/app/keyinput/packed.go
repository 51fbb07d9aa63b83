package keyinput

import (
	"bufio"
	"fmt"
	"io"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// WritePacked writes the keys of stream as a packed list: each after its length in one byte, and then a zero, which is missing after an error.
func WritePacked(output io.Writer, stream Stream) error {
	buffered := bufio.NewWriterSize(output, bufferSize)
	for key, err := range stream {
		if err == nil {
			key, err = checkKey(key)
		}
		if err == nil {
			_, err = buffered.Write(append(append(buffered.AvailableBuffer(), byte(len(key))), key...))
		}
		if err != nil {
			return err
		}
	}
	_ = buffered.WriteByte(0) // Flush returns the error.
	return buffered.Flush()
}

// ReadPacked returns the keys of a packed list. The error for a list without its final zero wraps ErrTruncated.
func ReadPacked(input io.Reader) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		buffered := acquireReader(input)
		defer releaseReader(buffered)
		var arena keyArena
		for keyNumber := int64(1); ; keyNumber++ {
			key, err := readPackedKey(buffered, &arena)
			if err != nil {
				yield(nil, fmt.Errorf("key %d: %w", keyNumber, err))
			}
			if err != nil || key == nil || !yield(key, nil) {
				return
			}
		}
	}
}

// readPackedKey returns nil at the end of the list.
func readPackedKey(input *bufio.Reader, arena *keyArena) (multihash.Multihash, error) {
	length, err := input.ReadByte()
	if err != nil {
		return nil, explainEOF(err)
	} else if length == 0 {
		if _, err = input.ReadByte(); err == nil {
			return nil, fmt.Errorf("%w: data follows the final zero", node.ErrInvalidKey)
		} else if err == io.EOF {
			return nil, nil
		}
		return nil, err
	}
	content, err := input.Peek(int(length))
	if err != nil {
		return nil, explainEOF(err)
	}
	arena.reserveBytes(len(content))
	key := arena.unused[:copy(arena.unused, content):len(content)]
	arena.unused = arena.unused[len(key):]
	_, _ = input.Discard(len(key))
	return key, node.ValidateKey(key)
}
