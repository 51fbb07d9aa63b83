package keystore

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// rereadDelay separates the attempts to read a bad sector in the background.
const rereadDelay = 10 * time.Second

// RunCleanup calls FinishRemovals whenever a call or a crash has left work, until ctx ends or the store is closed.
// It also retries the reads of bad sectors.
func (s *Store) RunCleanup(ctx context.Context) {
	s.catalog.garbageAdded.notify()
	var retry <-chan time.Time
	for {
		select {
		case <-s.catalog.garbageAdded:
		case <-retry:
		case <-ctx.Done():
			return
		case <-s.ctx.Done():
			return
		}
		if retry = nil; s.FinishRemovals(ctx) != nil {
			retry = time.After(retryDelay)
		} else if errors.Join(s.retryCatalogLoad(), s.resendSkippedKeys(ctx)) != nil {
			retry = time.After(rereadDelay)
		}
	}
}

// FinishRemovals releases the keys of interrupted removals and replacements of datasets, and restores damaged denials.
func (s *Store) FinishRemovals(ctx context.Context) error {
	select {
	case s.cleanupLock <- struct{}{}:
		defer s.cleanupLock.release()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		if err := s.loadCatalog(); err != nil {
			return err
		}
		if s.catalog.isComplete.Load() {
			if err := s.restoreDenials(ctx); err != nil {
				return err
			}
		}
		garbage, found := s.catalog.findUnclaimedGarbage()
		if !found {
			return nil
		}
		if _, err := s.drainGeneration(ctx, garbage); err != nil {
			return err
		}
	}
}

// drainGeneration releases the keys of garbage, from its last manifestRow to its first, and counts those that it removed.
func (s *Store) drainGeneration(ctx context.Context, garbage generation) (removedCount int64, err error) {
	for isDrained := false; !isDrained; {
		var manifests memtable.SortedRun
		var positions []keyspace.Position
		rest := garbage
		for rest.chunkCount > 0 && len(positions) < s.limits.syncBatchKeys {
			rest.chunkCount--
			position, prefix := locateManifest(s.layout, rest.id, rest.chunkCount)
			rows, err := s.readCatalog(selectPosition(position), prefix)
			if err != nil {
				return removedCount, err
			} else if rows.Len() == 0 && s.isWorthSweeping(garbage) {
				sweptCount, err := s.sweepGeneration(ctx, garbage)
				return removedCount + sweptCount, err
			}
			for index := range rows.Len() {
				manifests.AppendRow(rows.GetRow(index), true)
				for encoded := range slices.Chunk(rows.Key(index)[len(prefix):], 4) {
					positions = append(positions, keyspace.Position(binary.BigEndian.Uint32(encoded)))
				}
			}
		}
		isDrained = rest.chunkCount == 0
		counts, err := s.releasePositions(ctx, garbage.id, positions, func(c *commit) {
			if c.changes.AppendRun(manifests); isDrained {
				c.deleteGeneration(garbage)
			} else {
				rest = c.replaceGeneration(garbage, rest)
			}
		})
		if err != nil {
			return removedCount, err
		}
		garbage, removedCount = rest, removedCount+int64(counts.Changed)
	}
	return removedCount, nil
}

// releasePositions drops the holds of id on the keys at positions, in one commit with the rows of appendRows.
func (s *Store) releasePositions(ctx context.Context, id generationID, positions []keyspace.Position, appendRows func(*commit)) (Counts, error) {
	r := &request{operation: releaseKeys, generation: id, appendRows: appendRows}
	err := s.retryAfterSalvage(func() (err error) {
		r.lookup, err = s.findKeys(positions)
		return err
	})
	if err == nil {
		s.waitForFlushes(ctx, r.keys)
		err = s.submitRequest(ctx, r)
	}
	return r.counts, err
}

// findKeys returns the saved and the denied keys at positions.
func (s *Store) findKeys(positions []keyspace.Position) (found lookup, err error) {
	var keysByPartition [base.PartitionCount]memtable.SortedRun
	var positionsByPartition [base.PartitionCount][]keyspace.Position
	// A key that a generation holds is saved or denied, in a view and the denials of the same commit.
	s.commitLock.acquire()
	current, denialChanges := s.view.Load(), s.catalog.denialChanges.Load()
	for _, position := range positions {
		index := s.layout.LocatePartition(position)
		positionsByPartition[index] = append(positionsByPartition[index], position)
		for _, denied := range s.catalog.listDenials(position) {
			keysByPartition[index].AppendKey(memtable.Entry{Position: position}, []byte(denied.key))
		}
	}
	s.commitLock.release()
	var reads []func() error
	for index, state := range current.Partitions {
		if found.flushedCommits[index] = state.FlushedCommit; len(positionsByPartition[index]) == 0 {
			continue
		}
		reads = append(reads, func() error {
			for _, position := range positionsByPartition[index] {
				page, err := s.readPage(state, selectPosition(position), 0, s.limits.pageKeys, nil)
				if err != nil {
					return err
				}
				keysByPartition[index].AppendRun(page.keys)
			}
			return nil
		})
	}
	if err := runReads(reads); err != nil {
		return found, err
	}
	for index, state := range s.view.Load().Partitions {
		isOvertaken := len(positionsByPartition[index]) > 0 && state.FrozenCommit() > current.Partitions[index].LastCommit()
		if isOvertaken && s.catalog.denialChanges.Load() != denialChanges {
			// The tables may have lost a key that was denied after current.
			return s.findKeys(positions)
		}
		found.keys.AppendRun(keysByPartition[index])
	}
	found.keys = found.keys.SortDistinct()
	return found, nil
}

// maxSweepRatio bounds the keys that a drain reads for each key of its generation, while a sync can still do that work for all generations at once.
const maxSweepRatio = 10_000

// sweepGeneration is drainGeneration without the manifests.
func (s *Store) sweepGeneration(ctx context.Context, garbage generation) (removedCount int64, err error) {
	sweep := &catalogSweep{store: s, policy: removeUnheld, isReleased: func(id generationID) bool { return id == garbage.id }}
	if err = sweep.sweepKeyspace(ctx); err == nil {
		_, err = s.releasePositions(ctx, garbage.id, nil, func(c *commit) { c.deleteGeneration(garbage) })
	}
	return sweep.removedCount, err
}

// isWorthSweeping reports whether the drain of garbage, which lacks a manifest, must find those keys itself.
func (s *Store) isWorthSweeping(garbage generation) bool {
	// A running sync may already have passed the keys.
	isLeftToSync := len(s.ListDamage()) > 0 && s.activeSync.Load() == nil
	return !isLeftToSync || uint64(s.Usage().Keys) <= maxSweepRatio*garbage.keyCount
}
