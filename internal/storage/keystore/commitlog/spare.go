package commitlog

import (
	"cmp"
	"errors"
	"io"
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// reservedFileCount is the number of reserved segments: empty files with allocated blocks, in which the log continues on a full disk.
const reservedFileCount = 4

func (l *Log) getReserveDirectory() durable.Directory { return l.directory.Parent().Child("spare") }

// HasReservedFiles reports whether no reserved segment has been used since AllocateReservedFiles.
func (l *Log) HasReservedFiles() bool { return l.hasReservedFiles.Load() }

// IsUsingReservedFile reports whether the disk has refused a segment or a record since AllocateReservedFiles.
func (l *Log) IsUsingReservedFile() bool { return l.isUsingReservedFile.Load() }

// GetReservedBytes returns the size of all reserved segments. It is safe for concurrent use.
func (l *Log) GetReservedBytes() int64 { return reservedFileCount * l.segmentBytes }

// AllocateReservedFiles creates the reserved segments.
func (l *Log) AllocateReservedFiles() error {
	reservedFiles := l.getReserveDirectory()
	if err := reservedFiles.FS.MkdirAll(reservedFiles.Path, 0o750); err != nil {
		return err
	}
	for index := range reservedFileCount {
		// Create replaces the file. After a power loss in takeReservedFile, it may be a second link to a segment.
		file, err := reservedFiles.FS.Create(reservedFiles.Join(strconv.Itoa(index)), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Preallocate(0, l.segmentBytes), file.Close()); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return errors.Join(err, reservedFiles.RemoveFile(strconv.Itoa(index)))
		}
	}
	l.hasReservedFiles.Store(true)
	l.isUsingReservedFile.Store(false)
	return nil
}

// takeReservedFile makes a reserved segment the file name, and opens it.
func (l *Log) takeReservedFile(name string) (_ vfs.File, err error) {
	if l.keepsReservedFiles {
		return nil, os.ErrPermission
	}
	l.hasReservedFiles.Store(false)
	for index := range reservedFileCount {
		path := l.getReserveDirectory().Join(strconv.Itoa(index))
		// A reserved file with content is a second link to a segment.
		if info, statErr := l.directory.FS.Stat(path); statErr != nil || info.Size() > 0 {
			err = cmp.Or(statErr, os.ErrExist)
		} else if err = l.directory.FS.Rename(path, l.directory.Join(name)); err == nil {
			break
		}
	}
	if err := cmp.Or(err, l.directory.Sync()); err != nil {
		return nil, err
	}
	l.isUsingReservedFile.Store(true)
	return l.directory.FS.OpenReadWrite(l.directory.Join(name), vfs.WriteCategoryUnspecified)
}

// hasUsedReservedFile reports whether a process has taken a reserved segment since the last AllocateReservedFiles.
func (l *Log) hasUsedReservedFile() bool {
	count, err := l.countReservedFiles()
	return err == nil && count < reservedFileCount
}

// HasMostReservedFiles reports whether half of the reserved segments would remain after the use of one more.
func (l *Log) HasMostReservedFiles() bool {
	count, err := l.countReservedFiles()
	return err == nil && count > reservedFileCount/2
}

func (l *Log) countReservedFiles() (int, error) {
	reservedFiles := l.getReserveDirectory()
	names, err := reservedFiles.FS.List(reservedFiles.Path)
	return len(names), err
}

// resumeSegment opens the last replayed segment for further records, so that a restart does not abandon the allocated blocks of a reserved file.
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
