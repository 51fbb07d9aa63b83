package keystore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
)

var errSnapshotClosed = errors.New("snapshot was closed, or ended by recovery from a disk error")

// Snapshot is the saved keys at one instant. It implements transport.Snapshot.
type Snapshot struct {
	store *Store
	view  *view
	// tables may hold changes that are also in the runs of view, but no later ones.
	tables *pebble.Snapshot
}

// Snapshot returns a fixed view of the saved keys, which the caller closes.
func (s *Store) Snapshot() (*Snapshot, error) {
	snapshot := &Snapshot{store: s}
	err := s.readTables(func(db *pebble.DB) error {
		s.snapshotMutex.Lock()
		defer s.snapshotMutex.Unlock()
		snapshot.tables = db.NewSnapshot()
		snapshot.view = s.view.Load()
		s.tables.snapshots.Store(snapshot.tables, nil)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

// ScanKeys calls visit for each key in keyRange, in keyspace order, until visit returns false. visit may block.
func (s *Snapshot) ScanKeys(keyRange keyspace.Range, visit func(position keyspace.Position, key []byte) bool) error {
	for keyRange.First <= keyRange.Last {
		page, err := s.loadPage(s.view.clipToShard(keyRange))
		if err != nil {
			return err
		}
		keys := page.keys.sliceRange(keyRange)
		for _, e := range keys.entries {
			if !visit(e.position, e.getKey(keys.data)) {
				return nil
			}
		}
		if page.keyRange.Last >= keyRange.Last {
			break
		}
		keyRange.First = page.keyRange.Last + 1
	}
	return nil
}

// loadPage shares the cache with Scan, except for pages that are newer than the snapshot.
func (s *Snapshot) loadPage(state *shard, rest keyspace.Range) (*rangePage, error) {
	cached, gap := s.store.cache.findPage(rest, 0)
	if cached != nil && cached.asOf > state.lastCommit() {
		return s.store.readPage(state, rest, 0, s.store.limits.pageKeys, s.tables)
	}
	return s.store.updateCache(cached, state, gap, 0, s.tables)
}

// Close releases the snapshot.
func (s *Snapshot) Close() error {
	tables := s.store.tables
	tables.mutex.RLock()
	defer tables.mutex.RUnlock()
	if _, isOpen := tables.snapshots.LoadAndDelete(s.tables); isOpen {
		return s.tables.Close()
	}
	return nil
}

// selectReader returns snapshot, or db if snapshot is nil. It is called within read.
func (t *tableStore) selectReader(db *pebble.DB, snapshot *pebble.Snapshot) (pebble.Reader, error) {
	if snapshot == nil {
		return db, nil
	}
	if _, isOpen := t.snapshots.Load(snapshot); !isOpen {
		return nil, errSnapshotClosed
	}
	return snapshot, nil
}
