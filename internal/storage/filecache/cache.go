// Package filecache bounds the descriptors of immutable files that stay open for random reads.
package filecache

import (
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Cache closes random files beyond its capacity, which their next read opens again. It is safe for concurrent use.
type Cache struct {
	capacity int

	mutex sync.Mutex
	// opened is the files that have a descriptor.
	opened map[*file]struct{}
}

// New returns a cache of capacity descriptors. It exceeds that only by the files that are being read.
func New(capacity int) *Cache { return &Cache{capacity: capacity, opened: map[*file]struct{}{}} }

// WrapFS returns inner, with the files that are opened with vfs.RandomReadsOption in the cache.
// Such a file must keep its name until it is closed, and supports only ReadAt, Prefetch, Stat and Close.
func (c *Cache) WrapFS(inner vfs.FS) vfs.FS { return &cachingFS{inner, c} }

type cachingFS struct {
	vfs.FS
	cache *Cache
}

func (fs *cachingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := fs.FS.Open(name, options...)
	if err != nil || !slices.Contains(options, vfs.RandomReadsOption) {
		return opened, err
	}
	cached := &file{File: opened, fs: fs, name: name, current: opened}
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	fs.cache.addFile(cached)
	return cached, nil
}

// addFile counts the descriptor of added, whose mutex the caller holds, and closes others that no read is using.
func (c *Cache) addFile(added *file) {
	var evicted []vfs.File
	c.mutex.Lock()
	c.opened[added] = struct{}{}
	// Reads cycle through all partitions, for which a random choice is better than the least recently used one.
	for candidate := range c.opened {
		if len(c.opened) <= c.capacity {
			break
		} else if candidate != added && candidate.mutex.TryLock() {
			evicted, candidate.current = append(evicted, candidate.current), nil
			delete(c.opened, candidate)
			candidate.mutex.Unlock()
		}
	}
	c.mutex.Unlock()
	for _, closed := range evicted {
		_ = closed.Close() // The file was only read.
	}
}

type file struct {
	// File is the first descriptor, and may be closed.
	vfs.File
	fs   *cachingFS
	name string

	// mutex is held for reading while current is in use. It is taken before that of the cache.
	mutex sync.RWMutex
	// current is nil after an eviction and after Close.
	current  vfs.File
	isClosed bool
}

// acquireDescriptor returns the open file. Unless it fails, the caller calls mutex.RUnlock.
func (f *file) acquireDescriptor() (vfs.File, error) {
	for {
		if f.mutex.RLock(); f.current != nil {
			return f.current, nil
		}
		f.mutex.RUnlock()
		if err := f.reopenDescriptor(); err != nil {
			return nil, err
		}
	}
}

func (f *file) reopenDescriptor() error {
	opened, err := f.fs.FS.Open(f.name, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		_ = opened.Close()
		return os.ErrClosed
	} else if f.current != nil {
		return opened.Close()
	}
	f.current = opened
	f.fs.cache.addFile(f)
	return nil
}

func (f *file) ReadAt(content []byte, offset int64) (int, error) {
	opened, err := f.acquireDescriptor()
	if err != nil {
		return 0, err
	}
	defer f.mutex.RUnlock()
	return opened.ReadAt(content, offset)
}

func (f *file) Prefetch(offset, length int64) error {
	opened, err := f.acquireDescriptor()
	if err != nil {
		return err
	}
	defer f.mutex.RUnlock()
	return opened.Prefetch(offset, length)
}

func (f *file) Stat() (vfs.FileInfo, error) {
	opened, err := f.acquireDescriptor()
	if err != nil {
		return nil, err
	}
	defer f.mutex.RUnlock()
	return opened.Stat()
}

func (f *file) Close() error {
	f.mutex.Lock()
	opened, cache := f.current, f.fs.cache
	f.current, f.isClosed = nil, true
	cache.mutex.Lock()
	delete(cache.opened, f)
	cache.mutex.Unlock()
	f.mutex.Unlock()
	if opened == nil {
		return nil
	}
	return opened.Close()
}
