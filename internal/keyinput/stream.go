package keyinput

import (
	"bufio"
	"errors"
	"io"
	"iter"

	"github.com/multiformats/go-multihash"
)

const bufferSize = 32 << 10

// ErrTruncated is wrapped by the error for input that ends inside a key or a CAR block.
var ErrTruncated = errors.New("the input may be truncated")

// Stream yields keys, which the consumer may retain. An error is its last element.
type Stream = iter.Seq2[multihash.Multihash, error]

// Read returns the keys of input, which is a CAR file or text for ReadLines.
func Read(input io.Reader) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		buffered := bufio.NewReaderSize(input, bufferSize)
		prefix, err := buffered.Peek(carPrefixLength)
		switch {
		case err != nil && !errors.Is(err, io.EOF):
			yield(nil, err)
		case isCAR(prefix):
			readCAR(buffered)(yield)
		default:
			ReadLines(buffered)(yield)
		}
	}
}

// NewStream returns a stream of the given keys.
func NewStream(keys ...multihash.Multihash) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, key := range keys {
			if !yield(key, nil) {
				return
			}
		}
	}
}

// CollectKeys returns the keys of stream up to its first error, and that error.
func CollectKeys(stream Stream) ([]multihash.Multihash, error) {
	var keys []multihash.Multihash
	for key, err := range stream {
		if err != nil {
			return keys, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
