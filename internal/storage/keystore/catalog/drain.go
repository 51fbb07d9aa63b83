package catalog

import (
	"context"
	"errors"

	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	// listedKeysPerBatchKey is how many keys a commit may list in manifests, for each of the Config.BatchKeys that it may change.
	listedKeysPerBatchKey = 16
	// maxSweepRatio bounds the keys that a drain reads for each key of its holder, while a sync can still do that work for all holders at once.
	maxSweepRatio = 10_000
)

var errMissingChunk = errors.New("a row of the manifest is missing")

// GetCleanupSignal returns a channel that receives a value when FinishRemovals or LoadComplete may have work.
func (c *Catalog) GetCleanupSignal() <-chan struct{} { return c.records.workAdded }

// NotifyCleanup sends that value.
func (c *Catalog) NotifyCleanup() { c.records.notifyCleanup() }

// FinishRemovals releases the keys of interrupted removals and replacements, and restores damaged denials.
func (c *Catalog) FinishRemovals(ctx context.Context) error {
	for {
		if err := c.Load(); err != nil {
			return err
		}
		if c.isComplete.Load() && c.denials.needsCheck.Swap(false) {
			if err := c.commitExclusively(ctx, c.getDenialCopies().appendRepairs); err != nil {
				c.denials.needsCheck.Store(true)
				return err
			}
		}
		if err := c.getDrainer().drainLeftovers(ctx, func(record) bool { return true }); err != nil || !c.isComplete.Load() || !c.denials.needsCheck.Load() {
			return err
		}
	}
}

// drainer deletes garbage.
type drainer struct{ catalog *Catalog }

func (c *Catalog) getDrainer() drainer { return drainer{c} }

// drainName drains what interrupted calls for name may have left.
func (d drainer) drainName(ctx context.Context, name string) error {
	nameHash := hashName(name)
	return d.drainForCall(ctx, func(r record) bool {
		return r.name == name || r.kind == garbageRow && (r.nameHash == nameHash || r.nameHash == 0)
	})
}

// drainForCall is drainLeftovers for a caller that does not retry. The background cleanup continues after its error.
func (d drainer) drainForCall(ctx context.Context, matches func(record) bool) error {
	err := d.drainLeftovers(ctx, matches)
	if err != nil {
		d.catalog.records.notifyCleanup()
	}
	return err
}

