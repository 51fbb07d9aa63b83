package keyinput

import (
	"bufio"
	"bytes"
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
		var entries []byte
		for keyNumber := int64(1); ; keyNumber++ {
			var key multihash.Multihash
			var err error
			if len(entries) == 0 {
				entries, err = readPackedEntries(buffered)
			}
			if len(entries) > 0 {
				end := 1 + int(entries[0])
				key, entries = entries[1:end:end], entries[end:]
				err = node.ValidateKey(key)
			}
			if err != nil {
				yield(nil, fmt.Errorf("key %d: %w", keyNumber, err))
			}
			if err != nil || key == nil || !yield(key, nil) {
				return
			}
		}
	}
}

// readPackedEntries returns a copy of the next key after its length, and of further ones that are buffered already. It returns nil at the end of the list.
func readPackedEntries(input *bufio.Reader) ([]byte, error) {
	content, err := input.Peek(1)
	if err != nil {
		return nil, explainEOF(err)
	} else if content[0] == 0 {
		if _, err = input.Peek(2); err == nil {
			return nil, fmt.Errorf("%w: data follows the final zero", node.ErrInvalidKey)
		} else if err == io.EOF {
			return nil, nil
		}
		return nil, err
	} else if _, err = input.Peek(1 + int(content[0])); err != nil {
		return nil, explainEOF(err)
	}
	content, _ = input.Peek(min(input.Buffered(), maxArenaBytes))
	size := 0
	for size < len(content) && content[size] != 0 && size+int(content[size]) < len(content) {
		size += 1 + int(content[size])
	}
	entries := bytes.Clone(content[:size])
	_, _ = input.Discard(size)
	return entries, nil
}
