package keystore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/repair"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// retryAfterSalvage runs read again each time that it has met a damaged table, once the table is replaced.
func (v *salvager) retryAfterSalvage(read func() error) error {
	err := read()
	for attempt := 0; err != nil && tables.IsDamage(err) && attempt < base.PartitionCount; attempt++ {
		if salvageErr := v.salvageTables(); salvageErr != nil {
			return errors.Join(err, salvageErr)
		}
		err = read()
	}
	return err
}

// errSalvageConflict means that a commit during a salvage relied on a row that the salvage lost or revived.
var errSalvageConflict = errors.New("a commit during the salvage conflicts with its result")

// salvager replaces the tables in which a read or a merge has met damage.
type salvager struct {
	store *Store
	// lock is held during salvageTables. It is taken before all others of the store, except backupLock and checkpoint.unreadableLock.
	lock      lock
	requested signal
	// failure is the error of the last salvageTables, or nil.
	failure atomic.Pointer[error]
}

func (v *salvager) run() {
	for s := v.store; ; {
		requested, retry := v.requested, (<-chan time.Time)(nil)
		if v.salvageTables() != nil {
			requested, retry = nil, time.After(retryDelay)
		}
		select {
		case <-requested:
		case <-retry:
		case <-s.ctx.Done():
			return
		}
	}
}

