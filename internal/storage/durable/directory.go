// Package durable creates, replaces and locks files so that the result survives a power loss.
package durable

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WritebackBytes is how much of a large file is written before its writeback
// starts. It keeps a commit's fsync from waiting behind a burst of dirty pages.
const WritebackBytes = 512 << 10

// Directory is a path on a file system. It is safe for concurrent use within one process.
type Directory struct {
	FS   vfs.FS
	Path string
}

// Join returns the path of the entry name.
func (d Directory) Join(name string) string { return d.FS.PathJoin(d.Path, name) }

// Child returns the subdirectory name.
func (d Directory) Child(name string) Directory { return Directory{FS: d.FS, Path: d.Join(name)} }

// Parent returns the directory that contains d.
func (d Directory) Parent() Directory {
	return Directory{FS: d.FS, Path: d.FS.PathDir(d.FS.PathJoin(d.Path))}
}

// Create durably creates d and its missing ancestors.
func (d Directory) Create() error {
	if _, err := d.FS.Stat(d.Path); !errors.Is(err, os.ErrNotExist) || d.Parent().Path == d.Path {
		return err
	}
	if err := d.Parent().Create(); err != nil {
		return err
	}
	if err := d.FS.MkdirAll(d.Path, 0o750); err != nil {
		return err
	}
	return d.Parent().Sync()
}

// Sync makes the entries of d durable.
func (d Directory) Sync() error {
	file, err := d.FS.OpenDir(d.Path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadFile returns the content of the file name.
func (d Directory) ReadFile(name string) ([]byte, error) {
	file, err := d.FS.Open(d.Join(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// WriteFile atomically and durably creates or replaces the file name.
func (d Directory) WriteFile(name string, content []byte) error {
	return d.CopyFrom(context.Background(), name, bytes.NewReader(content))
}

// CopyFrom is WriteFile with the content of source.
func (d Directory) CopyFrom(ctx context.Context, name string, source io.Reader) error {
	temporaryName, release := reserveTemporaryName()
	defer release()
	temporaryPath := d.Join(temporaryName)
	file, err := d.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: WritebackBytes})
	for copied := int64(WritebackBytes); copied == WritebackBytes && err == nil; {
		copied, err = io.Copy(file, io.LimitReader(source, WritebackBytes))
		err = cmp.Or(err, ctx.Err())
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = d.FS.Remove(temporaryPath) // A later call replaces it otherwise.
		return err
	}
	if err := d.FS.Rename(temporaryPath, d.Join(name)); err != nil {
		return err
	}
	return d.Sync()
}

// CreateLogFile durably creates or empties the file name, and opens it for AppendAndSync.
func (d Directory) CreateLogFile(name string) (vfs.File, error) {
	if err := d.WriteFile(name, nil); err != nil {
		return nil, err
	}
	return d.FS.OpenReadWrite(d.Join(name), vfs.WriteCategoryUnspecified)
}

// AppendAndSync writes content at the offset of file, and syncs it.
func AppendAndSync(file vfs.File, content []byte) error {
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.SyncData()
}

// RemoveFile removes the file name if it exists.
func (d Directory) RemoveFile(name string) error {
	if err := d.FS.Remove(d.Join(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", name, err)
	}
	return nil
}

// IsFull reports whether err means that the file system or the user's quota has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// IsOutOfDescriptors reports whether err means that the process has reached its limit on open files.
func IsOutOfDescriptors(err error) bool { return errors.Is(err, syscall.EMFILE) }

// IsDataLoss reports whether the failed read err is about the data itself: wrong content, a
// missing file or a bad sector. Other system errors, such as a denied permission, lose nothing.
func IsDataLoss(err error) bool {
	code, isSystemError := errors.AsType[syscall.Errno](err)
	return !isSystemError || code == syscall.EIO || errors.Is(err, os.ErrNotExist)
}

// Rename durably renames a file or a directory within its parent directory.
func Rename(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return Directory{fs, newPath}.Parent().Sync()
}
