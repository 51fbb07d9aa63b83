package keystore

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// retainingFS postpones the removal of obsolete files while they are read from outside their owners.
type retainingFS struct {
	vfs.FS

	mutex       sync.Mutex
	readerCount int
	postponed   []string
}

// retainFiles keeps every file of the store until the caller calls release.
func (fs *retainingFS) retainFiles() (release func()) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.readerCount++
	return func() {
		var obsolete []string
		fs.mutex.Lock()
		if fs.readerCount--; fs.readerCount == 0 {
			obsolete, fs.postponed = fs.postponed, nil
		}
		fs.mutex.Unlock()
		for _, name := range obsolete {
			_ = fs.FS.Remove(name) // A file that remains is removed after the next Open.
		}
	}
}

func (fs *retainingFS) Remove(name string) error {
	isTemporary := durable.IsTemporary(fs.PathBase(name)) || fs.PathBase(fs.PathDir(name)) == scratchDirectory
	fs.mutex.Lock()
	isRetained := fs.readerCount > 0 && !isTemporary
	if isRetained {
		fs.postponed = append(fs.postponed, name)
	}
	fs.mutex.Unlock()
	if isRetained {
		return nil
	}
	return fs.FS.Remove(name)
}
