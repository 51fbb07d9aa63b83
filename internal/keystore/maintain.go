package keystore

import (
	"errors"
	"time"
)

const (
	// retryDelay separates the attempts to recover from a failing or full disk.
	retryDelay = time.Second
	// settleDelay is the time without a commit after which a store that has tables flushes all its runs.
	settleDelay = 30 * time.Second
	// maxSublevels is the depth of level 0 at which flushes wait for compactions.
	maxSublevels = 10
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
}

func (m *maintainer) run() {
	s := m.store
	idleTimer := time.NewTimer(settleDelay)
	defer idleTimer.Stop()
	// Pebble reports a deleted table before its metrics reflect that, so the gauges are read again after a delay.
	var remeasure <-chan time.Time
	for {
		committed, tablesChanged, stepped := s.committed, s.tables.changed, m.stepped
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
		case <-idleTimer.C:
			m.isIdle = true
		case <-tablesChanged:
			m.sublevelCount, remeasure = s.updateGauges(), time.After(retryDelay)
		case <-remeasure:
			m.sublevelCount = s.updateGauges()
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
	for flushed := true; flushed && err == nil && s.ctx.Err() == nil; {
		flushed, err = m.flushNextShard()
	}
	if err == nil && m.rebuild != nil && !m.rebuild.isComplete {
		if err = m.rebuild.runStep(Page{}); err != nil {
			m.rebuild = nil // The current filter is still correct.
		}
		m.stepped.notify()
	}
	err = s.countDiskError(errors.Join(err, m.recoverLog()))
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
			s.logger.Error("keystore cannot write to its disk and will retry", "directory", s.root.path, "error", err)
			s.flushed.notify()
		}
	case s.health.flushFailure.Swap(nil) != nil:
		s.logger.Info("keystore writes to its disk again", "directory", s.root.path)
	}
}

func (m *maintainer) recoverTables() error {
	s := m.store
	failure := s.tables.getFailure()
	if failure == nil || s.health.flushFailure.Load() == nil {
		// A new failure is returned first, so that retryDelay precedes the reopening.
		return failure
	}
	err := s.tables.reopen()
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
	err := s.log.prepareSegment(s.view.Load().sequence + 1)
	s.health.logFailed.Store(err != nil)
	return err
}

// flushNextShard flushes one shard if that is due, and reports whether it did.
func (m *maintainer) flushNextShard() (bool, error) {
	s := m.store
	if m.unfinished == nil {
		index, due := m.pickShard(s.view.Load())
		if !due || m.sublevelCount >= maxSublevels {
			return false, nil
		}
		m.unfinished = s.startFlush(index)
		if m.hasCompleteRebuild() && m.rebuild.index == index {
			m.unfinished.rebuild, m.rebuild = m.rebuild, nil
		}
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
	needsRebuild := finished.header.Filter.KeyCount > computeFilterCapacity(finished.header.Filter.Size)
	switch {
	// A complete rebuild remains only if its shard has nothing to flush, and must not hold up the others.
	case needsRebuild && (m.rebuild == nil || m.rebuild.isComplete):
		m.rebuild = m.store.newFilterRebuild(finished.index, finished.header.countKeys())
	case !needsRebuild && m.rebuild != nil && m.rebuild.index == finished.index:
		m.rebuild = nil
	}
}

// pickShard returns the shard to flush next, and whether a flush is due.
func (m *maintainer) pickShard(current *view) (shardIndex, bool) {
	s := m.store
	if m.hasCompleteRebuild() && len(current.shards[m.rebuild.index].runs) > 0 {
		return m.rebuild.index, true
	}
	// A small store has a small buffer, so that its memory and log follow its keys and not its history.
	budget := min(max(s.summaries.keyCount.Load()*2*(entrySize+34), int64(s.limits.bufferBytes/8)), int64(s.limits.bufferBytes))
	isBufferLarge := int64(current.bufferedBytes) > budget
	isLogLong := s.log.size.Load() > 3*budget || m.isIdle && len(s.committed) == 0 && s.isWorthSettling()
	if current.bufferedBytes == 0 || !isBufferLarge && !isLogLong {
		return 0, false
	}
	var largest shardIndex
	logStart := current.findLogStart()
	for index, state := range current.shards {
		if isLogLong && len(state.runs) > 0 && state.runs[0].firstCommit == logStart {
			return shardIndex(index), true
		}
		if state.bufferedBytes > current.shards[largest].bufferedBytes {
			largest = shardIndex(index)
		}
	}
	return largest, true
}

// isWorthSettling reports whether the store has tables, and a log that is large beside them.
func (s *Store) isWorthSettling() bool {
	return s.filters.size.Load() > 0 && s.log.size.Load() > 2*s.log.segmentBytes+s.health.tableBytes.Load()/64
}
