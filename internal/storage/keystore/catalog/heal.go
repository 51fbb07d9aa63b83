package catalog

import (
	"cmp"
	"context"
	"errors"

	"github.com/keysweep/keysweep/internal/keyspace"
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
	orphans := &sweep{policy: keepUnheld, heldTotals: map[ID]keyTotals{}, checkStep: checkStep}
	if err := c.sweepOrphans(ctx, orphans); err != nil {
		return err
	}
	damageCommit, corrected := c.core.GetStatus().DamageCommit, map[string]record{}
	for name, stored := range newest {
		if stored.startCommit >= damageCommit {
			continue
		} else if next, err := c.correctRecord(stored, orphans.heldTotals[stored.holder]); cmp.Or(err, ctx.Err()) != nil {
			return cmp.Or(err, ctx.Err())
		} else if next != stored {
			corrected[name] = next
		}
	}
	return c.commitExclusively(ctx, func(commit Commit) error {
		for name, next := range corrected {
			commit.replaceRecord(newest[name], next)
		}
		return checkStep()
	})
}

// maxResolvedKeys is the length of the longest manifest whose holds correctRecord reads. A longer one that differs counts as incomplete.
const maxResolvedKeys = 1 << 18

// keyTotals is a checksum of a set of keys, in any order.
type keyTotals struct{ count, positionSum uint64 }

func (t keyTotals) addKey(position keyspace.Position) keyTotals {
	return keyTotals{t.count + 1, t.positionSum + uint64(position)}
}

// correctRecord returns the record that describes the holds of dataset, whose totals are held.
// Equal counts do not suffice, because a damaged block can lose listed holds and revive as many unlisted ones.
func (c *Catalog) correctRecord(dataset record, held keyTotals) (record, error) {
	var listed keyTotals
	var entries, chunk []keyID
	for chunkIndex := range dataset.chunkCount {
		rows, prefixSize, err := c.readChunk(dataset.manifest, chunkIndex)
		if err != nil {
			return dataset, err
		}
		for index := range rows.Len() {
			chunk, _ = appendChunkKeys(chunk[:0], rows.Key(index)[prefixSize:])
			for _, entry := range chunk {
				if listed = listed.addKey(entry.position); listed.count <= maxResolvedKeys {
					entries = append(entries, entry)
				}
			}
		}
	}
	if listed == held && held.count == dataset.keyCount {
		return dataset, nil
	}
	var listedHoldCount uint64
	for _, part := range splitKeyIDs(c.config.Layout, entries) {
		resolver, state := keyResolver{c.core, c.denials, dataset.holder}, c.core.GetView().GetPartition(part[0].position)
		if _, err := resolver.visitHeldKeys(state, part, func(heldKey) { listedHoldCount++ }); err != nil {
			return dataset, err
		}
	}
	dataset.keyCount, dataset.version, dataset.hasUnlistedHolds = held.count, "", held.count > listedHoldCount
	return dataset, nil
}