func (v *salvager) getFailure() error {
	if failure := v.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// salvageTables returns nil once no table is known to be damaged.
func (v *salvager) salvageTables() (err error) {
	s := v.store
	v.lock.acquire()
	defer v.lock.release()
	hasSalvaged := false
	for index := base.Partition(0); index < base.PartitionCount && err == nil; index++ {
		if err = s.checkOpen(); err != nil || !s.tables.IsDamaged(index) {
			continue
		}
		if err = (&salvage{store: s, index: index}).run(false); errors.Is(err, errSalvageConflict) {
			err = (&salvage{store: s, index: index}).run(true)
		}
		if hasSalvaged = true; err != nil {
			err = fmt.Errorf("salvage partition %d: %w", index, err)
		}
	}
	if err == nil {
		err = s.state.dropDamagedEntries()
	}
	previous := v.getFailure()
	if v.failure.Store(&err); hasSalvaged || previous != nil || err != nil {
		v.requested.notify() // The goroutine of run retries the failure of another.
		s.tablesChanged.notify()
	}
	return err
}

// salvage replaces a partition's tables and runs by one table of its readable keys.
//
// It freezes the runs, and writes that table while commits and the flushes of other partitions go on. It then checks that the commits
// since have found each of their keys as the table has it. Otherwise it must be repeated while commits wait.
type salvage struct {
	store *Store
	index base.Partition
	// frozen has the runs that the table includes.
	frozen   *memtable.Partition
	salvaged *repair.Partition
	// installCommit is the commit from which readers see the result, and totals its header with the commits since frozen.
	installCommit Sequence
	totals        tables.Header
	hasLocks      bool
}

func (v *salvage) run(blocksCommits bool) error {
	s := v.store
	s.health.measureFreeSpace()
	if s.health.isFreeSpaceBelow(s.tables.GetDiskBytes() / base.PartitionCount) {
		return ErrDiskFull
	}
	defer s.files.retainFiles()()
	s.health.isSalvaging.Store(true)
	defer s.health.isSalvaging.Store(false)
	defer v.releaseLocks()
	v.acquireLocks()
	if err := v.freezeRuns(); err != nil {
		return err
	} else if !blocksCommits {
		v.releaseLocks()
	}
	if err := v.salvaged.CountKeys(s.ctx); err != nil {
		return err
	}
	if err := s.tables.Replace(v.index, &v.salvaged.Header, func(table *tables.Writer) error { return v.salvaged.WriteTable(s.ctx, table) }, v.prepareInstall); err != nil {
		return err
	}
	next := *s.view.Load()
	installed := next.Partitions[v.index].DropFrozenRuns()
	installed.LastDeletion, installed.LastSalvage = v.installCommit, v.installCommit
	next.SetPartition(v.index, installed)
	s.fingerprints.Reset(v.index, installed.FlushedCommit, v.salvaged.Header.CountKeys())
	s.catalog.RecordSalvage()
	s.view.Store(&next)
	s.summaries.replacePartitionTotals(v.index, &v.totals)
	s.flushed.notify()
	return nil
}

// acquireLocks excludes flushes and commits, unless it has done so already.
func (v *salvage) acquireLocks() {
	if s := v.store; !v.hasLocks {
		s.flushLock.acquire()
		s.commitLock.acquire()
	}
	v.hasLocks = true
}

func (v *salvage) releaseLocks() {
	if s := v.store; v.hasLocks {
		s.commitLock.release()
		s.flushLock.release()
	}
	v.hasLocks = false
}

// commitNothing makes an empty commit, and returns its view.
func (v *salvage) commitNothing() (memtable.View, error) {
	s := v.store
	next := *s.view.Load()
	next.Sequence++
	if err := s.log.Prepare(next.Sequence); err != nil {
		return next, err
	}
	return next, s.committer.reportLogOutcome(s.committer.appendCommit(next, memtable.SortedRun{}))
}

// freezeRuns sets frozen and salvaged. An empty commit gives the partition a new FlushedCommit, which outdates earlier lookups.
func (v *salvage) freezeRuns() error {
	s := v.store
	next, err := v.commitNothing()
	if err != nil {
		return err
	}
	next.SetPartition(v.index, next.Partitions[v.index].AddRun(memtable.CommitRun{FirstCommit: next.Sequence, LastCommit: next.Sequence}))
	frozen, header := s.freezePartition(next, v.index)
	rows := s.tables.NewSalvage(v.index, s.tables.ListFiles(), false)
	v.frozen, v.salvaged = frozen, repair.NewPartition(s.layout, v.index, rows, frozen.MergeChanges(new(memtable.SortedRun)))
	v.salvaged.Header = header
	return nil
}

// prepareInstall checks the written table against the commits since frozen, and durably records the loss. It returns with the locks held.
func (v *salvage) prepareInstall(readRows tables.RowReader) error {
	s := v.store
	v.acquireLocks()
	later := s.view.Load().Partitions[v.index].DropFrozenRuns().MergeChanges(new(memtable.SortedRun))
	v.totals = v.salvaged.Header
	for _, e := range later.Entries {
		if e.IsCatalogRow() {
			continue
		} else if totals := v.salvaged.SelectTotals(&v.totals, e.Position); e.IsDeletion() {
			totals.Count--
		} else {
			totals.Count, totals.Latest = totals.Count+1, max(totals.Latest, e.Sequence())
		}
	}
	damage := v.listDamage()
	for _, entry := range damage {
		if err := checkFirstChanges(later.SliceRange(keyspace.Range{First: entry.First, Last: entry.Last}), readRows); err != nil {
			return err
		}
	}
	// The second empty commit outdates the pages and the comparisons of syncs from during the salvage.
	next, err := v.commitNothing()
	v.installCommit, v.totals.FlushedCommit = next.Sequence, next.Sequence
	if err == nil && len(damage) > 0 {
		s.logDamage(damage)
		err = s.checkpoint.update(func(next *checkpoint) { next.addDamage(damage, v.installCommit) })
	}
	return cmp.Or(err, s.saveLastGeneration())
}

// listDamage returns where the salvage may have lost or revived rows. Equal key counts do not excuse a gap, which may have held as many deletions as keys.
func (v *salvage) listDamage() []Damage {
	hasEqualCount := func(a, b tables.Prefix16Totals) bool { return a.Count == b.Count }
	expected := v.store.summaries.getPartitionTotals(v.index)
	if damage := v.salvaged.ListDamage(); len(damage) > 0 || slices.EqualFunc(v.totals.Prefixes[:len(expected)], expected, hasEqualCount) {
		return damage
	}
	bounds := v.store.layout.GetRange(v.index)
	return []Damage{{First: bounds.First, Last: bounds.Last, Cause: tableDirectory}}
}

// checkFirstChanges returns errSalvageConflict unless each key's first entry in changes deletes its row in the table, or saves a key without one.
func checkFirstChanges(changes memtable.SortedRun, readRows tables.RowReader) error {
	for index, e := range changes.Entries {
		if index > 0 && changes.IsSuperseded(index-1) {
			continue
		}
		rows, err := readRows(e.Position)
		if err != nil {
			return err
		}
		if stored, isStored := rows.FindLatest(e.Position, changes.Key(index)); isStored != e.IsDeletion() || isStored && stored.Sequence() != e.Sequence() {
			return errSalvageConflict
		}
	}
	return nil
}
