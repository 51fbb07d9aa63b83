package keystore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

const (
	// rereadDelay separates the attempts to read a bad sector in the background.
	rereadDelay = 10 * time.Second
	// bufferPollPeriod is how often a waiting bulk write looks at the write buffer.
	bufferPollPeriod = 2 * time.Millisecond
)

// Catalog returns the store's datasets and denials.
func (s *Store) Catalog() *catalog.Catalog { return s.catalog }

// RunCleanup calls Catalog.FinishRemovals whenever a call or a crash has left work, until ctx ends or the store is closed.
// It also retries the reads of bad sectors.
func (s *Store) RunCleanup(ctx context.Context) {
	s.catalog.NotifyCleanup()
	var retry <-chan time.Time
	for {
		select {
		case <-s.catalog.GetCleanupSignal():
		case <-retry:
		case <-ctx.Done():
			return
		case <-s.ctx.Done():
			return
		}
		if retry = nil; s.catalog.FinishRemovals(ctx) != nil {
			retry = time.After(retryDelay)
		} else if errors.Join(s.catalog.LoadComplete(), s.reader.resendSkippedKeys(ctx)) != nil {
			retry = time.After(rereadDelay)
		}
	}
}

// catalogCore is the catalog.Core of a store.
type catalogCore struct{ store *Store }

func (c catalogCore) CheckOpen() error        { return c.store.checkOpen() }
func (c catalogCore) GetView() *memtable.View { return c.store.view.Load() }
func (c catalogCore) YieldBulk()              { c.store.yieldBulk() }

func (c catalogCore) LocateKey(key []byte) (keyspace.Position, error) {
	return locateKey(c.store.scope, key)
}

func (c catalogCore) RetryAfterSalvage(read func() error) error {
	return c.store.salvager.retryAfterSalvage(read)
}

func (c catalogCore) GetStatus() catalog.Status {
	s, saved := c.store, c.store.checkpoint.current.Load()
	return catalog.Status{
		KeyCount: s.summaries.keyCount.Load(), Damage: saved.Damage, DamageCommit: saved.DamageCommit, LastID: saved.LastGeneration,
		IsSyncRunning: s.reconciler.IsRunning(),
	}
}

func (c catalogCore) NewSorter() *extsort.Sorter {
	s := c.store
	// Several datasets may be replaced at once.
	options := extsort.Options{Directory: s.root.Child(scratchDirectory), MemoryBytes: s.limits.sortBytes / 16}
	options.BeforeWrite = func() error {
		s.yieldBulk()
		return c.CheckSpace(true)
	}
	return extsort.New(options)
}

func (c catalogCore) CheckSpace(mayUseReserve bool) error {
	if c.store.health.measureFreeSpace(); mayUseReserve {
		return c.store.health.checkRemovalReserve()
	}
	return c.store.health.checkReserve()
}

func (c catalogCore) ScanCatalog(state *memtable.Partition, keyRange keyspace.Range, prefix []byte, visit func(row base.Row) bool) error {
	if !state.VisitCatalogRows(keyRange, prefix, visit) || state.FlushedCommit == 0 {
		return nil
	}
	return c.store.health.checkRead(c.store.tables.ScanCatalog(keyRange, prefix, func(row base.Row) bool {
		_, isChanged := state.FindLatest(row.Position, row.Key)
		return isChanged || visit(row)
	}))
}

func (c catalogCore) ReadPositions(state *memtable.Partition, positions []keyspace.Position, visit func(index int, rows catalog.PositionRows) error) error {
	buffer := pageBuffers.Get().(*memtable.SortedRun)
	defer pageBuffers.Put(buffer)
	var truncated []keyspace.Position
	var err error
	if buffer.Reset(); state.FlushedCommit > 0 {
		truncated, err = c.store.tables.ReadPositions(positions, buffer)
		err = c.store.health.checkRead(err)
	}
	var found catalog.PositionRows
	for index, start := 0, 0; index < len(positions) && err == nil; index++ {
		end := start
		for end < buffer.Len() && buffer.Position(end) == positions[index] {
			end++
		}
		_, isTruncated := slices.BinarySearch(truncated, positions[index])
		found.Rows, found.IsTruncated = state.OverlayPosition(found.Rows[:0], positions[index], buffer.Slice(start, end), isTruncated)
		start, err = end, visit(index, found)
	}
	return err
}

