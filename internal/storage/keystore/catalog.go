package keystore

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// maxUncheckpointedGenerations exceeds the number of datasets that a node creates in checkpointDelay.
const maxUncheckpointedGenerations = 1 << 17

// catalogIndex is what the store keeps in memory of its catalog rows. It is safe for concurrent use.
type catalogIndex struct {
	// isLoaded is false before the first read of the rows, and after a salvage.
	isLoaded atomic.Bool
	// isComplete is isLoaded, unless an I/O error has hidden generations or one copy of the denials.
	isComplete atomic.Bool
	// hasDenials tells that denials is loaded. It is loaded once, because a salvage may lose or revive its rows.
	hasDenials atomic.Bool
	// needsDenialCheck tells that restoreDenials may have work.
	needsDenialCheck atomic.Bool
	// hasDatasets tells that a key may have a holderRow.
	hasDatasets               atomic.Bool
	datasetCount, denialCount atomic.Int64
	// denialChanges counts the changes of denials.
	denialChanges atomic.Uint64
	// garbageAdded wakes RunCleanup.
	garbageAdded signal

	mutex   sync.RWMutex
	denials map[keyspace.Position][]denial
	// datasets holds the sequence of each generation's newest datasetRow.
	datasets map[generationID]Sequence
	// garbage omits the rows that damage may have revived.
	garbage map[generationID]generation
	// claimed is the generations that a call is filling or draining.
	claimed map[generationID]struct{}
	lastID  generationID
	// lastSalvagedID is lastID at the last salvage.
	lastSalvagedID generationID
}

func newCatalogIndex() *catalogIndex {
	return &catalogIndex{
		garbageAdded: newSignal(), denials: map[keyspace.Position][]denial{},
		datasets: map[generationID]Sequence{}, garbage: map[generationID]generation{}, claimed: map[generationID]struct{}{},
	}
}

// addChanges applies the catalog rows of a commit.
func (c *catalogIndex) addChanges(changes memtable.SortedRun) {
	for index, e := range changes.Entries {
		if e.IsCatalogRow() {
			c.applyRow(changes.GetRow(index), e.IsDeletion())
		}
	}
}

func (c *catalogIndex) applyRow(row base.Row, isDeletion bool) {
	switch row.Key[1] {
	case denialRow:
		c.applyDenial(decodeDenial(row), isDeletion)
	case datasetRow, garbageRow:
		c.applyGeneration(decodeGeneration(row), isDeletion)
	}
}

// applyDenial is idempotent, because a denial has two rows.
func (c *catalogIndex) applyDenial(changed denial, isDeletion bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position := keyspace.Locate([]byte(changed.key))
	c.denialChanges.Add(1)
	previousCount := len(c.denials[position])
	kept := slices.DeleteFunc(slices.Clone(c.denials[position]), func(other denial) bool { return other == changed })
	if !isDeletion {
		kept = append(kept, changed)
	}
	c.denialCount.Add(int64(len(kept) - previousCount))
	if c.denials[position] = kept; len(kept) == 0 {
		delete(c.denials, position)
	}
}

func (c *catalogIndex) applyGeneration(changed generation, isDeletion bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasDatasets.Store(true)
	c.lastID = max(c.lastID, changed.id)
	// A commit's rows arrive in any order, and it may delete a row that a salvage has lost.
	switch isNamed := changed.name != ""; {
	case isNamed && !isDeletion:
		c.datasets[changed.id] = max(c.datasets[changed.id], changed.sequence)
	case isNamed && c.datasets[changed.id] == changed.sequence:
		delete(c.datasets, changed.id)
	case !isDeletion:
		c.garbage[changed.id] = changed
	case c.garbage[changed.id] == changed:
		delete(c.garbage, changed.id)
	}
	c.datasetCount.Store(int64(len(c.datasets)))
}

