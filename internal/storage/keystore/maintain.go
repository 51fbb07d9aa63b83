package keystore

import (
	"errors"
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

const (
	// retryDelay separates the attempts to recover from a failing or full disk.
	retryDelay = time.Second
	// settleDelay is the time without a commit after which a store that has tables flushes all its runs.
	settleDelay = 30 * time.Second
	// maxSublevels is the depth of level 0 at which flushes wait for compactions.
	maxSublevels = 10
	// checkpointDelay is the time from a commit to the checkpoint that covers it.
	checkpointDelay = 5 * time.Second
	// freeSpacePeriod separates the measurements of the free space of an idle store.
	freeSpacePeriod = 15 * time.Second
	// maxPartitionBytes is the size of one partition's runs from which it is flushed. Larger runs take too long to merge within a commit.
	maxPartitionBytes = 4 << 20
)

// maintainer flushes runs and recovers from disk errors.
type maintainer struct {
	store *Store
	// unfinished is a flush that failed. Its table may have reached the database, so it is repeated as it was.
	unfinished *flush
	// rebuild replaces a filter that exceeds its capacity. It may be nil.
	rebuild *filterRebuild
	// stepped wakes the maintainer after a step of rebuild.
	stepped       signal
	sublevelCount int
	isIdle        bool
	// flushUpTo is the last commit that must leave the log, however small that is.
	flushUpTo Sequence
}

// maintenanceTask is work that another goroutine needs from the maintainer.
type maintenanceTask struct {
	run  func(*maintainer) error
	done chan error
}

func (s *Store) runInMaintainer(run func(*maintainer) error) error {
	task := maintenanceTask{run, make(chan error, 1)}
	select {
	case s.tasks <- task:
		return <-task.done
	case <-s.ctx.Done():
		return ErrClosed
	}
}

func (m *maintainer) run() {
	s := m.store
	idleTimer := time.NewTimer(settleDelay)
	defer idleTimer.Stop()
	freeSpaceTicker := time.NewTicker(freeSpacePeriod)
	defer freeSpaceTicker.Stop()
	// Pebble reports a deleted table before its metrics reflect that, so the gauges are read again after a delay.
	var remeasure, checkpointDue <-chan time.Time
	for {
		committed, tablesChanged, stepped := s.committed, s.tablesChanged, m.stepped
		if !m.maintainStore() {
			committed, tablesChanged, stepped = nil, nil, nil
		}
		var retry <-chan time.Time
		if committed == nil || s.Usage().Overloaded {
			retry = time.After(retryDelay)
		}
		select {
		case <-committed:
			m.isIdle = false
			idleTimer.Reset(settleDelay)
			if checkpointDue == nil {
				checkpointDue = time.After(checkpointDelay)
			}
		case <-checkpointDue:
			// After an error the previous checkpoint stays valid.
			checkpointDue, _ = nil, s.countDiskError(s.saveLogEnd())
		case task := <-s.tasks:
			task.done <- task.run(m)
		case <-idleTimer.C:
			m.isIdle = true
		case <-tablesChanged:
			m.sublevelCount, remeasure = s.updateGauges(), time.After(retryDelay)
		case <-remeasure:
			m.sublevelCount = s.updateGauges()
		case <-freeSpaceTicker.C:
			s.measureFreeSpace()
		case <-stepped:
		case <-retry:
			m.sublevelCount = s.updateGauges()
		case <-s.ctx.Done():
			return
		}
	}
}

// maintainStore does the work that is due, publishes the outcome and reports whether it succeeded.
func (m *maintainer) maintainStore() bool {
	s := m.store
	err := m.recoverTables()
	var salvageErr error
	if err == nil {
		salvageErr = m.salvageTables()
		err = m.flushDuePartitions()
	}
	if err == nil && m.rebuild != nil && !m.rebuild.isComplete {
		if err = m.rebuild.runStep(memtable.SortedRun{}); err != nil {
			m.rebuild = nil // The current filter is still correct.
		}
		if tables.IsUnreadable(err) {
			err = nil
		}
		m.stepped.notify()
	}
	err = s.countDiskError(errors.Join(err, salvageErr, m.recoverLog()))
	m.allocateReservedFiles()
	m.publishOutcome(err)
	return err == nil
}

// publishOutcome sets health.flushFailure to err, and logs a change between success and failure.
func (m *maintainer) publishOutcome(err error) {
	s := m.store
	switch {
	case errors.Is(err, ErrClosed):
	case err != nil:
		if s.health.flushFailure.Swap(&err) == nil {
			s.logger.Error("keystore cannot write to its disk and will retry", "directory", s.root.Path, "error", err)
			s.flushed.notify()
		}
	case s.health.flushFailure.Swap(nil) != nil:
		s.logger.Info("keystore writes to its disk again", "directory", s.root.Path)
	}
}

func (m *maintainer) recoverTables() error {
	s := m.store
	failure := s.tables.GetFailure()
	if failure == nil && !s.tables.NeedsReopen() || failure != nil && s.health.flushFailure.Load() == nil {
		// A new failure is returned first, so that retryDelay precedes the reopening.
		return failure
	}
	s.flushLock.acquire()
	defer s.flushLock.release()
	err := s.tables.Reopen()
	m.sublevelCount = s.updateGauges()
	return err
}

func (m *maintainer) recoverLog() error {
	s := m.store
	if !s.health.logFailed.Load() {
		return nil
	}
	s.commitLock.acquire()
	defer s.commitLock.release()
	err := s.log.Prepare(s.view.Load().Sequence + 1)
	s.health.logFailed.Store(err != nil)
	return err
}

// allocateReservedFiles prepares the log for a full disk once the reserved files fit beside the reserve for removals.
// It must not wait for the whole reserve, because a used reserved file blocks the calls that shrink the store.
func (m *maintainer) allocateReservedFiles() {
	if s := m.store; !s.log.HasReservedFiles() && !s.isFreeSpaceBelow(s.computeRemovalReserve()+s.log.GetReservedBytes()) {
		if s.GetReplication().History != "" || !s.checkpoint.hasFormat.Load() {
			_ = s.checkpoint.allocateReservedFile() // Only a start or a migration on a full disk needs it, and the next Open retries.
		}
		s.commitLock.acquire()
		defer s.commitLock.release()
		_ = s.log.AllocateReservedFiles() // The log works without them, and the next call retries.
	}
}

// flushLog moves all commits to the tables, so that the store no longer needs its present log segments.
func (m *maintainer) flushLog() error {
	s := m.store
	s.commitLock.acquire()
	s.log.CloseSegment()
	m.flushUpTo = s.view.Load().Sequence
	s.commitLock.release()
	return m.flushDuePartitions()
}

func (m *maintainer) flushDuePartitions() (err error) {
	for flushed := true; flushed && err == nil && m.store.ctx.Err() == nil; {
		flushed, err = m.flushNextPartition()
	}
	return err
}

// flushNextPartition flushes one partition if that is due, and reports whether it did.
func (m *maintainer) flushNextPartition() (bool, error) {
	s := m.store
	if m.unfinished == nil {
		index, due := m.pickPartition(s.view.Load())
		if !due || m.sublevelCount >= maxSublevels && !s.tables.AreCompactionsSuspended() {
			return false, nil
		}
		m.unfinished = s.startFlush(index)
		if m.hasCompleteRebuild() && m.rebuild.index == index {
			m.unfinished.rebuild, m.rebuild = m.rebuild, nil
		}
	}
	if index := m.unfinished.index; s.tables.IsDamaged(index) {
		return false, fmt.Errorf("flush partition %d: a damaged table must be salvaged first", index)
	}
	s.flushLock.acquire()
	defer s.flushLock.release()
	if err := m.unfinished.writeFiles(); err != nil {
		return false, err
	}
	finished := m.unfinished
	m.unfinished = nil
	if err := finished.finish(); err != nil {
		return false, err
	}
	m.publishOutcome(nil)
	m.planRebuild(finished)
	m.sublevelCount = s.updateGauges()
	return true, nil
}

func (m *maintainer) hasCompleteRebuild() bool { return m.rebuild != nil && m.rebuild.isComplete }

// planRebuild starts a rebuild if the filter of finished exceeds its capacity, and drops one that is no longer needed.
func (m *maintainer) planRebuild(finished *flush) {
	needsRebuild := finished.header.Filter.IsOverfull()
	switch {
	// A complete rebuild remains only if its partition has nothing to flush, and must not hold up the others.
	case needsRebuild && (m.rebuild == nil || m.rebuild.isComplete):
		m.rebuild = m.store.newFilterRebuild(finished.index, finished.header.CountKeys())
	case !needsRebuild && m.rebuild != nil && m.rebuild.index == finished.index:
		m.rebuild = nil
	}
}

// pickPartition returns the partition to flush next, and whether a flush is due.
func (m *maintainer) pickPartition(current *memtable.View) (base.Partition, bool) {
	s := m.store
	if m.hasCompleteRebuild() && len(current.Partitions[m.rebuild.index].Runs) > 0 {
		return m.rebuild.index, true
	}
	for index, state := range current.Partitions {
		if state.BufferedBytes > maxPartitionBytes || len(state.Runs) > 0 && state.Runs[0].FirstCommit <= m.flushUpTo {
			return base.Partition(index), true
		}
	}
	// A small store has a small buffer, so that its memory and log follow its keys and not its history.
	budget := min(max(s.summaries.keyCount.Load()*2*(memtable.EntrySize+34), int64(s.limits.bufferBytes/8)), int64(s.limits.bufferBytes))
	isBufferLarge := int64(current.BufferedBytes) > budget
	isLogLong := s.log.Size() > 3*budget || m.isIdle && len(s.committed) == 0 && s.shouldFlushWhenIdle()
	if current.BufferedBytes == 0 || !isBufferLarge && !isLogLong {
		return 0, false
	}
	var largest base.Partition
	logStart := current.FindLogStart()
	for index, state := range current.Partitions {
		if isLogLong && len(state.Runs) > 0 && state.Runs[0].FirstCommit == logStart {
			return base.Partition(index), true
		}
		if state.BufferedBytes > current.Partitions[largest].BufferedBytes {
			largest = base.Partition(index)
		}
	}
	return largest, true
}

// shouldFlushWhenIdle reports whether the store has tables, and a log that is large beside them.
func (s *Store) shouldFlushWhenIdle() bool {
	return s.filters.Size() > 0 && s.log.Size() > 2*s.limits.getSegmentBytes()+s.health.tableBytes.Load()/64
}
