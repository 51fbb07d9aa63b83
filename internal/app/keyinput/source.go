package keyinput

import (
	"bufio"
	"errors"
	"io"
	"sync"
)

// sizeAfterSeek bounds the first read after a seek. It covers a section's header, which the next seek may follow.
const sizeAfterSeek = 512

// readerPool holds *bufio.Reader values. A new one would be half of the memory that a small request or file allocates.
var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, bufferSize) }}

// acquireReader returns a reader of input, which releaseReader makes available for reuse.
func acquireReader(input io.Reader) *bufio.Reader {
	buffered := readerPool.Get().(*bufio.Reader)
	buffered.Reset(input)
	return buffered
}

func releaseReader(buffered *bufio.Reader) {
	buffered.Reset(nil)
	readerPool.Put(buffered)
}

// source is a buffered reader that knows its offset, and skips by seeking if its input allows that.
type source struct {
	*bufio.Reader
	raw *rawReader
}

// rawReader is the unbuffered input of a source.
type rawReader struct {
	stream io.Reader
	// file is nil unless the input allows random access.
	file       *io.SectionReader
	offset     int64
	hasSeeked  bool
	onProgress func(byteCount int64)
}

func newSource(input io.Reader, onProgress func(int64)) source {
	raw := &rawReader{stream: input, onProgress: onProgress}
	raw.file, _ = input.(*io.SectionReader)
	return source{acquireReader(raw), raw}
}

func (r *rawReader) Read(buffer []byte) (int, error) {
	if r.hasSeeked {
		buffer, r.hasSeeked = buffer[:min(len(buffer), sizeAfterSeek)], false
	}
	byteCount, err := r.stream.Read(buffer)
	r.advanceOffset(int64(byteCount))
	if errors.Is(err, io.EOF) && r.file != nil && r.offset < r.file.Size() {
		err = errFileChanged
	}
	return byteCount, err
}

func (r *rawReader) advanceOffset(byteCount int64) {
	r.offset += byteCount
	if r.onProgress != nil {
		r.onProgress(byteCount)
	}
}

func (s source) getOffset() int64 { return s.raw.offset - int64(s.Buffered()) }

// skipBytes fails with io.EOF if fewer than byteCount bytes remain.
func (s source) skipBytes(byteCount int64) error {
	distance := byteCount - int64(s.Buffered())
	if s.raw.file == nil || distance < sizeAfterSeek {
		_, err := s.Discard(int(byteCount))
		return err
	}
	if distance > s.raw.file.Size()-s.raw.offset {
		return io.EOF
	}
	if _, err := s.raw.file.Seek(distance, io.SeekCurrent); err != nil {
		return err
	}
	s.raw.advanceOffset(distance)
	s.raw.hasSeeked = true
	s.Reset(s.raw)
	return nil
}
