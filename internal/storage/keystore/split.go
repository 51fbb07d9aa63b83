package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// SplitTarget is a store that Split creates.
type SplitTarget struct {
	// Path must not exist. Options has the FS of the source, a Scope within the source's, and no Replicator.
	Path    string
	Options Options
}

// Split converts the commits of a store to those of the stores that its Split has created. It is for one goroutine.
type Split struct {
	filters    []*catalog.ScopeFilter
	lastCommit Sequence
}

// Split creates targets, whose scopes divide that of s, and leaves them closed. Each has the keys, the datasets and the denials of its
// scope, and all state entries. Every row keeps its sequence, so a ledger stays valid. s stays in use.
// scratchPath must not exist, and is on the same file system. The caller deletes it, and after an error also the targets.
func (s *Store) Split(ctx context.Context, scratchPath string, targets []SplitTarget) (_ *Split, err error) {
	if s.health.measureFreeSpace(); s.health.isFreeSpaceBelow(s.health.computeReserve() + s.Usage().DiskBytes) {
		return nil, fmt.Errorf("%w: a split needs %d bytes beyond the reserve of %d", ErrDiskFull, s.Usage().DiskBytes, s.health.computeReserve())
	}
	// The reads below verify the tables.
	if err := s.Export(ctx, scratchPath, func(string) bool { return true }); err != nil {
		return nil, err
	}
	c := &splitCopier{yield: s.yieldBulk}
	defer func() {
		for _, opened := range append(c.targets, c.source) {
			if opened != nil {
				err = errors.Join(err, opened.Close())
			}
		}
	}()
	if c.source, err = Open(scratchPath, Options{Scope: s.scope, FS: s.files.FS, Memory: s.memory, limits: s.limits}); err != nil {
		return nil, err
	}
	c.lastCommit = c.source.GetLastCommit()
	for _, target := range targets {
		opened, err := Open(target.Path, target.Options)
		if err != nil {
			return nil, err
		}
		c.targets, c.filters = append(c.targets, opened), append(c.filters, catalog.NewScopeFilter(opened.scope))
	}
	// The partition of the records comes last, because their key counts are those of the manifests in all others.
	for index := base.PartitionCount - 1; index >= int(catalog.RecordPartition) && c.lastCommit > 0; index-- {
		if err := c.copyPartition(ctx, base.Partition(index)); err != nil {
			return nil, fmt.Errorf("split partition %d: %w", index, err)
		}
	}
	return &c.Split, c.finishTargets()
}

// ConvertCommit returns, for each target, the record for ApplyCommits that corresponds to the record of the source's next commit.
func (s *Split) ConvertCommit(record []byte) (converted [][]byte, err error) {
	var changes, selected memtable.SortedRun
	_, err = commitlog.DecodeRecord(record, s.lastCommit+1, func(_ Sequence, kind commitlog.Kind, row base.Row) {
		// A store with a scope has the latest format from the start.
		if kind != commitlog.RequireFormat3 {
			changes.AppendRow(row, kind == commitlog.Delete)
		}
	})
	if err != nil {
		return nil, err
	}
	s.lastCommit++
	for _, filter := range s.filters {
		selected.Reset()
		if err := filter.AppendRows(&selected, changes, s.lastCommit); err != nil {
			return nil, err
		}
		converted = append(converted, newBatch(selected).Seal(s.lastCommit))
	}
	return converted, nil
}

// GetLastCommit returns the last commit that the targets have, or that ConvertCommit has converted.
func (s *Split) GetLastCommit() Sequence { return s.lastCommit }

// splitCopier copies the rows of a source that takes no commits.
type splitCopier struct {
	Split
	source  *Store
	targets []*Store
	yield   func()
}