func (c catalogCore) ReadRows(state *memtable.Partition, keyRange keyspace.Range, buffer *memtable.SortedRun) (rows memtable.SortedRun, last keyspace.Position, err error) {
	s := c.store
	keyRange = state.NarrowRange(keyRange, 0, s.limits.pageKeys)
	if buffer.Reset(); state.FlushedCommit > 0 {
		if keyRange.Last, err = s.tables.ReadRows(tables.Query{Range: keyRange, Limit: s.limits.pageKeys, IncludesCatalog: true}, buffer); err != nil {
			return rows, last, s.health.checkRead(err)
		}
	}
	if state.MergeChangesInto(buffer, keyRange, 0, 0) {
		return buffer.SelectLatest(0, memtable.DeletedFlag), keyRange.Last, nil
	}
	return *buffer, keyRange.Last, nil
}

func (c catalogCore) LookUpKeys(view *memtable.View, keys memtable.SortedRun) error {
	return c.store.reader.lookUpKeys(context.Background(), view, &lookup{keys: keys})
}

func (c catalogCore) WriteKeys(ctx context.Context, keys [][]byte, write *catalog.Request) (Counts, error) {
	return c.store.committer.writeKeys(ctx, keys, write)
}

func (c catalogCore) Submit(ctx context.Context, keys memtable.SortedRun, write *catalog.Request) error {
	return c.store.committer.submitRequest(ctx, &request{lookup: lookup{keys: keys}, Request: write})
}

func (c catalogCore) RunBetweenCommits(run func()) {
	c.store.commitLock.acquire()
	defer c.store.commitLock.release()
	run()
}

func (c catalogCore) CommitExclusively(ctx context.Context, build func(catalog.Commit) error) error {
	s := c.store
	var changes memtable.SortedRun
	err := s.salvager.retryAfterSalvage(func() error {
		s.committer.pacer.waitForInterval(s.ctx)
		s.commitLock.acquire()
		defer s.commitLock.release()
		if err := s.checkOpen(); err != nil {
			return err
		}
		exclusive := &commit{next: *s.view.Load()}
		exclusive.next.Sequence++
		if err := build(exclusive.getBuilder()); err != nil || exclusive.changes.Len() == 0 {
			return err
		} else if err := s.committer.checkWriteCapacity(true); err != nil {
			return err
		}
		exclusive.applyPending()
		changes = exclusive.changes
		return s.committer.publishCommit(exclusive)
	})
	if changes.Len() > 0 {
		c.WaitForFlushes(ctx, changes.Position(0))
	}
	return err
}

func (c catalogCore) WaitForFlushes(ctx context.Context, position keyspace.Position) {
	s := c.store
	s.yieldBulk()
	for ctx.Err() == nil && s.checkOpen() == nil && s.health.flushFailure.Load() == nil {
		if current := s.view.Load(); current.BufferedBytes <= s.memory.getBufferLimit(s)*17/16 && current.GetPartition(position).BufferedBytes <= 2*s.limits.partitionBytes {
			return
		}
		time.Sleep(bufferPollPeriod)
	}
}

// acceptLoss makes the catalog describe the keys that are left, and clears the damage. No other call may run meanwhile.
func (p *repairer) acceptLoss(ctx context.Context) error {
	core := reconcileCore{catalogCore{p.store}}
	known := core.listSalvageCommits()
	if err := p.store.catalog.AcceptLoss(ctx, func() error { return core.CheckNoSalvage(&known) }); err != nil {
		return err
	}
	return core.ClearDamage(&known)
}
