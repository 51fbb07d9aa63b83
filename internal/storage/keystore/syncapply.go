package keystore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// bufferPollPeriod is how often a waiting sync looks at the write buffer.
const bufferPollPeriod = 2 * time.Millisecond

// ApplyOptions configures SyncPlan.Apply.
type ApplyOptions struct {
	// Admit is called before each batch of new keys is saved, with the changes so far. It may block, and may be nil.
	Admit func(ctx context.Context, newKeyCount int, applied SyncResult) error
	// Release is called once each batch is saved or has failed. It may be nil.
	Release func()
	// RemoveFirst makes room for the new keys. Without it, nothing is removed unless every new key is saved.
	RemoveFirst bool
	// KeepUnlisted removes nothing. It suits a list that is known to be incomplete.
	KeepUnlisted bool
}

// Apply changes the saved set to the listed one, and returns what it changed, also with an error.
// It may be called once. From its first removal to its last one it ignores ctx.
func (p *SyncPlan) Apply(ctx context.Context, options ApplyOptions) (SyncResult, error) {
	a := &syncApplier{SyncPlan: p, options: options, planned: p.CountKeys()}
	a.applied.Unchanged, a.applied.Denied = a.planned.Unchanged, a.planned.Denied
	if options.KeepUnlisted {
		err := a.addKeys(ctx)
		return a.applied, err
	}
	passes := []func(context.Context) error{a.addKeys, a.removeKeys}
	if options.RemoveFirst {
		slices.Reverse(passes)
	}
	for _, runPass := range passes {
		if err := runPass(ctx); err != nil {
			return a.applied, err
		}
	}
	if err := p.store.confirmLatest(); err != nil {
		return a.applied, err
	}
	removedCount, err := p.healDamage(ctx)
	// The removal pass has counted only the orphaned keys that had a plain hold.
	orphanedCount, plainCount := p.countOrphanedKeys()
	a.applied.Removed, a.applied.Held = a.applied.Removed+removedCount, max(a.applied.Held+orphanedCount-plainCount-removedCount, 0)
	return a.applied, err
}

// syncApplier is one call of Apply.
type syncApplier struct {
	*SyncPlan
	options          ApplyOptions
	planned, applied SyncResult
}

// isLargePartition reports whether a batch ends with the partition. A batch that spans partitions keeps their overrides in memory.
func (a *syncApplier) isLargePartition(index base.Partition) bool {
	return a.partitionCounts[index].Unchanged > int64(a.store.limits.syncBatchKeys)
}

func (a *syncApplier) hasUnlistedKeys(index base.Partition) bool {
	return a.partitionCounts[index].Removed+a.partitionCounts[index].Held > 0
}

func (a *syncApplier) addKeys(ctx context.Context) error {
	a.progress.startPhase(SyncAdding)
	var batch lookup
	for index := range base.Partition(base.PartitionCount) {
		if a.partitionCounts[index].putCount > 0 {
			err := a.addPartitionKeys(ctx, index, &batch)
			if err == nil && a.isLargePartition(index) {
				err = a.commitBatch(ctx, &batch, putKeys)
			}
			if err != nil {
				return err
			}
		}
		if a.options.RemoveFirst || !a.hasUnlistedKeys(index) {
			a.listed[index].Discard()
		}
	}
	return a.commitBatch(ctx, &batch, putKeys)
}

func (a *syncApplier) addPartitionKeys(ctx context.Context, index base.Partition, batch *lookup) error {
	listed, deleted := a.listed[index].Iterate(), a.store.enterPartition(&a.deleted, index)
	defer listed.Close()
	defer deleted.Close()
	for positionCount := 1; listed.IsValid() && deleted.Err() == nil; listed.Next() {
		if batch.keys.Len() >= a.store.limits.syncBatchKeys {
			if err := a.commitBatch(ctx, batch, putKeys); err != nil {
				return err
			}
		}
		for _, value := range listed.Values {
			if value[0] == keyTag && !a.containsKey(deleted, listed.Position, value[1:]) {
				batch.keys.AppendKey(memtable.Entry{Position: listed.Position}, value[1:])
			}
		}
		if positionCount++; positionCount%(8*syncYieldKeys) == 0 {
			a.store.yieldBulk()
		}
	}
	return cmp.Or(listed.Err(), deleted.Err(), ctx.Err())
}

