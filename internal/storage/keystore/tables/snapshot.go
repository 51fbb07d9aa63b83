package tables

import (
	"errors"
	"maps"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// ErrSnapshotClosed is returned by a Scan of a snapshot that has ended.
var ErrSnapshotClosed = errors.New("snapshot was closed, or ended by the salvage of a damaged table")

// Snapshot shows every row that was live at one instant, and may show later ones.
type Snapshot struct {
	store *Store
	// pinned has a partition's tables from before its first deletion since that instant. Until then the snapshot retains no file.
	pinned [base.PartitionCount]*version
}

// NewSnapshot returns a snapshot, which the caller closes.
func (t *Store) NewSnapshot() (*Snapshot, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.versions[0] == nil {
		return nil, ErrClosed
	}
	snapshot := &Snapshot{store: t}
	t.snapshots[snapshot] = struct{}{}
	return snapshot, nil
}

// pinForSnapshots precedes a deletion from the tables current of a partition. The caller holds mutex.
func (t *Store) pinForSnapshots(prefix byte, current *version) {
	for snapshot := range t.snapshots {
		if snapshot.pinned[prefix] == nil {
			snapshot.pinned[prefix] = current.acquire()
		}
	}
}

// Close releases the snapshot. Further calls do nothing.
func (s *Snapshot) Close() {
	s.store.mutex.Lock()
	delete(s.store.snapshots, s)
	pinned := s.pinned
	clear(s.pinned[:])
	s.store.mutex.Unlock()
	for _, released := range pinned {
		released.release()
	}
}

func (t *Store) closeSnapshots() {
	t.mutex.Lock()
	snapshots := slices.Collect(maps.Keys(t.snapshots))
	t.mutex.Unlock()
	for _, snapshot := range snapshots {
		snapshot.Close()
	}
}
