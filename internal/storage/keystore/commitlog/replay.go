package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// ErrIncomplete is wrapped by Replay if a required commit is missing or damaged.
var ErrIncomplete = errors.New("the log is incomplete")

// End is a commit that is known to be synced, so that its absence is damage and not a torn write.
type End struct {
	Commit base.Sequence `json:"commit"`
	// Segment is the name of the file that holds Commit, if the log still has it. It is empty if unknown.
	Segment string `json:"segment"`
}

// Replay calls visit for the operations of the log in order, and returns the last commit. It changes no file.
// If a commit from start to end or a later one is missing or damaged, it visits all others and returns ErrIncomplete.
func (l *Log) Replay(start base.Sequence, end End, visit Visitor) (last base.Sequence, err error) {
	if l.segments, err = listSegments(l.directory); err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	err = nil
	for index, current := range l.segments {
		limit := base.Sequence(math.MaxUint64)
		if index+1 < len(l.segments) {
			limit = l.segments[index+1].firstCommit
		}
		if limit > start {
			var segmentErr error
			last, segmentErr = l.replaySegment(&current, limit, visit)
			l.segments[index], err = current, cmp.Or(err, segmentErr)
		}
		l.size.Add(current.size)
	}
	if last <= end.Commit {
		l.unconfirmed = nil
	}
	switch {
	case err != nil:
	case last < end.Commit && end.Segment == "" && len(l.segments) > 0:
		err = fmt.Errorf("%w: it ends at commit %d instead of %d: %s is truncated or damaged, or a later segment is missing",
			ErrIncomplete, last, end.Commit, l.directory.Join(l.segments[len(l.segments)-1].name()))
	case last < end.Commit:
		err = fmt.Errorf("%w: it ends at commit %d instead of %d: %s is missing, truncated or damaged", ErrIncomplete, last, end.Commit, l.directory.Join(end.Segment))
	case len(l.segments) == 0 || l.segments[0].firstCommit > start:
		err = fmt.Errorf("%w: %s has no segment with commit %d, which the tables in the MANIFEST lack", ErrIncomplete, l.directory.Path, start)
	}
	l.isResumable = err == nil
	return last, err
}

// listSegments returns the segments in logs, oldest first.
func listSegments(logs durable.Directory) (segments []segment, err error) {
	names, err := logs.FS.List(logs.Path)
	slices.Sort(names)
	for _, name := range names {
		var found segment
		if _, err := fmt.Sscanf(name, segmentNameFormat, &found.firstCommit); err != nil || name != found.name() {
			continue
		}
		info, err := logs.FS.Stat(logs.Join(name))
		if err != nil {
			return nil, err
		}
		segments = append(segments, segment{found.firstCommit, info.Size()})
	}
	return segments, err
}

// replaySegment replays the commits of current that are below limit, returns the last one, and sets current.size to its end.
func (l *Log) replaySegment(current *segment, limit base.Sequence, visit Visitor) (last base.Sequence, err error) {
	path := l.directory.Join(current.name())
	content, err := l.directory.ReadFile(current.name())
	fileSize := len(content)
	last, current.size, l.unconfirmed = current.firstCommit-1, 0, nil
	for sequence := current.firstCommit; 0 < sequence && sequence < limit; {
		payload, rest, intact := base.CutRecord(content, sequence)
		if !intact {
			content, sequence = base.FindLaterRecord(content, sequence)
			if isTornWrite := sequence == 0 && limit == math.MaxUint64; !isTornWrite {
				err = cmp.Or(err, fmt.Errorf("%w: commit %d is missing or damaged in or after %s", ErrIncomplete, last+1, path))
			}
			continue
		}
		if decodeErr := decodePayload(payload, sequence, visit); decodeErr != nil {
			err = cmp.Or(err, fmt.Errorf("%w: commit %d in %s: %w", ErrIncomplete, sequence, path, decodeErr))
		}
		l.unconfirmed, current.size = content[:len(content)-len(rest)], int64(fileSize-len(rest))
		last, content, sequence = sequence, rest, sequence+1
	}
	return last, err
}

// Confirm makes the last replayed record durable. It writes the record again, because after
// a failed fsync Linux keeps its pages in the cache as clean, where a later fsync skips them.
func (l *Log) Confirm() error {
	if l.unconfirmed == nil {
		return nil
	}
	last := l.segments[len(l.segments)-1]
	file, err := l.directory.FS.OpenReadWrite(l.directory.Join(last.name()), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(l.unconfirmed, last.size-int64(len(l.unconfirmed)))
		err = errors.Join(err, file.Sync(), file.Close(), l.directory.Sync())
	}
	if err != nil {
		return fmt.Errorf("sync the last record of %s: %w", last.name(), err)
	}
	l.unconfirmed = nil
	return nil
}

// GetEnd returns the End for commit, which is the last one that was replayed or appended.
func (l *Log) GetEnd(commit base.Sequence) (End, error) {
	end := End{Commit: commit, Segment: l.segments[0].name()}
	for _, current := range l.segments {
		if current.firstCommit <= commit {
			end.Segment = current.name()
		}
	}
	return end, l.Confirm()
}
