package keyinput

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"unicode"

	"github.com/multiformats/go-multihash"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/keysweep/keysweep/internal/node"
)

// maxLineLength leaves room for a table row with a description.
const maxLineLength = 32 << 10

// ErrLineTooLong is wrapped by the error for a line of more than maxLineLength bytes.
var ErrLineTooLong = fmt.Errorf("%w: the line has more than %d bytes, expected one key per line", node.ErrInvalidKey, maxLineLength)

// ReadLines is ReadText without options.
func ReadLines(input io.Reader) Stream { return ReadText(input, Options{}) }

// ReadText returns the keys of a text in which each line names one CID, among any other
// fields. The text may be gzipped, and is UTF-8 or, after a byte order mark, UTF-16. Blank
// lines, "#" comments and a header are ignored. The error for any other line has its number
// and wraps node.ErrInvalidKey.
func ReadText(input io.Reader, options Options) Stream { return readText(input, options, false) }

func readText(input io.Reader, options Options, allowsJSONExport bool) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		buffered := acquireReader(input)
		defer releaseReader(buffered)
		parser := listParser{onComment: options.OnComment}
		text, err := openCompressed(buffered, gzipCompression)
		if text == nil {
			text = buffered
		}
		if options.MaxTextBytes > 0 {
			text = http.MaxBytesReader(nil, io.NopCloser(text), options.MaxTextBytes)
		}
		visit := func(key multihash.Multihash) error {
			if !yield(key, nil) {
				return errStopped
			}
			return nil
		}
		if text = decodeUnicode(text); allowsJSONExport {
			text = bufio.NewReaderSize(text, bufferSize)
		}
		if err == nil && allowsJSONExport && isJSONExport(text.(*bufio.Reader)) {
			err = visitJSONExport(text, visit)
		} else if err == nil {
			err = visitLines(text, &parser, visit)
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		} else if err == nil && options.OnIgnoredLines != nil && parser.ignored != (IgnoredLines{}) {
			options.OnIgnoredLines(parser.ignored)
		}
	}
}

// decodeUnicode returns text as UTF-8 without its byte order mark.
func decodeUnicode(text io.Reader) io.Reader {
	return transform.NewReader(text, textunicode.BOMOverride(transform.Nop))
}

func visitLines(text io.Reader, parser *listParser, visit func(multihash.Multihash) error) error {
	scanner := bufio.NewScanner(text)
	scanner.Split(splitLine)
	for scanner.Scan() {
		line := scanner.Bytes()
		if scanner.Err() != nil && !bytes.ContainsAny(line, "\r\n") {
			break // The read error truncated this line.
		}
		key, err := parser.parseLine(line)
		if err == nil && key != nil {
			err = visit(key)
		}
		if err != nil {
			return err
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("line %d: %w", parser.lineNumber+1, err)
	}
	return parser.checkEnd()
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

// incompletePrefix starts the last line of a list that WriteLines could not finish. The quoted cause follows.
const incompletePrefix = "error: this list is incomplete: "

// IncompleteError is wrapped by the error for such a line.
type IncompleteError struct{ Cause string }

func (e IncompleteError) Error() string { return "this list is incomplete: " + e.Cause }

// parseIncompleteLine returns an error if WriteLines wrote line to mark its list as incomplete.
func parseIncompleteLine(line string) error {
	quoted, hasPrefix := strings.CutPrefix(line, incompletePrefix)
	if !hasPrefix {
		return nil
	}
	cause, err := strconv.Unquote(quoted)
	if err != nil || strings.ContainsFunc(cause, unicode.IsControl) {
		cause = strconv.Quote(quoted)
	}
	return fmt.Errorf("%w: %w", node.ErrInvalidKey, IncompleteError{cause})
}

// WriteLines writes the keys of stream in the form of FormatKey, one per line.
// If stream fails after a key, the last line is an error message, so that no
// reader accepts the output as a complete list.
func WriteLines(output io.Writer, stream Stream) (keyCount int, err error) {
	buffered := bufio.NewWriterSize(output, bufferSize)
	for key, err := range stream {
		if err != nil {
			if keyCount > 0 {
				fmt.Fprintf(buffered, "%s%q\n", incompletePrefix, err)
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
