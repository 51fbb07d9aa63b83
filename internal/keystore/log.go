package keystore

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentNameFormat   = "%016x.wal"
	paddingSize         = 128 << 10
	maxPaddedRecordSize = paddingSize / 8
)

// segment is one file of the commit log. It ends where the next segment
// starts, so a new segment voids whatever a failed write left in the last one.
type segment struct {
	firstCommit Sequence
	size        int64
}

func (s segment) name() string { return fmt.Sprintf(segmentNameFormat, uint64(s.firstCommit)) }

// commitLog is the write-ahead log. Apart from size, it is not safe for concurrent use.
type commitLog struct {
	directory    directory
	segmentBytes int64
	segments     []segment
	// setSyncing is Options.SetSyncing.
	setSyncing func(bool)
	// file is the last segment. It is nil before the first write and after a failed one.
	file vfs.File
	// paddedSize is the size of file with the zeros that follow its records.
	paddedSize int64
	size       atomic.Int64
}

// replay calls visit for every change in the log, in order, and returns the
// last commit. It fails if a commit from requiredStart on is missing or damaged.
func (l *commitLog) replay(requiredStart Sequence, visit func(commit Sequence, e entry, key []byte)) (last Sequence, err error) {
	if l.segments, err = listSegments(l.directory); err != nil {
		return 0, err
	}
	if len(l.segments) == 0 || l.segments[0].firstCommit > requiredStart {
		return 0, fmt.Errorf("%w: %s has no segment with commit %d", ErrCorrupt, l.directory.path, requiredStart)
	}
	for index, current := range l.segments {
		l.size.Add(current.size)
		end := Sequence(math.MaxUint64)
		if index+1 < len(l.segments) {
			end = l.segments[index+1].firstCommit
		}
		if end <= requiredStart {
			continue
		}
		if last, err = l.replaySegment(current, end, visit); err != nil {
			return 0, err
		}
	}
	// A killed process may have left its last record unsynced.
	file, err := l.directory.fs.Open(l.directory.join(l.segments[len(l.segments)-1].name()))
	if err != nil {
		return 0, err
	}
	return last, errors.Join(file.Sync(), file.Close(), l.directory.sync())
}

// listSegments returns the segments in logs, oldest first.
func listSegments(logs directory) (segments []segment, err error) {
	names, err := logs.fs.List(logs.path)
	slices.Sort(names)
	for _, name := range names {
		var found segment
		if _, err := fmt.Sscanf(name, segmentNameFormat, &found.firstCommit); err != nil || name != found.name() {
			continue
		}
		info, err := logs.fs.Stat(logs.join(name))
		if err != nil {
			return nil, err
		}
		segments = append(segments, segment{found.firstCommit, info.Size()})
	}
	return segments, err
}

// replaySegment replays the commits of current that are below end, and returns the last one.
func (l *commitLog) replaySegment(current segment, end Sequence, visit func(Sequence, entry, []byte)) (Sequence, error) {
	content, err := l.directory.readFile(current.name())
	if err != nil {
		return 0, err
	}
	for sequence := current.firstCommit; sequence < end; sequence++ {
		payload, rest, intact := cutLogRecord(content, sequence)
		if !intact && end == math.MaxUint64 && !hasLaterLogRecord(content, sequence) {
			return sequence - 1, nil
		}
		if !intact || !decodeLogPayload(payload, sequence, visit) {
			return 0, fmt.Errorf("%w: commit %d is missing or damaged in %s", ErrCorrupt, sequence, l.directory.join(current.name()))
		}
		content = rest
	}
	return end - 1, nil
}

// prepareSegment starts a segment at the commit next, unless the last one is writable and has room.
func (l *commitLog) prepareSegment(next Sequence) error {
	count := len(l.segments)
	if l.file != nil && l.segments[count-1].size < l.segmentBytes {
		return nil
	}
	l.closeSegment()
	if l.segments[count-1].firstCommit == next {
		count--
		l.size.Add(-l.segments[count].size)
	}
	l.segments = append(l.segments[:count], segment{firstCommit: next})
	l.paddedSize = 0
	var err error
	if l.file, err = l.directory.createLogFile(l.segments[count].name()); err != nil {
		return fmt.Errorf("create log segment for commit %d: %w", next, err)
	}
	return nil
}

// appendCommit writes and syncs one record. prepareSegment must have succeeded.
func (l *commitLog) appendCommit(sequence Sequence, changes Page) error {
	record := encodeLogRecord(sequence, changes)
	l.segments[len(l.segments)-1].size += int64(len(record))
	l.size.Add(int64(len(record)))
	if l.setSyncing != nil {
		l.setSyncing(true)
		defer l.setSyncing(false)
	}
	l.padSegment(len(record))
	if err := appendAndSync(l.file, record); err != nil {
		l.closeSegment()
		return fmt.Errorf("write commit %d to the log: %w", sequence, err)
	}
	return nil
}

// padSegment writes zeros after a small record that will extend the file. The next
// records overwrite them, so that their fsync has no metadata to write.
func (l *commitLog) padSegment(recordSize int) {
	end := l.segments[len(l.segments)-1].size
	if end > l.paddedSize && end < l.segmentBytes && recordSize <= maxPaddedRecordSize {
		l.paddedSize = min(end+paddingSize, l.segmentBytes)
		// The record may still fit on a disk that has no room for the padding.
		_, _ = l.file.WriteAt(make([]byte, l.paddedSize-end), end)
	}
}

// getRecordBytes returns how much of the file name holds records.
func (l *commitLog) getRecordBytes(name string) int64 {
	if index := slices.IndexFunc(l.segments, func(s segment) bool { return s.name() == name }); index >= 0 {
		return l.segments[index].size
	}
	return math.MaxInt64
}

// closeSegment ignores the result of Close, because every acknowledged record is already synced.
func (l *commitLog) closeSegment() {
	if l.file != nil {
		_ = l.file.Close()
		l.file = nil
	}
}

// detachSegments forgets the segments that hold only commits below start, and returns their names for removal.
func (l *commitLog) detachSegments(start Sequence) (names []string) {
	// Without an open file the last segment may not exist yet, so its predecessor must stay.
	for l.file != nil && len(l.segments) > 1 && l.segments[1].firstCommit <= start {
		names = append(names, l.segments[0].name())
		l.size.Add(-l.segments[0].size)
		l.segments = l.segments[1:]
	}
	return names
}
