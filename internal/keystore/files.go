package keystore

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writebackBytes is how much of a large file is written before its writeback
// starts. It keeps a commit's fsync from waiting behind a burst of dirty pages.
const writebackBytes = 512 << 10

// temporaryFile is the name under which writeFile writes. One goroutine at a time writes to a directory.
const temporaryFile = "incomplete"

// directory is a path on a file system.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) join(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) child(name string) directory { return directory{d.fs, d.join(name)} }

func (d directory) parent() directory { return directory{d.fs, d.fs.PathDir(d.fs.PathJoin(d.path))} }

// create durably creates d and its missing ancestors.
func (d directory) create() error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, os.ErrNotExist) || d.parent().path == d.path {
		return err
	}
	if err := d.parent().create(); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.path, 0o750); err != nil {
		return err
	}
	return d.parent().sync()
}

// sync makes the entries of d durable.
func (d directory) sync() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.join(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// writeFile atomically and durably creates or replaces the file name.
func (d directory) writeFile(name string, content []byte) error {
	temporaryPath := d.join(temporaryFile)
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	for offset := 0; offset < len(content) && err == nil; offset += writebackBytes {
		_, err = file.Write(content[offset:min(offset+writebackBytes, len(content))])
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.join(name)); err != nil {
		return err
	}
	return d.sync()
}

// createLogFile durably creates or empties the file name, and opens it for appendAndSync.
func (d directory) createLogFile(name string) (vfs.File, error) {
	if err := d.writeFile(name, nil); err != nil {
		return nil, err
	}
	return d.fs.OpenReadWrite(d.join(name), vfs.WriteCategoryUnspecified)
}

func appendAndSync(file vfs.File, content []byte) error {
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.SyncData()
}

// removeFile removes the file name if it exists.
func (d directory) removeFile(name string) error {
	if err := d.fs.Remove(d.join(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", name, err)
	}
	return nil
}
