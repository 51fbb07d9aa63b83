package carsource

import (
	"io"
	"slices"
)

const (
	// minSkippedBytes is what a further request must save to pay for itself. journal/design/car-input.md has the comparison.
	minSkippedBytes = 128 << 10
	// minRangeSize covers the header of a block.
	minRangeSize = 4 << 10
	// maxRangeSize bounds the memory of one reader.
	maxRangeSize = 4 << 20
	// firstRangeSize makes a small object one request.
	firstRangeSize = 2 * minSkippedBytes
)

// rangeReader is an io.ReaderAt for one goroutine that mostly moves forward. Its ranges grow while the reads
// are close together, and shrink to a block's header when they skip large blocks.
type rangeReader struct {
	size int64
	// fetchRange fills buffer.
	fetchRange func(buffer []byte, offset int64) error

	// window is the content from windowOffset.
	window       []byte
	windowOffset int64
	// readEnd is the offset after the previous read.
	readEnd int64
}

func (r *rangeReader) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	for byteCount < len(buffer) {
		if offset >= r.size {
			return byteCount, io.EOF
		}
		if offset < r.windowOffset || offset >= r.windowOffset+int64(len(r.window)) {
			if err := r.moveWindow(offset, len(buffer)-byteCount); err != nil {
				return byteCount, err
			}
		}
		copiedCount := copy(buffer[byteCount:], r.window[offset-r.windowOffset:])
		byteCount, offset = byteCount+copiedCount, offset+int64(copiedCount)
		r.readEnd = offset
	}
	return byteCount, nil
}

func (r *rangeReader) moveWindow(offset int64, neededSize int) error {
	gap := offset - r.readEnd
	size := max(4*len(r.window), 4*int(min(gap, minSkippedBytes)))
	if r.window == nil {
		size = firstRangeSize
	} else if gap >= minSkippedBytes {
		size = minRangeSize
	}
	size = int(min(int64(max(size, neededSize)), maxRangeSize, r.size-offset))
	r.window, r.windowOffset = slices.Grow(r.window[:0], size)[:size], offset
	err := r.fetchRange(r.window, offset)
	if err != nil {
		r.window = nil
	}
	return err
}