// copyPartition fills the partition index of each target. It holds the rows of one such partition in memory.
func (c *splitCopier) copyPartition(ctx context.Context, index base.Partition) error {
	var shared, rows memtable.SortedRun
	err := c.scanSource(ctx, c.source.layout.GetRange(index), func(page memtable.SortedRun) error {
		for rowIndex, e := range page.Entries {
			if e.IsCatalogRow() && !catalog.HasKeyPosition(page.Key(rowIndex)) {
				shared.AppendRow(page.GetRow(rowIndex), false)
			}
		}
		return nil
	})
	for targetIndex, target := range c.targets {
		rows.Reset()
		if prefix, hasKeys := target.layout.GetPrefix(index).Intersect(target.scope); hasKeys && err == nil {
			err = c.scanSource(ctx, prefix.Range(), func(page memtable.SortedRun) error {
				for rowIndex := range page.Entries {
					if catalog.HasKeyPosition(page.Key(rowIndex)) {
						rows.AppendRow(page.GetRow(rowIndex), false)
					}
				}
				return nil
			})
		}
		keyRowCount := rows.Len()
		if err = cmp.Or(err, c.filters[targetIndex].AppendRows(&rows, shared, 0)); err != nil {
			return err
		} else if rows.Len() > keyRowCount {
			rows.SortEntries()
		}
		// Recovery learns the start of the log from a flush, so there is at least one.
		if rows.Len() > 0 || index == catalog.RecordPartition {
			err = target.runInMaintainer(func(*maintainer) error { return c.importPartition(target, index, rows) })
		}
	}
	return err
}

// scanSource visits the keys and the catalog rows of keyRange, in pages that visit must not retain.
func (c *splitCopier) scanSource(ctx context.Context, keyRange keyspace.Range, visit func(memtable.SortedRun) error) error {
	for buffer := new(memtable.SortedRun); ; c.yield() {
		state, clipped := c.source.view.Load().ClipToPartition(keyRange)
		page, last, err := catalogCore{c.source}.ReadRows(state, clipped, buffer)
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = visit(page)
		}
		if err != nil || last >= keyRange.Last {
			return err
		}
		keyRange.First = last + 1
	}
}

// importPartition flushes rows into an empty partition of target, as the result of all commits so far. No other flush may run.
func (c *splitCopier) importPartition(target *Store, index base.Partition, rows memtable.SortedRun) error {
	if rows.SliceRange(target.layout.GetRange(index)).Len() != rows.Len() {
		return fmt.Errorf("a row is outside partition %d of the scope %q", index, target.scope)
	}
	target.commitLock.acquire()
	next := *target.view.Load()
	if next.Sequence == 0 {
		target.log.CloseSegment()
	}
	next.Sequence = c.lastCommit
	next.SetPartition(index, next.Partitions[index].AddRun(memtable.CommitRun{Changes: rows, FirstCommit: 1, LastCommit: c.lastCommit}))
	target.view.Store(&next)
	target.summaries.addChanges(rows, c.lastCommit)
	err := target.log.Prepare(c.lastCommit + 1)
	target.commitLock.release()
	if err == nil {
		_, err = target.flushPartition(index, nil)
	}
	return err
}

// finishTargets copies what is outside the rows, and checks that no key was lost.
func (c *splitCopier) finishTargets() error {
	state, err := c.source.state.collectState()
	saved, lastID := c.source.checkpoint.current.Load(), c.source.catalog.SkipIDs(0)
	var keyCount int64
	for _, target := range c.targets {
		keyCount += target.summaries.keyCount.Load()
		err = cmp.Or(err, target.WriteState(state), target.checkpoint.update(func(next *checkpoint) {
			next.LastGeneration, next.DamageCommit = max(saved.LastGeneration, lastID), saved.DamageCommit
		}))
	}
	if slices.ContainsFunc(append(slices.Clip(c.targets), c.source), func(store *Store) bool { return len(store.ListDamage()) > 0 }) {
		return ErrCorrupt
	} else if expected := c.source.summaries.keyCount.Load(); err == nil && keyCount != expected {
		return fmt.Errorf("the split has copied %d keys, expected %d", keyCount, expected)
	}
	return err
}
