package durable

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// spareSuffix names the file whose blocks take the next content of another file on a full disk.
	spareSuffix = ".spare"
	// retiredSuffix names a second link to the replaced file, until that has become the spare.
	retiredSuffix = ".retired"
)

// AllocateSpare makes sure that the file name has a spare of size bytes. It must not run concurrently with WriteFileWithSpare.
func (d Directory) AllocateSpare(name string, size int) error {
	if info, err := d.FS.Stat(d.Join(name + spareSuffix)); err == nil && info.Size() >= int64(size) {
		return nil
	}
	return d.WriteFile(name+spareSuffix, make([]byte, size))
}

// WriteFileWithSpare is WriteFile that also works on a full disk, any number of times, for content that fits
// the blocks of the file and of its spare. Arbitrary bytes may then follow content. Calls for one name must not overlap.
func (d Directory) WriteFileWithSpare(name string, content []byte) error {
	err := d.WriteFile(name, content)
	if IsFull(err) && d.swapWithSpare(name, content) == nil {
		return nil
	}
	return err
}

// swapWithSpare writes content to the spare of name, and exchanges the two files. It frees no block, because
// a file system with reserved blocks may not give that to this process again.
func (d Directory) swapWithSpare(name string, content []byte) error {
	path, sparePath, retiredPath := d.Join(name), d.Join(name+spareSuffix), d.Join(name+retiredSuffix)
	_, err := d.FS.Stat(sparePath)
	if errors.Is(err, os.ErrNotExist) {
		// A crash has interrupted an exchange after its first rename.
		err = Rename(d.FS, retiredPath, sparePath)
	} else if err == nil {
		err = d.RemoveFile(name + retiredSuffix)
	}
	if err != nil {
		return err
	}
	spare, err := d.FS.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = spare.WriteAt(content, 0)
	if err := errors.Join(err, spare.Sync(), spare.Close()); err != nil {
		return err
	}
	// Without hard links, the spare serves once.
	isRetired := d.FS.Link(path, retiredPath) == nil
	if err := Rename(d.FS, sparePath, path); err != nil || !isRetired {
		return err
	}
	_ = Rename(d.FS, retiredPath, sparePath) // The next call repeats it.
	return nil
}
