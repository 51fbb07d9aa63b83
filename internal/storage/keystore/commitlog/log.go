// Package commitlog owns the keystore's write-ahead log: numbered commits of typed operations, in segment files.
package commitlog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	segmentNameFormat   = "%016x.wal"
	paddingSize         = 128 << 10
	maxPaddedRecordSize = paddingSize / 8
)

// segment is one file of the commit log. It ends where the next segment
// starts, so a new segment voids whatever a failed write left in the last one.
type segment struct {
	firstCommit base.Sequence
	size        int64
}

func (s segment) name() string { return fmt.Sprintf(segmentNameFormat, uint64(s.firstCommit)) }

// Log is the write-ahead log. Apart from Size, HasReservedFiles and IsUsingReservedFile, it is not safe for concurrent use.
// The order of calls is Replay once, and then Prepare before each Append.
type Log struct {
	directory    durable.Directory
	segmentBytes int64
	segments     []segment
	marker       commitMarker
	// file is the last segment. It is nil before the first write and after a failed one.
	file vfs.File
	// paddedSize is the size of file with the zeros that follow its records.
	paddedSize int64
	// unconfirmed is the last replayed record, until Confirm has written it again.
	unconfirmed []byte
	// isResumable tells that the last segment is as Replay found it.
	isResumable bool
	// keepsReservedFiles is set by KeepReservedFiles.
	keepsReservedFiles  bool
	hasReservedFiles    atomic.Bool
	isUsingReservedFile atomic.Bool
	size                atomic.Int64
}

// New returns the log in directory, which starts a new segment after segmentBytes.
func New(directory durable.Directory, segmentBytes int64) *Log {
	return &Log{directory: directory, segmentBytes: segmentBytes, marker: commitMarker{root: directory.Parent()}}
}

// Create writes an empty log whose first commit will be next.
func Create(directory durable.Directory, next base.Sequence) error {
	if err := directory.Create(); err != nil {
		return err
	}
	return directory.WriteFile(segment{firstCommit: next}.name(), nil)
}

// IsUnused reports whether directory is absent or holds only what Create writes for commit 1.
func IsUnused(directory durable.Directory) (bool, error) {
	segments, err := listSegments(directory)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return len(segments) == 0 || slices.Equal(segments, []segment{{firstCommit: 1}}), err
}

// Size returns the bytes of all segments.
func (l *Log) Size() int64 { return l.size.Load() }

// Prepare starts a segment at the commit next, unless the last one is writable and has room.
func (l *Log) Prepare(next base.Sequence) error {
	if l.file != nil && l.segments[len(l.segments)-1].size < l.segmentBytes {
		return nil
	}
	if l.isResumable && l.hasUsedReservedFile() && l.resumeSegment() == nil {
		return l.Prepare(next)
	}
	err := l.startSegment(next, l.directory.CreateLogFile)
	if durable.IsFull(err) && l.startSegment(next, l.takeReservedFile) == nil {
		return nil
	}
	return err
}

func (l *Log) startSegment(next base.Sequence, createFile func(name string) (vfs.File, error)) (err error) {
	if err := l.Confirm(); err != nil {
		return err
	}
	l.CloseSegment()
	count := len(l.segments)
	if l.segments[count-1].firstCommit == next {
		count--
		l.size.Add(-l.segments[count].size)
	}
	l.segments = append(l.segments[:count], segment{firstCommit: next})
	l.paddedSize = 0
	if l.file, err = createFile(l.segments[count].name()); err != nil {
		return fmt.Errorf("create log segment for commit %d: %w", next, err)
	}
	return nil
}

// Append writes and syncs batch as the commit sequence. On a full disk it continues in a reserved segment.
func (l *Log) Append(sequence base.Sequence, batch *Batch) error {
	record := base.SealRecord(batch.record, sequence)
	err := l.appendRecord(record)
	if durable.IsFull(err) && int64(len(record)) <= l.segmentBytes && l.startSegment(sequence, l.takeReservedFile) == nil {
		err = l.appendRecord(record)
	}
	if err != nil {
		return fmt.Errorf("write commit %d to the log: %w", sequence, err)
	}
	l.marker.writeCommit(sequence)
	return nil
}

// recordCopies holds *[]byte values.
var recordCopies = sync.Pool{New: func() any { return new([]byte) }}

func (l *Log) appendRecord(record []byte) error {
	l.segments[len(l.segments)-1].size += int64(len(record))
	l.size.Add(int64(len(record)))
	l.padSegment(len(record))
	// vfs.File.Write may modify its argument, and Append may need the record again.
	copied := recordCopies.Get().(*[]byte)
	if len(record) <= base.MaxPooledBytes {
		defer recordCopies.Put(copied)
	}
	*copied = append((*copied)[:0], record...)
	err := durable.AppendAndSync(l.file, *copied)
	if err != nil {
		l.CloseSegment()
	}
	return err
}

// padSegment writes zeros after a small record that will extend the file. The next
// records overwrite them, so that their fsync has no metadata to write.
func (l *Log) padSegment(recordSize int) {
	end := l.segments[len(l.segments)-1].size
	if end > l.paddedSize && end < l.segmentBytes && recordSize <= maxPaddedRecordSize {
		l.paddedSize = min(end+paddingSize, l.segmentBytes)
		// The record may still fit on a disk that has no room for the padding.
		_, _ = l.file.WriteAt(make([]byte, l.paddedSize-end), end)
	}
}

// ListFiles returns how many bytes of each segment's file hold records.
func (l *Log) ListFiles() map[string]int64 {
	sizes := map[string]int64{}
	for _, current := range l.segments {
		sizes[current.name()] = current.size
	}
	return sizes
}

// CloseSegment ends the last segment. It ignores errors, because every acknowledged record is already synced.
func (l *Log) CloseSegment() {
	l.isResumable = false
	l.marker.closeFile()
	if l.file != nil {
		_ = l.file.Close()
		l.file = nil
	}
}

// DetachSegments forgets the segments that hold only commits below start, and returns their names for removal.
func (l *Log) DetachSegments(start base.Sequence) (names []string) {
	// Without an open file the last segment may not exist yet, so its predecessor must stay.
	for l.file != nil && len(l.segments) > 1 && l.segments[1].firstCommit <= start {
		names = append(names, l.segments[0].name())
		l.size.Add(-l.segments[0].size)
		l.segments = l.segments[1:]
	}
	return names
}
