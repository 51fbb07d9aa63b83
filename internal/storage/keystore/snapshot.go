package keystore

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// Snapshot is the saved keys at one instant. It implements transport.PartialSnapshot, for one goroutine.
type Snapshot struct {
	store *Store
	view  *memtable.View
	// tables may hold changes that are also in the runs of view, and later rows, but no later deletions.
	tables *tables.Snapshot
	// omitted has the positions at which ScanKeys has met a bad sector.
	omitted keyspace.Set
}

// Snapshot returns a fixed view of the saved keys, which the caller closes.
func (s *Store) Snapshot() (*Snapshot, error) {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	rows, err := s.tables.NewSnapshot()
	if err != nil {
		return nil, s.health.checkRead(err)
	}
	return &Snapshot{store: s, view: s.view.Load(), tables: rows}, nil
}

// ScanKeys calls visit for each key in keyRange, in keyspace order, until visit returns false. visit may block.
// As Store.ScanUpTo does, it omits the keys of a bad sector.
func (s *Snapshot) ScanKeys(keyRange keyspace.Range, visit func(position keyspace.Position, key []byte) bool) error {
	for keyRange.First <= keyRange.Last {
		page, err := s.store.reader.skipUnreadable(0, s.loadPage)(s.view.ClipToPartition(keyRange))
		if err != nil {
			return err
		}
		if page.isPartial {
			s.omitted = s.omitted.Union(page.keyRange.Set())
		}
		keys := page.keys.SliceRange(keyRange)
		for _, e := range keys.Entries {
			if !visit(e.Position, e.GetKey(keys.Data)) {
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

// HasOmittedKeys reports whether ScanKeys may have omitted a saved key of keyRange.
func (s *Snapshot) HasOmittedKeys(keyRange keyspace.Range) bool {
	position, found := s.omitted.FindNext(keyRange.First)
	return found && position <= keyRange.Last
}

// loadPage shares the cache with Scan, except for pages that are newer than the snapshot.
func (s *Snapshot) loadPage(state *memtable.Partition, rest keyspace.Range) (*rangePage, error) {
	cached, gap := s.store.reader.cache.findPage(rest, 0)
	if cached != nil && cached.asOf > state.LastCommit() {
		return s.store.reader.readPage(state, rest, 0, s.store.limits.pageKeys, s.tables)
	}
	return s.store.reader.updateCache(cached, state, gap, 0, s.tables)
}

// Close releases the snapshot.
func (s *Snapshot) Close() error {
	s.tables.Close()
	return nil
}
