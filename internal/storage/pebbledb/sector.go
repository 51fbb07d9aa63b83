package pebbledb

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// SectorError is an I/O error in the read of a table. It matches pebble.ErrCorruption, so that
// Pebble names the table and keeps writing the other tables.
type SectorError struct{ error }

func (e SectorError) Unwrap() error { return e.error }

// Is matches pebble.ErrCorruption.
func (SectorError) Is(target error) bool { return target == pebble.ErrCorruption }

// SectorErrorFS returns a SectorError for a bad sector of a table.
type SectorErrorFS struct{ vfs.FS }

// Open wraps the file if it is a table.
func (fs SectorErrorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !IsTable(name) {
		return file, err
	}
	return sectorErrorFile{file}, nil
}

type sectorErrorFile struct{ vfs.File }

func (f sectorErrorFile) ReadAt(content []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(content, offset)
	if errors.Is(err, syscall.EIO) {
		err = SectorError{err}
	}
	return size, err
}
