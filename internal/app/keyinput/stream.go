package keyinput

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/multiformats/go-multihash"
)

const bufferSize = 32 << 10

var (
	// ErrTruncated is wrapped by the error for input that ends inside a key or a CAR block.
	ErrTruncated = errors.New("the input may be truncated")
	// ErrMissingRoot is wrapped by the argument of Options.OnMissingRoot.
	ErrMissingRoot = errors.New("the file lacks the block of its root")

	errFileChanged = errors.New("the file changed while it was read; repeat the command once it is complete")
)

// Stream yields keys, which the consumer may retain. An error is its last element.
type Stream = iter.Seq2[multihash.Multihash, error]

// Options configures how an input is read. Its functions may be nil, and run on the goroutine that consumes the stream.
type Options struct {
	// Select does not affect text.
	Select Selection
	// MaxTextBytes, unless 0, bounds a text after decompression. The error for a longer one wraps *http.MaxBytesError.
	MaxTextBytes int64
	// OnRoot is called just before a key is yielded that is a root of its CAR file.
	OnRoot func(multihash.Multihash)
	// OnMissingRoot is called at the end of a CAR v1 file for each root whose block it lacks, with an error that wraps ErrTruncated.
	// Such a file is truncated, or one part of a DAG.
	OnMissingRoot func(root multihash.Multihash, err error)
	// OnRootlessCAR is called for a CAR file with blocks of which SelectRoots takes none, such as one shard of an upload.
	OnRootlessCAR func()
	// OnText is called before the first key of an input that is no CAR file.
	OnText func()
	// OnProgress is called with the number of further bytes that were read or skipped.
	OnProgress func(byteCount int64)
	// OnComment is called with what follows the "#" of each comment line.
	OnComment func(text string)
	// OnIgnoredLines is called at the end of a text that has such lines.
	OnIgnoredLines func(IgnoredLines)
}

// ReadFile is Read for the file at path. It skips the content of a regular CAR file's blocks.
// It refuses text in a file whose name HasCARExtension.
func ReadFile(path string, options Options) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		var input io.Reader = file
		info, err := file.Stat()
		if err != nil {
			yield(nil, err)
			return
		} else if info.Mode().IsRegular() && info.Size() > 0 {
			input = io.NewSectionReader(file, 0, info.Size())
		}
		requireUnchangedFile(file, info, readContent(input, options, HasCARExtension(path)))(yield)
	}
}

// ReadObject is ReadFile for content with random access that is named name.
func ReadObject(content *io.SectionReader, name string, options Options) Stream {
	return readContent(content, options, HasCARExtension(name))
}

// HasCARExtension reports whether path ends in .car or .piece, optionally before the extension of a compression, in any case.
func HasCARExtension(path string) bool {
	path = strings.ToLower(path)
	extension := filepath.Ext(path)
	if slices.ContainsFunc(fileCompressions, func(format compression) bool { return format.extension == extension }) {
		extension = filepath.Ext(strings.TrimSuffix(path, extension))
	}
	return extension == ".car" || extension == ".piece"
}

// requireUnchangedFile returns keys, which are read from file. It ends with errFileChanged if that is a regular file that differs from before by then.
func requireUnchangedFile(file *os.File, before os.FileInfo, keys Stream) Stream {
	if !before.Mode().IsRegular() {
		return keys
	}
	return func(yield func(multihash.Multihash, error) bool) {
		var readErr error
		for key, err := range keys {
			if readErr = err; err == nil && !yield(key, nil) {
				return
			}
		}
		after, err := file.Stat()
		if err == nil && (after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime())) {
			err = errFileChanged
		}
		if err = cmp.Or(err, readErr); err != nil {
			yield(nil, err)
		}
	}
}

// Read returns the keys of input, which is a CAR file, a JSON export or text for ReadText, each
// optionally compressed. It seeks only in an *io.SectionReader, which must be at offset 0.
// It yields identity multihashes too, so that the node counts them as skipped.
func Read(input io.Reader, options Options) Stream {
	keys := readContent(input, options, false)
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil { // Otherwise the first read fails too.
			return requireUnchangedFile(file, info, keys)
		}
	}
	return keys
}

func readContent(input io.Reader, options Options, requireCAR bool) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		content := newSource(input, options.OnProgress)
		defer releaseReader(content.Reader)
		decompressed, err := openCompressed(content.Reader, fileCompressions...)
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
		case requireCAR && len(prefix) > 0:
			start, _ := content.Peek(content.Buffered())
			yield(nil, fmt.Errorf("expected a CAR file, but the content starts with %.120q", start))
		default:
			if options.OnText != nil {
				options.OnText()
			}
			readText(content, options, true)(yield)
		}
	}
}

// ReadUpload returns the keys of an uncompressed CAR file, or of text for ReadText. It starts no decoder whose memory input chooses.
func ReadUpload(input io.Reader, options Options) Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		buffered := acquireReader(input)
		defer releaseReader(buffered)
		switch prefix, err := buffered.Peek(carPrefixLength); {
		case err != nil && !errors.Is(err, io.EOF):
			yield(nil, err)
		case isCAR(prefix):
			readCAR(newSource(buffered, nil), options)(yield)
		default:
			ReadText(buffered, options)(yield)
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
