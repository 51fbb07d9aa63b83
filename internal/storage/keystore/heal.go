package keystore

import (
	"context"
	"errors"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// errSalvagedSince means that a partition was salvaged after the comparison that was to heal it.
var errSalvagedSince = errors.New("a partition was salvaged after its comparison")

// salvageCommits is the partition.lastSalvage of each partition.
type salvageCommits [base.PartitionCount]Sequence

func (s *Store) listSalvageCommits() (commits salvageCommits) {
	for index, state := range s.view.Load().Partitions {
		commits[index] = state.LastSalvage
	}
	return commits
}

// checkNoSalvage returns errSalvagedSince if a salvage after those in known has run or is due.
func (s *Store) checkNoSalvage(known *salvageCommits) error {
	if s.hasDamagedPartition() || s.listSalvageCommits() != *known {
		return errSalvagedSince
	}
	return nil
}

// KeepOrphanedKeys makes the plan count as Held, and not remove, the unlisted keys whose datasets were all lost to damage.
func (p *SyncPlan) KeepOrphanedKeys() { p.keepsOrphanedKeys = true }

func (c *partitionCounts) countOrphanedKey(found holders) {
	if c.Held, c.orphanedCount = c.Held+1, c.orphanedCount+1; found.plain > 0 {
		c.plainOrphanedCount++
	}
}

// countOrphanedKeys sums orphanedCount and plainOrphanedCount over the partitions.
func (p *SyncPlan) countOrphanedKeys() (totalCount, plainCount int64) {
	for _, counts := range &p.partitionCounts {
		totalCount, plainCount = totalCount+counts.orphanedCount, plainCount+counts.plainOrphanedCount
	}
	return totalCount, plainCount
}

// healDamage ends a complete sync. It releases the holds of lost generations, counts the keys that this removes, and clears the damage.
// The damage stays if a partition was salvaged after its comparison, a dataset must still be replaced, or the plan keeps orphaned keys.
func (p *SyncPlan) healDamage(ctx context.Context) (removedCount int64, err error) {
	s := p.store
	if len(s.ListDamage()) == 0 || s.catalog.hasSalvagedClaim() {
		return 0, nil
	}
	// The comparisons of other partitions may have counted the orphaned keys before this salvage.
	if p.comparedSalvages[s.layout.LocatePartition(generationRange.First)] > p.start && s.catalog.skipIDs(0) > 0 {
		return 0, nil
	}
	for dataset, err := range s.ListDatasets() {
		if err != nil || dataset.IsDamaged {
			return 0, err
		}
	}
	sweep := &catalogSweep{policy: removeUnheld}
	if p.keepsOrphanedKeys {
		sweep.policy = failOnUnheld
	}
	if orphanedCount, _ := p.countOrphanedKeys(); p.keepsOrphanedKeys && orphanedCount > 0 {
		s.logger.Warn("the sync kept keys of datasets that damage has lost; write those datasets again, and then sync with --allow-shrink", "keys", orphanedCount)
		return 0, nil
	}
	// A drain that skips a lost manifest leaves orphans.
	if err := s.FinishRemovals(ctx); err != nil {
		return 0, err
	}
	if err = s.releaseOrphans(ctx, sweep, &p.comparedSalvages); err == nil {
		err = s.clearDamage(&p.comparedSalvages)
	}
	if errors.Is(err, errSalvagedSince) || errors.Is(err, errUnheldKey) {
		err = nil
	}
	return sweep.removedCount, err
}

// releaseOrphans restores the denials, and then runs sweep on the generations whose own row or manifest was lost.
func (s *Store) releaseOrphans(ctx context.Context, sweep *catalogSweep, known *salvageCommits) error {
	if err := s.commitExclusively(ctx, s.appendDenialRepairs); err != nil || s.catalog.skipIDs(0) == 0 {
		return err
	}
	sweep.store, sweep.isReleased, sweep.checkStep = s, s.catalog.isOrphan, func() error { return s.checkNoSalvage(known) }
	return sweep.sweepKeyspace(ctx)
}

// acceptLoss makes the catalog describe the keys that are left, and clears the damage. The keys
// of lost datasets stay saved as plain keys. No other call may run meanwhile.
func (s *Store) acceptLoss(ctx context.Context) error {
	known, newest := s.listSalvageCommits(), map[string]generation{}
	rows, err := s.readCatalog(datasetRange, []byte{0, datasetRow})
	if err != nil {
		return err
	}
	rows.SortBySequence()
	err = s.commitExclusively(ctx, func(c *commit) error {
		clear(newest)
		for index := range rows.Len() {
			found := decodeGeneration(rows.GetRow(index))
			c.deleteGeneration(newest[found.name])
			newest[found.name] = found
		}
		return nil
	})
	if err != nil {
		return err
	}
	sweep := &catalogSweep{policy: keepUnheld, keyCounts: map[generationID]uint64{}}
	if err := s.releaseOrphans(ctx, sweep, &known); err != nil {
		return err
	}
	err = s.commitExclusively(ctx, func(c *commit) error {
		for _, stored := range newest {
			if counted := stored; stored.keyCount != sweep.keyCounts[stored.id] {
				counted.keyCount, counted.version = sweep.keyCounts[stored.id], ""
				c.replaceGeneration(stored, counted)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.clearDamage(&known)
}
