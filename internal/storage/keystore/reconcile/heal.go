package reconcile

import (
	"context"
	"errors"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// KeepOrphanedKeys makes the plan count as Held, and not remove, the unlisted keys whose datasets were all lost to damage.
func (p *Plan) KeepOrphanedKeys() { p.keepsOrphanedKeys = true }

func (c *partitionCounts) countOrphanedKey(found catalog.Holders) {
	if c.Held, c.orphanedCount = c.Held+1, c.orphanedCount+1; !found.LacksPlainHold() {
		c.plainOrphanedCount++
	}
}

// countOrphanedKeys sums orphanedCount and plainOrphanedCount over the partitions.
func (p *Plan) countOrphanedKeys() (totalCount, plainCount int64) {
	for _, counts := range &p.partitionCounts {
		totalCount, plainCount = totalCount+counts.orphanedCount, plainCount+counts.plainOrphanedCount
	}
	return totalCount, plainCount
}

// healDamage ends a complete sync. It releases the holds of lost datasets, counts the keys that this removes, and clears the damage.
// The damage stays if a partition was salvaged after its comparison, a dataset must still be replaced, or the plan keeps orphaned keys.
func (p *Plan) healDamage(ctx context.Context) (removedCount int64, err error) {
	// The comparisons of other partitions may have counted the orphaned keys before a salvage of the datasets' partition.
	if len(p.core.GetStatus().Damage) == 0 || p.comparedSalvages[catalog.RecordPartition] > p.start && p.catalog.SkipIDs(0) > 0 {
		return 0, nil
	}
	if canHeal, err := p.catalog.CanHeal(); !canHeal {
		return 0, err
	}
	if orphanedCount, _ := p.countOrphanedKeys(); p.keepsOrphanedKeys && orphanedCount > 0 {
		p.config.Logger.Warn("the sync kept keys of datasets that damage has lost; write those datasets again, and then sync with --allow-shrink", "keys", orphanedCount)
		return 0, nil
	}
	removedCount, isComplete, err := p.catalog.ReleaseOrphans(ctx, p.keepsOrphanedKeys, func() error { return p.core.CheckNoSalvage(&p.comparedSalvages) })
	if isComplete {
		err = p.core.ClearDamage(&p.comparedSalvages)
	}
	if errors.Is(err, base.ErrSalvaged) {
		err = nil
	}
	return removedCount, err
}
