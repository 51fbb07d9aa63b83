package keystore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// generationRange holds every datasetRow and garbageRow.
var generationRange = keyspace.Range{First: datasetRange.First, Last: garbageRange.Last}

// loadCatalog fills s.catalog unless it is up to date. Every write calls it first. One readable copy of the denials suffices.
func (s *Store) loadCatalog() error {
	if s.catalog.isLoaded.Load() {
		return nil
	}
	if err := s.loadCompleteCatalog(); !s.catalog.isLoaded.Load() {
		return err
	}
	return nil
}

// loadCompleteCatalog is loadCatalog that fails unless all rows are readable.
func (s *Store) loadCompleteCatalog() error {
	err := s.retryAfterSalvage(func() error {
		s.commitLock.acquire()
		defer s.commitLock.release()
		return s.loadCatalogLocked()
	})
	if err != nil {
		return fmt.Errorf("load datasets and denials: %w", err)
	}
	return nil
}

// retryCatalogLoad completes a load that has met an I/O error. It first reads without commitLock, because a failing read can take seconds.
func (s *Store) retryCatalogLoad() error {
	if s.catalog.isComplete.Load() {
		return nil
	}
	for _, keyRange := range append([]keyspace.Range{generationRange}, denialRanges[:]...) {
		if _, err := s.readCatalog(keyRange, nil); err != nil {
			return err
		}
	}
	return s.loadCompleteCatalog()
}

// loadCatalogLocked is one attempt of loadCompleteCatalog. The caller holds commitLock.
func (s *Store) loadCatalogLocked() error {
	if s.catalog.isComplete.Load() {
		return nil
	}
	generationErr, denialErr := s.loadGenerations(), s.loadDenials()
	if tables.IsDamage(denialErr) {
		return denialErr
	} else if tables.IsDamage(generationErr) || !s.catalog.hasDenials.Load() {
		return cmp.Or(generationErr, denialErr)
	}
	s.catalog.isLoaded.Store(true)
	if err := errors.Join(generationErr, denialErr); err != nil {
		return err
	}
	s.catalog.isComplete.Store(true)
	s.catalog.garbageAdded.notify()
	return nil
}

// loadGenerations indexes the datasets, and the garbage that is safe to drain. After an error it indexes no garbage.
func (s *Store) loadGenerations() error {
	loaded, saved := newCatalogIndex(), s.checkpoint.current.Load()
	state, _ := s.view.Load().ClipToPartition(generationRange)
	err := s.scanCatalog(state, generationRange, nil, func(row base.Row) bool { loaded.applyRow(row, false); return true })
	// A dataset has a garbageRow during its upload. If damage loses the deletion of that row, it describes live keys.
	maps.DeleteFunc(loaded.garbage, func(id generationID, garbage generation) bool {
		mayBeRevived := garbage.sequence <= saved.DamageCommit && isDamaged(saved.Damage, garbage.encodeRow().Position)
		return err != nil || loaded.datasets[id] > 0 || mayBeRevived && !s.catalog.isCurrentGarbage(garbage)
	})
	s.catalog.replaceGenerations(loaded)
	lastID := s.catalog.skipIDs(saved.LastGeneration)
	if lastID > 0 && len(saved.Damage) > 0 {
		// The rows of lost generations remain, and must not count for a new one.
		s.catalog.skipIDs(saved.LastGeneration + maxUncheckpointedGenerations)
	}
	s.catalog.hasDatasets.CompareAndSwap(false, err != nil || lastID > 0 && len(saved.Damage) > 0)
	return err
}

// saveLastGeneration precedes each flush, so that every ID that was ever committed is in the checkpoint or in the log.
func (s *Store) saveLastGeneration() error {
	if saved := s.checkpoint.current.Load().LastGeneration; s.catalog.skipIDs(saved) == saved {
		return nil
	}
	return s.checkpoint.update(func(next *checkpoint) { next.LastGeneration = s.catalog.skipIDs(next.LastGeneration) })
}
