package kubo

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
)

// unsavedFile holds the count of unsaved keys as a big-endian uint64.
const unsavedFile = "unsaved-keys"

// unsavedCountFile keeps the adapter's count of unsaved keys across restarts. Calls must not overlap.
type unsavedCountFile struct {
	path  string
	count int64
}

// openUnsavedCountFile reads the count in directory. It writes the file now, so that a later write needs no disk space.
func openUnsavedCountFile(directory string) *unsavedCountFile {
	f := &unsavedCountFile{path: filepath.Join(directory, unsavedFile)}
	// Without a readable file, the first sync counts the keys.
	if content, err := os.ReadFile(f.path); err == nil && len(content) == 8 {
		f.count = max(int64(binary.BigEndian.Uint64(content)), 0)
	} else {
		f.StoreUnsavedCount(0)
	}
	return f
}

func (f *unsavedCountFile) LoadUnsavedCount() int64 { return f.count }

// StoreUnsavedCount syncs only a change from 0, because each refused block causes a call.
func (f *unsavedCountFile) StoreUnsavedCount(keyCount int64) {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		if _, err = file.Write(binary.BigEndian.AppendUint64(nil, uint64(keyCount))); err == nil && f.count == 0 && keyCount > 0 {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil && f.count == 0 {
		logger.Warn("after a restart, unsaved keys are not counted until the first sync", "error", err)
	}
	f.count = keyCount
}
