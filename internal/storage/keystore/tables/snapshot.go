package tables

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// ErrSnapshotClosed is returned by a Scan of a snapshot that has ended.
var ErrSnapshotClosed = errors.New("snapshot was closed, or ended by recovery from a disk error")

// Snapshot is the rows at one instant.
type Snapshot struct {
	store *Store
	rows  *pebble.Snapshot
}

// NewSnapshot returns a snapshot, which the caller closes.
func (t *Store) NewSnapshot() (snapshot *Snapshot, err error) {
	err = t.read(func(db *pebbledb.DB) error {
		snapshot = &Snapshot{t, db.NewSnapshot()}
		t.snapshots.Store(snapshot, nil)
		return nil
	})
	return snapshot, err
}

// Close releases the snapshot.
func (s *Snapshot) Close() error {
	s.store.mutex.RLock()
	defer s.store.mutex.RUnlock()
	if _, isOpen := s.store.snapshots.LoadAndDelete(s); isOpen {
		return s.rows.Close()
	}
	return nil
}

// closeSnapshots ends all snapshots. The caller holds mutex for writing.
func (t *Store) closeSnapshots() {
	for snapshot := range t.snapshots.Range {
		_ = snapshot.(*Snapshot).rows.Close()
	}
	t.snapshots.Clear()
}

// selectReader returns snapshot, or db if snapshot is nil. It is called within read.
func (t *Store) selectReader(db *pebbledb.DB, snapshot *Snapshot) (pebble.Reader, error) {
	if snapshot == nil {
		return db, nil
	}
	if _, isOpen := t.snapshots.Load(snapshot); !isOpen {
		return nil, ErrSnapshotClosed
	}
	return snapshot.rows, nil
}