func (a *syncApplier) removeKeys(ctx context.Context) error {
	a.progress.startPhase(SyncRemoving)
	var batch lookup
	for index := range base.Partition(base.PartitionCount) {
		if a.hasUnlistedKeys(index) {
			err := a.removePartitionKeys(ctx, index, &batch)
			if err == nil && a.isLargePartition(index) {
				err = a.commitBatch(context.WithoutCancel(ctx), &batch, deleteKeys)
			}
			if err != nil {
				return err
			}
		}
	}
	return a.commitBatch(context.WithoutCancel(ctx), &batch, deleteKeys)
}

func (a *syncApplier) removePartitionKeys(ctx context.Context, index base.Partition, batch *lookup) error {
	listed, provided := a.listed[index].Iterate(), a.store.enterPartition(&a.provided, index)
	defer listed.Close()
	defer provided.Close()
	return a.scanPartition(index, func(saved memtable.SortedRun, held holderSet, flushedCommit Sequence) error {
		if count := batch.keys.Len(); count == 0 || a.store.layout.LocatePartition(batch.keys.Position(count-1)) != index {
			// The sequences of the scan spare these keys a lookup, unless the partition is flushed before their commit.
			batch.flushedCommits[index] = flushedCommit
		}
		for keyIndex, e := range saved.Entries {
			key := saved.Key(keyIndex)
			isUnlisted := !a.consumeListedKey(listed, e.Position, key) && !a.containsKey(provided, e.Position, key)
			if isUnlisted && !held.getHolders(e.Position, key).lacksPlainHold() {
				batch.keys.AppendKey(e, key)
			}
		}
		// After a read error, listed keys appear unlisted.
		err := cmp.Or(listed.Err(), provided.Err())
		if err == nil && a.applied.Removed == 0 {
			err = ctx.Err()
		}
		if err != nil || batch.keys.Len() < a.store.limits.syncBatchKeys {
			return err
		}
		return a.commitBatch(context.WithoutCancel(ctx), batch, deleteKeys)
	})
}

// containsKey moves fingerprints forward to position, and reports whether it holds that of key.
func (a *syncApplier) containsKey(fingerprints *extsort.Iterator, position keyspace.Position, key []byte) bool {
	if !fingerprints.SeekPosition(position) {
		return false
	}
	hash := a.computeFingerprint(key)
	return fingerprints.Contains(hash[:])
}

// commitBatch commits and empties batch.
func (a *syncApplier) commitBatch(ctx context.Context, batch *lookup, kind operation) error {
	if batch.keys.Len() == 0 {
		return nil
	}
	s, r := a.store, &request{lookup: *batch, operation: kind, fromSync: true}
	if kind == putKeys && a.options.Admit != nil {
		r.admit = func(newKeyCount int) error { return a.options.Admit(ctx, newKeyCount, a.applied) }
		r.release = a.options.Release
	}
	s.waitForFlushes(ctx, batch.keys)
	if err := s.submitRequest(ctx, r); err != nil {
		return err
	}
	overrides, appliedCount, plannedCount := &a.deleted, &a.applied.Added, a.planned.Added
	if kind == deleteKeys {
		overrides, appliedCount, plannedCount = &a.provided, &a.applied.Removed, a.planned.Removed+a.planned.Held
	}
	*appliedCount += int64(r.counts.Changed)
	a.applied.Held += int64(r.counts.Held)
	a.progress.addShare(float64(batch.keys.Len()) / float64(plannedCount))
	s.dropPassedOverrides(overrides)
	*batch = lookup{keys: batch.keys}
	batch.keys.Reset()
	return nil
}

// waitForFlushes keeps a bulk write of keys from filling the write buffer, for which other calls would then wait.
func (s *Store) waitForFlushes(ctx context.Context, keys memtable.SortedRun) {
	if keys.Len() == 0 {
		return
	}
	index := s.layout.LocatePartition(keys.Position(0))
	s.yieldBulk()
	for ctx.Err() == nil && s.checkOpen() == nil && s.health.flushFailure.Load() == nil {
		if current := s.view.Load(); current.BufferedBytes <= s.limits.bufferBytes*17/16 && current.Partitions[index].BufferedBytes <= 2*maxPartitionBytes {
			return
		}
		time.Sleep(bufferPollPeriod)
	}
}
