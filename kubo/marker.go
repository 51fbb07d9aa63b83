package kubo

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ipfs/kubo/repo"
)

// markerFile exists while the keystore may have keys that must not be announced. A node that starts with it announces nothing until a sync has removed them.
const markerFile = "sync-required"

// syncMarker keeps markerFile in existence while it has references. It is safe for concurrent use.
type syncMarker struct {
	path           string
	mutex          sync.Mutex
	referenceCount int
	// addedCount counts the calls of addReference, one of which precedes each deletion of a block.
	addedCount atomic.Uint64
}

func newSyncMarker(repository repo.Repo) *syncMarker {
	return &syncMarker{path: filepath.Join(repository.Path(), pluginName, markerFile)}
}

func (m *syncMarker) addReference() error {
	m.addedCount.Add(1)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.referenceCount++; m.referenceCount > 1 {
		return nil
	}
	return m.createFile()
}

func (m *syncMarker) createFile() error {
	// Without a data directory no key is saved.
	if file, err := os.OpenFile(m.path, os.O_CREATE, 0o600); err == nil {
		return file.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// hasNewStrategy is false if the marker stands only for deleted blocks, in which case its file is empty.
func (m *syncMarker) hasNewStrategy() bool {
	info, err := os.Stat(m.path)
	return err != nil || info.Size() > 0
}

func (m *syncMarker) dropReferences(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.referenceCount -= count; m.referenceCount == 0 {
		_ = os.Remove(m.path) // A file that remains costs one sync at the next start.
	}
}
