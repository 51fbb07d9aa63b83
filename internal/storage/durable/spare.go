package durable

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reservedFileSuffix names the file whose blocks take the next content of another file on a full disk.
	reservedFileSuffix = ".spare"
	// retiredSuffix names a second link to the replaced file, until that has become the reserved file.
	retiredSuffix = ".retired"
)

// AllocateReservedFile makes sure that the file name has a reserved file of size bytes. It must not run concurrently with WriteFileWithReserve.
func (d Directory) AllocateReservedFile(name string, size int) error {
	if info, err := d.FS.Stat(d.Join(name + reservedFileSuffix)); err == nil && info.Size() >= int64(size) {
		return nil
	}
	return d.WriteFile(name+reservedFileSuffix, make([]byte, size))
}

// WriteFileWithReserve is WriteFile that also works on a full disk, any number of times, for content that fits
// the blocks of the file and of its reserved file. Arbitrary bytes may then follow content. Calls for one name must not overlap.
func (d Directory) WriteFileWithReserve(name string, content []byte) error {
	err := d.WriteFile(name, content)
	if IsFull(err) && d.swapWithReserve(name, content) == nil {
		return nil
	}
	return err
}

// swapWithReserve writes content to the reserved file of name, and exchanges the two files. It frees no block, because
// a file system with reserved blocks may not give that to this process again.
func (d Directory) swapWithReserve(name string, content []byte) error {
	path, reservedFilePath, retiredPath := d.Join(name), d.Join(name+reservedFileSuffix), d.Join(name+retiredSuffix)
	_, err := d.FS.Stat(reservedFilePath)
	if errors.Is(err, os.ErrNotExist) {
		// A crash has interrupted an exchange after its first rename.
		err = Rename(d.FS, retiredPath, reservedFilePath)
	} else if err == nil {
		err = d.RemoveFile(name + retiredSuffix)
	}
	if err != nil {
		return err
	}
	reservedFile, err := d.FS.OpenReadWrite(reservedFilePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = reservedFile.WriteAt(content, 0)
	if err := errors.Join(err, reservedFile.Sync(), reservedFile.Close()); err != nil {
		return err
	}
	// Without hard links, the reserved file serves once.
	isRetired := d.FS.Link(path, retiredPath) == nil
	if err := Rename(d.FS, reservedFilePath, path); err != nil || !isRetired {
		return err
	}
	_ = Rename(d.FS, retiredPath, reservedFilePath) // The next call repeats it.
	return nil
}
