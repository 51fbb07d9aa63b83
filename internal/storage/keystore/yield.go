package keystore

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// yieldBytes is how much of a table maintenance writes between two calls of Options.Yield.
const yieldBytes = 64 << 10

// areFlushesBehind reports whether the runs have used a quarter of the room between the start of flushes and the wait of Put.
func (s *Store) areFlushesBehind() bool {
	// A write can start before recovery has published a view.
	current := s.view.Load()
	return current != nil && current.BufferedBytes > s.memory.getBufferLimit(s)*9/8
}

// yieldingFS makes the writers of tables and fingerprints call yield.
type yieldingFS struct {
	vfs.FS
	yield func()
}

func (fs *yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && fs.PathBase(fs.PathDir(name)) != filterDirectory {
		return file, err
	}
	return &yieldingFile{File: file, yield: fs.yield}, nil
}

type yieldingFile struct {
	vfs.File
	yield func()
	// writtenBytes counts from the last call of yield.
	writtenBytes int
}

func (f *yieldingFile) Write(content []byte) (int, error) {
	if f.writtenBytes += len(content); f.writtenBytes >= yieldBytes {
		f.writtenBytes = 0
		f.yield()
	}
	return f.File.Write(content)
}
