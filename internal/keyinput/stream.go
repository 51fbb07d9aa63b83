package keyinput

import (
	"errors"
	"io"
	"iter"
	"os"

	"github.com/multiformats/go-multihash"
)

const bufferSize = 32 << 10

// ErrTruncated is wrapped by the error for input that ends inside a key or a CAR block.
var ErrTruncated = errors.New("the input may be truncated")

// Stream yields keys, which the consumer may retain. An error is its last element.
type Stream = iter.Seq2[multihash.Multihash, error]

// Options configures how an input is read. Its functions may be nil, and run on the goroutine that consumes the stream.
type Options struct {
	// RootsOnly yields the roots in a CAR file's header instead of its blocks. It does not affect text.
	RootsOnly bool
	// OnRoot is called just before a key is yielded that is a root of its CAR file.
	OnRoot func(multihash.Multihash)
	// OnProgress is called with the number of further bytes that were read or skipped.
	OnProgress func(byteCount int64)
	// OnIgnoredLines is called at the end of a text that has such lines.
	OnIgnoredLines func(IgnoredLines)
}

// ReadFile is Read for the file at path. Of a regular CAR file it reads only the index, or else only the blocks' headers.
func ReadFile(path string, options Options) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		var input io.Reader = file
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			input = io.NewSectionReader(file, 0, info.Size())
		}
		Read(input, options)(yield)
	}
}

// Read returns the keys of input, which is a CAR file or text for ReadText, either of
// them optionally gzipped. It seeks only in an *io.SectionReader, which must be at offset 0.
// It yields identity multihashes too, so that the node counts them as skipped.
func Read(input io.Reader, options Options) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		content := newSource(input, options.OnProgress)
		decompressed, err := openGzip(content.Reader)
		var prefix []byte
		if err == nil {
			if decompressed != nil {
				content = newSource(decompressed, nil)
			}
			prefix, err = content.Peek(carPrefixLength)
		}
		switch {
		case err != nil && !errors.Is(err, io.EOF):
			yield(nil, err)
		case isCAR(prefix):
			readCAR(content, options)(yield)
		default:
			ReadText(content, options)(yield)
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
