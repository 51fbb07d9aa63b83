package durable

import (
	"errors"
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// heldLocks is this process's locks on the disk. A POSIX lock does not exclude
// its own process, and vfs compares only paths, of which a directory can have many.
var heldLocks = struct {
	sync.Mutex
	directories map[*directoryLock]os.FileInfo
}{directories: map[*directoryLock]os.FileInfo{}}

type directoryLock struct{ file io.Closer }

// Lock locks d through its file LOCK, against other processes and this one.
func (d Directory) Lock() (io.Closer, error) {
	identity, err := d.statOnDisk()
	if err != nil {
		return nil, err
	}
	heldLocks.Lock()
	defer heldLocks.Unlock()
	for _, held := range heldLocks.directories {
		if os.SameFile(held, identity) {
			return nil, errors.New("lock held by current process")
		}
	}
	file, err := d.FS.Lock(d.Join("LOCK"))
	if err != nil || identity == nil {
		return file, err
	}
	lock := &directoryLock{file}
	heldLocks.directories[lock] = identity
	return lock, nil
}

// statOnDisk returns nil for a directory of an in-memory file system.
func (d Directory) statOnDisk() (os.FileInfo, error) {
	file, err := d.FS.OpenDir(d.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return nil, nil
	}
	return os.Stat(d.Path)
}

func (l *directoryLock) Close() error {
	heldLocks.Lock()
	defer heldLocks.Unlock()
	delete(heldLocks.directories, l)
	return l.file.Close()
}
