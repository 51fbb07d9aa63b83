package keyinput

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/multiformats/go-multihash"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/keysweep/keysweep"
)

// maxLineLength leaves room for the longest key in base2, followed by a pin name.
const maxLineLength = 4096

var errBinaryInput = fmt.Errorf("%w: the line has a NUL byte; the input is compressed, binary, or UTF-16 without a byte order mark", keysweep.ErrInvalidKey)

// ErrLineTooLong is wrapped by the error for a line that is longer than any key.
var ErrLineTooLong = fmt.Errorf("%w: the line has more than %d bytes, expected one key per line", keysweep.ErrInvalidKey, maxLineLength)

// pinTypes are the values of the second column of "ipfs pin ls".
var pinTypes = []string{"recursive", "direct", "indirect"}

// lineReaders holds *bufio.Reader values. A new one would be half of the memory that a small request allocates.
var lineReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, bufferSize) }}

// ReadLines returns the keys of a text with one key per line, in UTF-8 or, after
// a byte order mark, UTF-16. It ignores blank lines, surrounding white space and
// the columns that "ipfs pin ls" prints after a CID. The error for an invalid
// line has its number and wraps keysweep.ErrInvalidKey.
func ReadLines(input io.Reader) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		buffered := lineReaders.Get().(*bufio.Reader)
		defer lineReaders.Put(buffered)
		defer buffered.Reset(nil)
		buffered.Reset(input)
		decoded := transform.NewReader(buffered, textunicode.BOMOverride(transform.Nop))
		scanner := bufio.NewScanner(decoded)
		scanner.Split(splitLine)
		lineNumber := 1
		for ; scanner.Scan(); lineNumber++ {
			key, err := parseLine(scanner.Bytes())
			if err != nil && scanner.Err() != nil {
				break // The read error truncated this line, so it is the cause.
			}
			if err != nil {
				yield(nil, fmt.Errorf("line %d: %w", lineNumber, err))
				return
			}
			if key != nil && !yield(key, nil) {
				return
			}
		}
		if err := scanner.Err(); err != nil {
			yield(nil, fmt.Errorf("line %d: %w", lineNumber, err))
		}
	}
}

// splitLine is a bufio.SplitFunc for lines that end in LF, CRLF or CR. The token includes the terminator.
func splitLine(data []byte, atEOF bool) (int, []byte, error) {
	line := data[:min(len(data), maxLineLength)]
	lineFeed := bytes.IndexByte(line, '\n')
	if lineFeed >= 0 {
		line = line[:lineFeed+1]
	}
	if end := bytes.IndexByte(line, '\r') + 1; 0 < end && end < len(line) && line[end] != '\n' {
		return end, line[:end], nil
	}
	switch {
	case lineFeed < 0 && len(data) > maxLineLength:
		return 0, nil, ErrLineTooLong
	case lineFeed >= 0 || atEOF && len(line) > 0:
		return len(line), line, nil
	}
	return 0, nil, nil
}

// parseLine returns the key of line, or nil if line is blank.
func parseLine(line []byte) (multihash.Multihash, error) {
	if key := parseCommonKey(bytes.TrimSpace(line)); key != nil {
		return key, nil
	}
	fields := strings.FieldsFunc(string(line), isSeparator)
	if len(fields) == 0 {
		return nil, nil
	}
	if bytes.IndexByte(line, 0) >= 0 {
		return nil, errBinaryInput
	}
	key, err := ParseKey(fields[0])
	if err != nil && len(key) > keysweep.MaxKeyLength {
		return nil, err // The key is complete, so truncation is not the cause.
	}
	if len(fields) > 1 && !slices.Contains(pinTypes, fields[1]) {
		err = fmt.Errorf("%w: %.120q has %d fields, expected one key per line", keysweep.ErrInvalidKey, bytes.TrimSpace(line), len(fields))
	}
	if err != nil && !bytes.ContainsAny(line, "\r\n") {
		err = fmt.Errorf("%w; %w", err, ErrTruncated)
	}
	return key, err
}

// isSeparator matches white space and invisible format characters, such as the
// byte order marks inside concatenated files.
func isSeparator(character rune) bool {
	return unicode.IsSpace(character) || character > unicode.MaxASCII && unicode.Is(unicode.Cf, character)
}

// WriteLines writes the keys of stream in the form of FormatKey, one per line.
// If stream fails after a key, the last line is an error message, so that no
// reader accepts the output as a complete list.
func WriteLines(output io.Writer, stream Stream) (keyCount int, err error) {
	buffered := bufio.NewWriterSize(output, bufferSize)
	for key, err := range stream {
		if err != nil {
			if keyCount > 0 {
				fmt.Fprintf(buffered, "error: this list is incomplete: %q\n", err)
			}
			return keyCount, errors.Join(err, buffered.Flush())
		}
		if _, err := buffered.Write(append(AppendKey(buffered.AvailableBuffer(), key), '\n')); err != nil {
			return keyCount, err
		}
		keyCount++
	}
	return keyCount, buffered.Flush()
}