// drainLeftovers drains the garbage, and aborts the stages of ended local calls, that matches accepts. It waits for other drains of those.
func (d drainer) drainLeftovers(ctx context.Context, matches func(record) bool) error {
	c := d.catalog
	for {
		if err := c.Load(); err != nil {
			return err
		}
		leftover, isClaimed, drained := c.records.claimLeftover(matches)
		if isClaimed {
			if err := d.drainLeftover(ctx, leftover); err != nil {
				return err
			}
			continue
		} else if drained == nil {
			return nil
		}
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d drainer) drainLeftover(ctx context.Context, leftover record) (err error) {
	defer d.catalog.records.releaseIDs(leftover.manifest)
	if leftover.kind == stagedRow {
		return d.catalog.commitRows(ctx, func(commit Commit) { commit.abortStage(leftover) })
	}
	_, err = d.drainGarbage(ctx, leftover)
	return err
}

// drainAll drains garbage, which the caller has claimed, and counts the keys that this removes.
func (d drainer) drainAll(ctx context.Context, garbage []record) (removedCount int64, err error) {
	for index := 0; index < len(garbage) && err == nil; index++ {
		var count int64
		count, err = d.drainGarbage(ctx, garbage[index])
		removedCount += count
	}
	return removedCount, err
}

// drainGarbage deletes the manifest of garbage from its last chunk to its first, each commit with its holds and the progress.
func (d drainer) drainGarbage(ctx context.Context, garbage record) (removedCount int64, err error) {
	c := d.catalog
	for isDrained := false; !isDrained; {
		batch, err := d.readBatch(garbage)
		if errors.Is(err, errMissingChunk) {
			sweptCount, err := d.sweepGarbage(ctx, garbage)
			return removedCount + sweptCount, err
		} else if err != nil {
			return removedCount, err
		}
		if len(batch.keys) >= c.config.BatchKeys || batch.rest.chunkCount > 0 {
			c.core.WaitForFlushes(ctx, batch.chunks.Position(0))
		}
		isDrained = batch.rest.chunkCount == 0
		request := &Request{Operation: ReleaseKeys, released: newRelease(keyResolver{c.core, c.denials, garbage.holder}, c.config.Layout, batch.keys)}
		request.appendRows = func(commit Commit) {
			if commit.Changes.AppendRun(batch.chunks); isDrained {
				commit.deleteRecord(garbage)
			} else {
				batch.rest = commit.replaceRecord(garbage, batch.rest)
			}
		}
		if err := c.core.Submit(ctx, memtable.SortedRun{}, request); err != nil {
			return removedCount, err
		}
		garbage, removedCount = batch.rest, removedCount+int64(request.Counts.Changed)
	}
	return removedCount, nil
}

// drainBatch is one commit of a drain.
type drainBatch struct {
	// chunks is deletions of manifest rows, and keys is those of their keys that the drain releases.
	chunks memtable.SortedRun
	keys   []keyID
	// rest is the garbage without those chunks.
	rest record
}

// readBatch reads the last chunks of garbage. It returns errMissingChunk if a sweep must find the holds instead.
func (d drainer) readBatch(garbage record) (batch drainBatch, err error) {
	c, listedCount := d.catalog, 0
	if garbage.hasUnlistedHolds {
		return batch, errMissingChunk
	}
	batch.rest = garbage
	for batch.rest.chunkCount > 0 && len(batch.keys) < c.config.BatchKeys && listedCount < listedKeysPerBatchKey*c.config.BatchKeys {
		batch.rest.chunkCount--
		rows, prefixSize, err := c.readChunk(garbage.manifest, batch.rest.chunkCount)
		if err != nil {
			return batch, err
		} else if rows.Len() == 0 && d.isWorthSweeping(garbage) {
			return batch, errMissingChunk
		}
		for index := range rows.Len() {
			batch.chunks.AppendRow(rows.GetRow(index), true)
			keys, kind := appendChunkKeys(batch.keys, rows.Key(index)[prefixSize:])
			listedCount += len(keys) - len(batch.keys)
			if garbage.release == releaseHolder || garbage.release == releaseAdded && kind == addedKeys {
				batch.keys = keys
			}
		}
	}
	return batch, nil
}

// readChunk returns the rows of one chunk, whose keys follow prefixSize bytes. Only damage leaves none, and only a reused ID several.
func (c *Catalog) readChunk(manifest ID, chunkIndex uint64) (rows memtable.SortedRun, prefixSize int, err error) {
	position, prefix := locateChunk(c.config.Layout, manifest, chunkIndex)
	rows, err = readRows(c.core, selectPosition(position), prefix)
	return rows, len(prefix), err
}

// isWorthSweeping reports whether the drain of garbage, which lacks a chunk, must find those holds itself. If the holder
// is still that of a dataset, they stay until that is replaced, which the damage demands, and a sync then finds them.
func (d drainer) isWorthSweeping(garbage record) bool {
	status := d.catalog.core.GetStatus()
	// A running sync may already have passed the keys.
	isLeftToSync := len(status.Damage) > 0 && !status.IsSyncRunning
	return garbage.release == releaseHolder && (!isLeftToSync || uint64(status.KeyCount) <= maxSweepRatio*garbage.keyCount)
}

// sweepGarbage is drainGarbage without the manifest.
func (d drainer) sweepGarbage(ctx context.Context, garbage record) (removedCount int64, err error) {
	sweep := &sweep{catalog: d.catalog, policy: removeUnheld, isReleased: func(id ID) bool { return id == garbage.holder || id == garbage.manifest }}
	if err = sweep.sweepKeyspace(ctx); err == nil {
		err = d.catalog.commitRows(ctx, func(commit Commit) { commit.deleteRecord(garbage) })
	}
	return sweep.removedCount, err
}

// commitRows commits the rows of appendRows, also if the disk is nearly full.
func (c *Catalog) commitRows(ctx context.Context, appendRows func(Commit)) error {
	return c.core.Submit(ctx, memtable.SortedRun{}, &Request{Operation: ReleaseKeys, appendRows: appendRows})
}

// commitExclusively is Writer.CommitExclusively with a complete catalog.
func (c *Catalog) commitExclusively(ctx context.Context, build func(Commit) error) error {
	return c.core.CommitExclusively(ctx, func(commit Commit) error {
		if err := c.loadBetweenCommits(); err != nil {
			return err
		}
		return build(commit)
	})
}
