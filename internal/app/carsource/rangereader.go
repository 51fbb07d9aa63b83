package carsource

import (
	"cmp"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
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
	// maxPrefetchedRanges bounds the block headers that one reader requests ahead.
	maxPrefetchedRanges = 63
)

// window is the content of an object from offset.
type window struct {
	offset  int64
	content []byte
}

func (w window) contains(offset int64) bool {
	return offset >= w.offset && offset < w.offset+int64(len(w.content))
}

// rangeReader is an io.ReaderAt for one goroutine that mostly moves forward. Its ranges grow while the reads are close together,
// and shrink to a block's header when they skip large blocks. While those blocks have one size, it requests several headers at once.
type rangeReader struct {
	size int64
	// fetchRange fills buffer. It is called concurrently.
	fetchRange func(buffer []byte, offset int64) error

	current    window
	prefetched []window
	// readEnd is the offset after the previous read.
	readEnd int64
	// stride is the distance between the last two windows, and strideCount how often in a row it has repeated.
	stride      int64
	strideCount int
}

func (r *rangeReader) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	for byteCount < len(buffer) {
		if offset >= r.size {
			return byteCount, io.EOF
		}
		if !r.current.contains(offset) {
			if err := r.moveWindow(offset, len(buffer)-byteCount); err != nil {
				return byteCount, err
			}
		}
		copiedCount := copy(buffer[byteCount:], r.current.content[offset-r.current.offset:])
		byteCount, offset = byteCount+copiedCount, offset+int64(copiedCount)
		r.readEnd = offset
	}
	return byteCount, nil
}

func (r *rangeReader) moveWindow(offset int64, neededSize int) error {
	if r.strideCount++; offset-r.current.offset != r.stride {
		r.stride, r.strideCount = offset-r.current.offset, 0
	}
	if len(r.prefetched) > 0 && r.prefetched[0].offset == offset {
		r.current, r.prefetched = r.prefetched[0], r.prefetched[1:]
		return nil
	}
	gap, prefetchCount := offset-r.readEnd, 0
	size := max(4*len(r.current.content), 4*int(min(gap, minSkippedBytes)))
	if r.current.content == nil {
		size = firstRangeSize
	} else if gap >= minSkippedBytes {
		// A wrong prediction wastes no more requests than the stride has already served.
		size, prefetchCount = minRangeSize, min(r.strideCount, maxPrefetchedRanges)
	}
	windows := []window{r.newWindow(offset, max(size, neededSize), r.current.content)}
	for next := offset + r.stride; len(windows) <= prefetchCount && next < r.size; next += r.stride {
		windows = append(windows, r.newWindow(next, minRangeSize, nil))
	}
	var requests errgroup.Group
	for _, requested := range windows[1:] {
		requests.Go(func() error { return r.fetchRange(requested.content, requested.offset) })
	}
	if err := cmp.Or(r.fetchRange(windows[0].content, offset), requests.Wait()); err != nil {
		r.current, r.prefetched = window{}, nil
		return err
	}
	r.current, r.prefetched = windows[0], windows[1:]
	return nil
}

// newWindow returns an unfilled window, which reuses the memory of buffer.
func (r *rangeReader) newWindow(offset int64, size int, buffer []byte) window {
	size = int(min(int64(size), maxRangeSize, r.size-offset))
	return window{offset, slices.Grow(buffer[:0], size)[:size]}
}
