package reconcile

import (
	"cmp"
	"context"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// ApplyOptions configures Plan.Apply.
type ApplyOptions struct {
	// Admit is called before each batch of new keys is saved, with the changes so far. It may block, and may be nil.
	Admit func(ctx context.Context, newKeyCount int, applied Result) error
	// Release is called once each batch is saved or has failed. It may be nil.
	Release func()
	// RemoveFirst makes room for the new keys. Without it, nothing is removed unless every new key is saved.
	RemoveFirst bool
	// KeepUnlisted removes nothing. It suits a list that is known to be incomplete.
	KeepUnlisted bool
}

// Apply changes the saved set to the listed one, and returns what it changed, also with an error.
// It may be called once. From its first removal to its last one it ignores ctx.
func (p *Plan) Apply(ctx context.Context, options ApplyOptions) (Result, error) {
	a := &applier{Plan: p, options: options, planned: p.CountKeys()}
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
	if err := p.core.ConfirmLatest(); err != nil {
		return a.applied, err
	}
	removedCount, err := p.healDamage(ctx)
	// The removal pass has counted only the orphaned keys that had a plain hold.
	orphanedCount, plainCount := p.countOrphanedKeys()
	a.applied.Removed, a.applied.Held = a.applied.Removed+removedCount, max(a.applied.Held+orphanedCount-plainCount-removedCount, 0)
	return a.applied, err
}

// applier is one call of Apply.
type applier struct {
	*Plan
	options          ApplyOptions
	planned, applied Result
}

// isLargePartition reports whether a batch ends with the partition. A batch that spans partitions keeps their overrides in memory.
func (a *applier) isLargePartition(index base.Partition) bool {
	return a.partitionCounts[index].Unchanged > int64(a.config.BatchKeys)
}

func (a *applier) hasUnlistedKeys(index base.Partition) bool {
	counts := a.partitionCounts[index]
	return counts.firstUnlisted != nil && counts.Removed+counts.Held > 0
}

func (a *applier) addKeys(ctx context.Context) error {
	a.progress.startPhase(Adding)
	var batch Batch
	for index := range base.Partition(base.PartitionCount) {
		if a.partitionCounts[index].putCount > 0 {
			err := a.addPartitionKeys(ctx, index, &batch)
			if err == nil && a.isLargePartition(index) {
				err = a.commitBatch(ctx, &batch, catalog.PutKeys)
			}
			if err != nil {
				return err
			}
		}
		if a.options.RemoveFirst || !a.hasUnlistedKeys(index) {
			a.listed[index].Discard()
		}
	}
	return a.commitBatch(ctx, &batch, catalog.PutKeys)
}

func (a *applier) addPartitionKeys(ctx context.Context, index base.Partition, batch *Batch) error {
	listed, deleted := a.listed[index].Iterate(), a.enterPartition(&a.deleted, index)
	defer listed.Close()
	defer deleted.Close()
	for positionCount := 1; listed.IsValid() && deleted.Err() == nil; listed.Next() {
		if batch.Keys.Len() >= a.config.BatchKeys {
			if err := a.commitBatch(ctx, batch, catalog.PutKeys); err != nil {
				return err
			}
		}
		for _, value := range listed.Values {
			if value[0] == keyTag && !a.containsKey(deleted, listed.Position, value[1:]) {
				batch.Keys.AppendKey(memtable.Entry{Position: listed.Position}, value[1:])
			}
		}
		if positionCount++; positionCount%(8*yieldKeys) == 0 {
			a.core.YieldBulk()
		}
	}
	return cmp.Or(listed.Err(), deleted.Err(), ctx.Err())
}

func (a *applier) removeKeys(ctx context.Context) error {
	a.progress.startPhase(Removing)
	var batch Batch
	for index := range base.Partition(base.PartitionCount) {
		if a.hasUnlistedKeys(index) {
			err := a.removePartitionKeys(ctx, index, &batch)
			if err == nil && a.isLargePartition(index) {
				err = a.commitBatch(context.WithoutCancel(ctx), &batch, catalog.DeleteKeys)
			}
			if err != nil {
				return err
			}
		}
	}
	return a.commitBatch(context.WithoutCancel(ctx), &batch, catalog.DeleteKeys)
}

func (a *applier) removePartitionKeys(ctx context.Context, index base.Partition, batch *Batch) error {
	listed, provided := a.listed[index].Iterate(), a.enterPartition(&a.provided, index)
	defer listed.Close()
	defer provided.Close()
	keyRange := keyspace.Range{First: *a.partitionCounts[index].firstUnlisted, Last: a.config.Layout.GetRange(index).Last}
	return a.scanRange(keyRange, func(page *catalog.KeyPage) error {
		if count := batch.Keys.Len(); count == 0 || a.config.Layout.LocatePartition(batch.Keys.Position(count-1)) != index {
			// The sequences of the scan spare these keys a lookup, unless the partition is flushed before their commit.
			batch.FlushedCommits[index] = page.FlushedCommit
		}
		for keyIndex, e := range page.Keys.Entries {
			key := page.Keys.Key(keyIndex)
			isUnlisted := !a.consumeListedKey(listed, e.Position, key) && !a.containsKey(provided, e.Position, key)
			if isUnlisted && !page.GetHolders(keyIndex).LacksPlainHold() {
				batch.Keys.AppendKey(e, key)
			}
		}
		// After a read error, listed keys appear unlisted.
		err := cmp.Or(listed.Err(), provided.Err())
		if err == nil && a.applied.Removed == 0 {
			err = ctx.Err()
		}
		if err != nil || batch.Keys.Len() < a.config.BatchKeys {
			return err
		}
		return a.commitBatch(context.WithoutCancel(ctx), batch, catalog.DeleteKeys)
	})
}

// containsKey moves fingerprints forward to position, and reports whether it holds that of key.
func (a *applier) containsKey(fingerprints *extsort.Iterator, position keyspace.Position, key []byte) bool {
	if !fingerprints.SeekPosition(position) {
		return false
	}
	hash := a.computeFingerprint(key)
	return fingerprints.Contains(hash[:])
}

// commitBatch commits and empties batch.
func (a *applier) commitBatch(ctx context.Context, batch *Batch, kind catalog.Operation) error {
	if batch.Keys.Len() == 0 {
		return nil
	}
	r := &catalog.Request{Operation: kind}
	if kind == catalog.PutKeys && a.options.Admit != nil {
		r.Admit = func(newKeyCount int) error { return a.options.Admit(ctx, newKeyCount, a.applied) }
		r.Release = a.options.Release
	}
	a.core.WaitForFlushes(ctx, batch.Keys.Position(0))
	if err := a.core.SubmitSync(ctx, *batch, r); err != nil {
		return err
	}
	overrides, appliedCount, plannedCount := &a.deleted, &a.applied.Added, a.planned.Added
	if kind == catalog.DeleteKeys {
		overrides, appliedCount, plannedCount = &a.provided, &a.applied.Removed, a.planned.Removed+a.planned.Held
	}
	*appliedCount += int64(r.Counts.Changed)
	a.applied.Held += int64(r.Counts.Held)
	a.progress.addShare(float64(batch.Keys.Len()) / float64(plannedCount))
	a.dropPassedOverrides(overrides)
	*batch = Batch{Keys: batch.Keys}
	batch.Keys.Reset()
	return nil
}
