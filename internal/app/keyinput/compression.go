package keyinput

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// compression is a format in which an input may be compressed.
type compression struct {
	name, extension string
	magic           string
	newReader       func(io.Reader) (io.Reader, error)
}

var (
	gzipCompression = compression{"gzip", ".gz", "\x1f\x8b", func(input io.Reader) (io.Reader, error) { return gzip.NewReader(input) }}

	// fileCompressions are not for the bodies of requests, because the input chooses the memory of their decoders.
	fileCompressions = []compression{
		gzipCompression,
		{"zstd", ".zst", "\x28\xb5\x2f\xfd", newZstdReader},
		// pzstd starts with a skippable frame.
		{"zstd", ".zstd", "\x50\x2a\x4d\x18", newZstdReader},
		{"bzip2", ".bz2", "BZh", func(input io.Reader) (io.Reader, error) { return bzip2.NewReader(input), nil }},
	}
)

// newZstdReader returns a decoder that starts no goroutine, and so needs no Close.
func newZstdReader(input io.Reader) (io.Reader, error) {
	return zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
}

// openCompressed returns the decompressed content of input, or nil if it has none of formats.
func openCompressed(input *bufio.Reader, formats ...compression) (io.Reader, error) {
	for _, format := range formats {
		prefix, err := input.Peek(len(format.magic))
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if bytes.Equal(prefix, []byte(format.magic)) {
			reader, err := format.newReader(input)
			return decompressor{reader, format}, format.explainError(err)
		}
	}
	return nil, nil
}

type decompressor struct {
	reader io.Reader
	format compression
}

func (d decompressor) Read(buffer []byte) (int, error) {
	byteCount, err := d.reader.Read(buffer)
	return byteCount, d.format.explainError(err)
}

func (c compression) explainError(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("unexpected end of %s data; %w", c.name, ErrTruncated)
	}
	return err
}
