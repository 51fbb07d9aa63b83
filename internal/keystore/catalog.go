package keystore

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/keystore/base"
)

// maxUncheckpointedGenerations exceeds the number of datasets that a node creates in checkpointDelay.
const maxUncheckpointedGenerations = 1 << 17

// catalogIndex is what the store keeps in memory of its catalog rows. It is safe for concurrent use.
type catalogIndex struct {
	// isLoaded is false before the first read of the rows, and after a salvage.
	isLoaded atomic.Bool
	// hasDatasets tells that a key may have a holderRow.
	hasDatasets               atomic.Bool
	datasetCount, denialCount atomic.Int64
	// denialChanges counts the changes of denials.
	denialChanges atomic.Uint64
	// garbageAdded wakes RunCleanup.
	garbageAdded signal

	mutex   sync.RWMutex
	denials map[keyspace.Position][]denial
	// rowCounts holds the number of datasetRow and garbageRow values of each generation that has one.
	rowCounts map[generationID]int32
	garbage   map[generationID]generation
	// claimed is the generations that a call is filling or draining.
	claimed map[generationID]struct{}
	lastID  generationID
}

func newCatalogIndex() *catalogIndex {
	return &catalogIndex{
		garbageAdded: newSignal(), denials: map[keyspace.Position][]denial{},
		rowCounts: map[generationID]int32{}, garbage: map[generationID]generation{}, claimed: map[generationID]struct{}{},
	}
}

// addChanges applies the catalog rows of a commit.
func (c *catalogIndex) addChanges(changes Page) {
	for index, e := range changes.entries {
		if e.isCatalogRow() {
			c.applyRow(changes.getRow(index), e.isDeletion())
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
	step := int32(1)
	if isDeletion {
		step = -1
	}
	if c.rowCounts[changed.id] += step; c.rowCounts[changed.id] <= 0 {
		delete(c.rowCounts, changed.id)
	}
	c.lastID = max(c.lastID, changed.id)
	switch {
	case changed.name != "":
		c.datasetCount.Add(int64(step))
	case !isDeletion:
		c.garbage[changed.id] = changed
	case c.garbage[changed.id] == changed:
		delete(c.garbage, changed.id)
	}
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
	return id != plainHolder && !isClaimed && c.rowCounts[id] == 0
}

// forgetGenerations prepares for a load. The denials stay, because a salvage may have lost their rows.
func (c *catalogIndex) forgetGenerations() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.rowCounts)
	clear(c.garbage)
	c.datasetCount.Store(0)
}

// loadCatalog fills s.catalog unless it is up to date. Every write calls it first.
func (s *Store) loadCatalog() error {
	if s.catalog.isLoaded.Load() {
		return nil
	}
	err := s.retryAfterSalvage(func() error {
		s.commitLock.acquire()
		defer s.commitLock.release()
		if s.catalog.isLoaded.Load() {
			return nil
		}
		s.catalog.forgetGenerations()
		for _, keyRange := range []keyspace.Range{{First: datasetRange.First, Last: denialRanges[0].Last}, denialRanges[1]} {
			state, _ := s.view.Load().clipToShard(keyRange)
			if err := s.scanCatalog(state, keyRange, nil, func(row base.Row) bool { s.catalog.applyRow(row, false); return true }); err != nil {
				return err
			}
		}
		if state := s.checkpoint.current.Load(); len(state.Damage) > 0 && state.LastGeneration > 0 {
			// The rows of lost generations remain, and must not count for a new one.
			s.catalog.skipIDs(state.LastGeneration + maxUncheckpointedGenerations)
			s.catalog.hasDatasets.Store(true)
		}
		s.catalog.isLoaded.Store(true)
		s.catalog.garbageAdded.notify()
		return nil
	})
	if err != nil {
		return fmt.Errorf("load datasets and denials: %w", err)
	}
	return nil
}

// scanCatalog visits, in no order, the catalog rows of keyRange that start with prefix, until visit returns false.
// keyRange is within the shard state. visit must not block or retain row.Key. It may also see rows that are newer than state.
func (s *Store) scanCatalog(state *shard, keyRange keyspace.Range, prefix []byte, visit func(row base.Row) bool) error {
	if !state.visitCatalogRows(keyRange, prefix, visit) || state.flushedCommit == 0 {
		return nil
	}
	return s.checkRead(s.tables.ScanCatalog(keyRange, prefix, func(row base.Row) bool {
		_, isChanged := state.findLatest(row.Position, row.Key)
		return isChanged || visit(row)
	}))
}

// readCatalog returns copies of the current rows that scanCatalog would visit.
func (s *Store) readCatalog(keyRange keyspace.Range, prefix []byte) (rows Page, err error) {
	err = s.retryAfterSalvage(func() error {
		rows.reset()
		state, _ := s.view.Load().clipToShard(keyRange)
		return s.scanCatalog(state, keyRange, prefix, func(row base.Row) bool {
			rows.appendRow(row, false)
			return true
		})
	})
	return rows, err
}

func selectPosition(position keyspace.Position) keyspace.Range {
	return keyspace.Range{First: position, Last: position}
}
