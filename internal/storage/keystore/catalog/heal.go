package catalog

import (
	"context"
	"errors"
)

// CanHeal reports whether a complete sync may clear the damage: no dataset must still be replaced, and no running write predates the damage.
func (c *Catalog) CanHeal() (bool, error) {
	if c.records.hasSalvagedClaim() {
		return false, nil
	}
	for dataset, err := range c.ListDatasets() {
		if err != nil || dataset.IsDamaged {
			return false, err
		}
	}
	damageCommit := c.core.GetStatus().DamageCommit
	isDamagedStage := func(r record) bool { return r.generation != localGeneration && r.startCommit < damageCommit }
	return len(c.records.listPending(isDamagedStage)) == 0, nil
}

// ReleaseOrphans drops the holds of the datasets that damage has lost, and counts the keys that this removes. With keepsKeys
// it stops at the first such key, and isComplete is false. checkStep runs between commits, and ends the call with its error.
func (c *Catalog) ReleaseOrphans(ctx context.Context, keepsKeys bool, checkStep func() error) (removedCount int64, isComplete bool, err error) {
	// A drain that skips a lost manifest leaves orphans.
	if err := c.FinishRemovals(ctx); err != nil {
		return 0, false, err
	}
	orphans := &sweep{policy: removeUnheld, checkStep: checkStep}
	if keepsKeys {
		orphans.policy = failOnUnheld
	}
	if err = c.sweepOrphans(ctx, orphans); errors.Is(err, errUnheldKey) {
		return orphans.removedCount, false, nil
	}
	return orphans.removedCount, err == nil, err
}

// sweepOrphans restores the denials, and then runs orphans on the holders and manifests without a record.
func (c *Catalog) sweepOrphans(ctx context.Context, orphans *sweep) error {
	if err := c.commitExclusively(ctx, c.getDenialCopies().appendRepairs); err != nil || c.SkipIDs(0) == 0 {
		return err
	}
	orphans.catalog, orphans.isReleased = c, c.records.isOrphan
	return orphans.sweepKeyspace(ctx)
}

// AcceptLoss makes the catalog describe the keys that are left. The keys of lost datasets stay saved
// as plain keys. checkStep is that of ReleaseOrphans. No other call may run meanwhile.
func (c *Catalog) AcceptLoss(ctx context.Context, checkStep func() error) error {
	// The counts below must not include the holds that garbage still has with the holder of a dataset.
	if err := c.getDrainer().drainLeftovers(ctx, func(r record) bool { return r.isDifference() && r.release != releaseHolder || r.kind == stagedRow }); err != nil {
		return err
	}
	newest := map[string]record{}
	rows, err := readRows(c.core, datasetRange, []byte{0, datasetRow})
	if err != nil {
		return err
	}
	rows.SortBySequence()
	err = c.commitExclusively(ctx, func(commit Commit) error {
		clear(newest)
		for index := range rows.Len() {
			found := decodeRecord(rows.GetRow(index))
			commit.deleteRecord(newest[found.name])
			newest[found.name] = found
		}
		return nil
	})
	if err != nil {
		return err
	}
	orphans := &sweep{policy: keepUnheld, keyCounts: map[ID]uint64{}, checkStep: checkStep}
	if err := c.sweepOrphans(ctx, orphans); err != nil {
		return err
	}
	damageCommit := c.core.GetStatus().DamageCommit
	return c.commitExclusively(ctx, func(commit Commit) error {
		for _, stored := range newest {
			if counted, keyCount := stored, orphans.keyCounts[stored.holder]; keyCount != stored.keyCount && stored.startCommit < damageCommit {
				counted.keyCount, counted.version, counted.hasUnlistedHolds = keyCount, "", stored.hasUnlistedHolds || keyCount > stored.keyCount
				commit.replaceRecord(stored, counted)
			}
		}
		return nil
	})
}
