package keystore

import (
	"errors"
	"time"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	// retryDelay separates the attempts to recover from a failing or full disk.
	retryDelay = time.Second
	// settleDelay is the time without a commit after which a store that has tables flushes all its runs.
	settleDelay = 30 * time.Second
	// checkpointDelay is the time from a commit to the checkpoint that covers it.
	checkpointDelay = 5 * time.Second
	// freeSpacePeriod separates the measurements of the free space of an idle store.
	freeSpacePeriod = 15 * time.Second
)

// maintainer drives the flusher, and recovers from disk errors. It does no long work itself.
type maintainer struct {
	store *Store
	flusher
}

func newMaintainer(s *Store) *maintainer {
	return &maintainer{s, flusher{store: s, results: make(chan flushResult, maxFlushes)}}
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
	var checkpointDue <-chan time.Time
	for {
		committed, tablesChanged, workDue := s.committed, s.tablesChanged, s.workDue
		if !m.maintainStore() {
			committed, tablesChanged, workDue = nil, nil, nil
		}
		var retry <-chan time.Time
		if committed == nil || s.Usage().Overloaded {
			retry = time.After(retryDelay)
		}
		select {
		case <-committed:
			m.isIdle = false
			s.memory.reclaimBuffers(s)
			idleTimer.Reset(settleDelay)
			if checkpointDue == nil {
				checkpointDue = time.After(checkpointDelay)
			}
		case <-checkpointDue:
			// After an error the previous checkpoint stays valid.
			checkpointDue, _ = nil, s.health.countDiskError(s.saveLogEnd())
		case task := <-s.tasks:
			task.done <- task.run(m)
		case <-idleTimer.C:
			m.isIdle = true
			s.fingerprints.DropFilters()
		case <-tablesChanged:
			s.health.measureFreeSpace()
		case <-freeSpaceTicker.C:
			s.health.measureFreeSpace()
		case result := <-m.results:
			m.recordResult(result)
		case <-workDue:
		case <-retry:
			s.health.measureFreeSpace()
		case <-s.ctx.Done():
			return
		}
	}
}

// maintainStore does the work that is due, publishes the outcome and reports whether it succeeded.
func (m *maintainer) maintainStore() bool {
	s := m.store
	var err error
	if s.health.flushFailure.Load() == nil {
		err = m.startDueFlushes()
	} else {
		// The failure stands until flushes have succeeded.
		err = m.waitForDueFlushes(base.PartitionCount)
	}
	err = s.health.countDiskError(errors.Join(err, s.salvager.getFailure(), m.recoverLog()))
	m.allocateReservedFiles()
	m.publishOutcome(err)
	if !s.isBufferFull(false) {
		s.flushed.notify() // Another store of the MemoryBudget may have made room.
	}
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
	if s := m.store; !s.log.HasReservedFiles() && !s.health.isFreeSpaceBelow(s.health.computeRemovalReserve()+s.log.GetReservedBytes()) {
		if s.GetReplication().History != "" || !s.checkpoint.hasFormat.Load() {
			_ = s.checkpoint.allocateReservedFile() // Only a start or a migration on a full disk needs it, and the next Open retries.
		}
		s.commitLock.acquire()
		defer s.commitLock.release()
		_ = s.log.AllocateReservedFiles() // The log works without them, and the next call retries.
	}
}
