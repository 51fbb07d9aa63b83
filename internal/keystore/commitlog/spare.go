package commitlog

import (
	"cmp"
	"errors"
	"io"
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/durable"
)

// spareCount is the number of spare segments: empty files with allocated blocks, in which the log continues on a full disk.
const spareCount = 4

func (l *Log) getSpareDirectory() durable.Directory { return l.directory.Parent().Child("spare") }

// HasSpares reports whether no spare segment has been used since AllocateSpares.
func (l *Log) HasSpares() bool { return l.hasSpares.Load() }

// IsUsingSpare reports whether the disk has refused a segment or a record since AllocateSpares.
func (l *Log) IsUsingSpare() bool { return l.isUsingSpare.Load() }

// GetSpareBytes returns the size of all spare segments. It is safe for concurrent use.
func (l *Log) GetSpareBytes() int64 { return spareCount * l.segmentBytes }

// AllocateSpares creates the spare segments.
func (l *Log) AllocateSpares() error {
	spares := l.getSpareDirectory()
	if err := spares.FS.MkdirAll(spares.Path, 0o750); err != nil {
		return err
	}
	for index := range spareCount {
		// Create replaces the file. After a power loss in takeSpare, it may be a second link to a segment.
		file, err := spares.FS.Create(spares.Join(strconv.Itoa(index)), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Preallocate(0, l.segmentBytes), file.Close()); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return errors.Join(err, spares.RemoveFile(strconv.Itoa(index)))
		}
	}
	l.hasSpares.Store(true)
	l.isUsingSpare.Store(false)
	return nil
}

// takeSpare makes a spare segment the file name, and opens it.
func (l *Log) takeSpare(name string) (_ vfs.File, err error) {
	l.hasSpares.Store(false)
	for index := range spareCount {
		path := l.getSpareDirectory().Join(strconv.Itoa(index))
		// A spare with content is a second link to a segment.
		if info, statErr := l.directory.FS.Stat(path); statErr != nil || info.Size() > 0 {
			err = cmp.Or(statErr, os.ErrExist)
		} else if err = l.directory.FS.Rename(path, l.directory.Join(name)); err == nil {
			break
		}
	}
	if err := cmp.Or(err, l.directory.Sync()); err != nil {
		return nil, err
	}
	l.isUsingSpare.Store(true)
	return l.directory.FS.OpenReadWrite(l.directory.Join(name), vfs.WriteCategoryUnspecified)
}

// hasUsedSpare reports whether a process has taken a spare segment since the last AllocateSpares.
func (l *Log) hasUsedSpare() bool {
	count, err := l.countSpares()
	return err == nil && count < spareCount
}

// HasMostSpares reports whether half of the spare segments would remain after the use of one more.
func (l *Log) HasMostSpares() bool {
	count, err := l.countSpares()
	return err == nil && count > spareCount/2
}

func (l *Log) countSpares() (int, error) {
	spares := l.getSpareDirectory()
	names, err := spares.FS.List(spares.Path)
	return len(names), err
}

// resumeSegment opens the last replayed segment for further records, so that a restart does not abandon the allocated blocks of a spare.
func (l *Log) resumeSegment() error {
	l.isResumable = false
	if err := l.Confirm(); err != nil {
		return err
	}
	last := l.segments[len(l.segments)-1]
	file, err := l.directory.FS.OpenReadWrite(l.directory.Join(last.name()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		// The zeros erase a torn record.
		l.paddedSize = info.Size()
		_, err = file.WriteAt(make([]byte, max(info.Size()-last.size, 0)), last.size)
	}
	if err := errors.Join(err, file.Sync(), l.directory.Sync()); err != nil {
		return errors.Join(err, file.Close())
	}
	l.file = offsetFile{file, io.NewOffsetWriter(file, last.size)}
	return nil
}

// offsetFile is a file whose writes start at an offset. vfs.File cannot seek.
type offsetFile struct {
	vfs.File
	writer io.Writer
}

func (f offsetFile) Write(content []byte) (int, error) { return f.writer.Write(content) }
