package kubo

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/ipfs/kubo/repo"
)

// markerFile exists while the keystore may have keys that must not be announced. A node that starts with it announces nothing until a sync has removed them.
const markerFile = "sync-required"

// syncMarker keeps markerFile in existence while it has references. It is safe for concurrent use.
type syncMarker struct {
	path           string
	mutex          sync.Mutex
	referenceCount int
}

func newSyncMarker(repository repo.Repo) *syncMarker {
	return &syncMarker{path: filepath.Join(repository.Path(), pluginName, markerFile)}
}

func (m *syncMarker) addReference() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.referenceCount++; m.referenceCount > 1 {
		return nil
	}
	// Without a data directory no key is saved.
	if err := os.WriteFile(m.path, nil, 0o600); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (m *syncMarker) dropReferences(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.referenceCount -= count; m.referenceCount == 0 {
		_ = os.Remove(m.path) // A file that remains costs one sync at the next start.
	}
}