// listDenials returns the denials of the keys at position. The caller must not modify them.
func (c *catalogIndex) listDenials(position keyspace.Position) []denial {
	if c.denialCount.Load() == 0 {
		return nil
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.denials[position]
}

func (c *catalogIndex) findDenial(position keyspace.Position, key []byte) (denial, bool) {
	for _, candidate := range c.listDenials(position) {
		if candidate.key == string(key) {
			return candidate, true
		}
	}
	return denial{}, false
}

func (c *catalogIndex) isDenied(position keyspace.Position, key []byte) bool {
	_, found := c.findDenial(position, key)
	return found
}

// claimNewID returns an unused ID, which the caller releases.
func (c *catalogIndex) claimNewID() generationID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasDatasets.Store(true)
	c.lastID++
	c.claimed[c.lastID] = struct{}{}
	return c.lastID
}

// skipIDs makes later IDs exceed id, and returns the last used one.
func (c *catalogIndex) skipIDs(id generationID) generationID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastID = max(c.lastID, id)
	return c.lastID
}

// claimID keeps FinishRemovals from draining the named generation id once it is garbage.
func (c *catalogIndex) claimID(id generationID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimed[id] = struct{}{}
}

// releaseID ends a claim. If the generation is garbage, RunCleanup drains it.
func (c *catalogIndex) releaseID(id generationID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.claimed, id)
	if _, isGarbage := c.garbage[id]; isGarbage {
		c.garbageAdded.notify()
	}
}

func (c *catalogIndex) findUnclaimedGarbage() (generation, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for id, garbage := range c.garbage {
		if _, isClaimed := c.claimed[id]; !isClaimed {
			return garbage, true
		}
	}
	return generation{}, false
}

// isOrphan reports whether damage has left a holderRow of id without its generation. No later generation gets that ID.
func (c *catalogIndex) isOrphan(id generationID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastID = max(c.lastID, id)
	_, isClaimed := c.claimed[id]
	_, isGarbage := c.garbage[id]
	return id != plainHolder && !isClaimed && !isGarbage && c.datasets[id] == 0
}

// isCurrentGarbage reports whether garbage is a row that FinishRemovals may drain.
func (c *catalogIndex) isCurrentGarbage(garbage generation) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.garbage[garbage.id] == garbage
}

// replaceGenerations takes over the generations of loaded.
func (c *catalogIndex) replaceGenerations(loaded *catalogIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.datasets, c.garbage, c.lastID = loaded.datasets, loaded.garbage, max(c.lastID, loaded.lastID)
	c.datasetCount.Store(int64(len(c.datasets)))
	c.hasDatasets.CompareAndSwap(false, loaded.hasDatasets.Load())
}

// recordSalvage makes RunCleanup, or the next write, load the rows again.
func (c *catalogIndex) recordSalvage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastSalvagedID = c.lastID
	c.isLoaded.Store(false)
	c.isComplete.Store(false)
	c.garbageAdded.notify()
}

// hasSalvagedClaim reports whether a call is filling or draining a generation that predates the last salvage.
func (c *catalogIndex) hasSalvagedClaim() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for id := range c.claimed {
		if id <= c.lastSalvagedID {
			return true
		}
	}
	return false
}

// scanCatalog visits, in no order, the catalog rows of keyRange that start with prefix, until visit returns false.
// keyRange is within the partition state. visit must not block or retain row.Key. It may also see rows that are newer than state.
func (s *Store) scanCatalog(state *memtable.Partition, keyRange keyspace.Range, prefix []byte, visit func(row base.Row) bool) error {
	if !state.VisitCatalogRows(keyRange, prefix, visit) || state.FlushedCommit == 0 {
		return nil
	}
	return s.checkRead(s.tables.ScanCatalog(keyRange, prefix, func(row base.Row) bool {
		_, isChanged := state.FindLatest(row.Position, row.Key)
		return isChanged || visit(row)
	}))
}

// readCatalog returns copies of the current rows that scanCatalog would visit.
func (s *Store) readCatalog(keyRange keyspace.Range, prefix []byte) (rows memtable.SortedRun, err error) {
	err = s.retryAfterSalvage(func() error {
		rows.Reset()
		state, _ := s.view.Load().ClipToPartition(keyRange)
		return s.scanCatalog(state, keyRange, prefix, func(row base.Row) bool {
			rows.AppendRow(row, false)
			return true
		})
	})
	return rows, err
}

func selectPosition(position keyspace.Position) keyspace.Range {
	return keyspace.Range{First: position, Last: position}
}
