package catalog

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// maxUncheckpointedIDs exceeds the number of IDs that a node uses between two checkpoints.
const maxUncheckpointedIDs = 1 << 18

// Load reads the rows into memory unless that is up to date. It precedes every write. One readable copy of the denials suffices.
func (c *Catalog) Load() error {
	if c.isLoaded.Load() {
		return nil
	}
	if err := c.loadComplete(); !c.isLoaded.Load() {
		return err
	}
	return nil
}

// LoadComplete is Load that fails unless all rows are readable. It first reads while commits go on, because a failing read can take seconds.
func (c *Catalog) LoadComplete() error {
	if c.isComplete.Load() {
		return nil
	}
	for _, keyRange := range []keyspace.Range{recordRange, DenialRanges[0], DenialRanges[1]} {
		if _, err := readRows(c.core, keyRange, nil); err != nil {
			return err
		}
	}
	return c.loadComplete()
}

func (c *Catalog) loadComplete() error {
	err := c.core.RetryAfterSalvage(func() (err error) {
		c.core.RunBetweenCommits(func() { err = c.loadBetweenCommits() })
		return err
	})
	if err != nil {
		return fmt.Errorf("load datasets and denials: %w", err)
	}
	return nil
}

func (c *Catalog) loadBetweenCommits() error {
	if c.isComplete.Load() {
		return nil
	}
	recordErr, denialErr := c.loadRecords(), c.getDenialCopies().loadIndex()
	if tables.IsDamage(denialErr) {
		return denialErr
	} else if tables.IsDamage(recordErr) || !c.denials.isLoaded.Load() {
		return cmp.Or(recordErr, denialErr)
	}
	c.hasAllRecords.Store(recordErr == nil)
	c.isLoaded.Store(true)
	if err := errors.Join(recordErr, denialErr); err != nil {
		return err
	}
	c.isComplete.Store(true)
	c.records.notifyCleanup()
	return nil
}

// loadRecords indexes the datasets, and the pending records that are safe to act on. After an error it indexes none of those.
func (c *Catalog) loadRecords() error {
	loaded, status := newRecordIndex(), c.core.GetStatus()
	liveManifests, receipts := map[ID]struct{}{}, &Receipts{}
	err := c.core.ScanCatalog(c.core.GetView().GetPartition(recordRange.First), recordRange, nil, func(row base.Row) bool {
		if kind := row.Key[1]; kind == datasetRow || kind == garbageRow || kind == stagedRow {
			stored := decodeRecord(row)
			if loaded.applyRecord(stored, row.Position, false); kind == datasetRow && len(status.Damage) > 0 {
				liveManifests[stored.manifest] = struct{}{}
			}
		} else if kind == receiptRow {
			receipts.applyRow(row, false)
		}
		return true
	})
	c.receipts.replaceReceipts(receipts)
	// If damage loses the deletion of a stagedRow, or of the garbageRow of an upload in format 2, that row describes live keys.
	for manifest, stored := range loaded.pending {
		_, isLive := liveManifests[manifest]
		mayBeRevived := stored.sequence <= status.DamageCommit && containsDamage(status.Damage, stored.encodeRow().Position)
		if err != nil || isLive || mayBeRevived && !c.records.isPending(stored) {
			loaded.dropPending(manifest)
		}
	}
	c.records.replaceRecords(loaded)
	hasLostRows := c.records.skipIDs(status.LastID) > 0 && len(status.Damage) > 0
	if hasLostRows {
		// The holder rows of lost datasets remain, and must not count for a new one.
		c.records.skipIDs(status.LastID + maxUncheckpointedIDs)
	}
	c.records.hasHolders.CompareAndSwap(false, err != nil || hasLostRows)
	return err
}

// RecordSalvage makes the cleanup, or the next write, load the rows again. It is called between commits.
func (c *Catalog) RecordSalvage() {
	c.records.recordSalvage()
	c.isLoaded.Store(false)
	c.hasAllRecords.Store(false)
	c.isComplete.Store(false)
	c.records.notifyCleanup()
}

// SkipIDs makes later IDs exceed id, and returns the last used one. The keystore saves that before it flushes any row.
func (c *Catalog) SkipIDs(id ID) ID { return c.records.skipIDs(id) }
