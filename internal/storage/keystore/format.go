package keystore

import (
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// markFormat keeps builds of format 2 from reading changes, if those need format 3.
func (c *committer) markFormat(batch *commitlog.Batch, changes memtable.SortedRun) {
	if !catalog.NeedsFormat3(changes) {
		return
	}
	// The operation also reaches replicas, and suffices until the next flush if the disk has no room for FORMAT.
	batch.RequireFormat3()
	_ = c.store.checkpoint.requireLatestFormat()
}

// requireLatestFormat durably makes earlier releases refuse the store.
func (f *checkpointFile) requireLatestFormat() error {
	f.needsLatestFormat.Store(true)
	return f.saveRowRequirements(0)
}

// saveRowRequirements makes the files cover the format of the rows so far, and their IDs up to lastID.
func (f *checkpointFile) saveRowRequirements(lastID catalog.ID) error {
	if lastID <= f.current.Load().LastGeneration && (!f.needsLatestFormat.Load() || f.storedFormat.Load() == formatVersion) {
		return nil
	}
	return f.update(func(next *checkpoint) { next.LastGeneration = max(next.LastGeneration, lastID) })
}

// saveLastGeneration precedes each flush, so that every ID and format that was ever committed is in the checkpoint or in the log.
func (s *Store) saveLastGeneration() error {
	return s.checkpoint.saveRowRequirements(s.catalog.SkipIDs(0))
}
