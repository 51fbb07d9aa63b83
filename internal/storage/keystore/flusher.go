package keystore

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// maxFlushes is the most flushes that run at once.
const maxFlushes = 4

// flusher chooses the partitions to flush, and runs each flush on a goroutine of its own. Only the maintainer's goroutine uses it.
type flusher struct {
	store        *Store
	isRunning    [base.PartitionCount]bool
	runningCount int
	results      chan flushResult
	// unfinished has the flushes that failed. A crash may bring up their tables, so they are repeated as they were.
	unfinished [base.PartitionCount]*flush
	// err is that of the first failed flush since the last startDueFlushes.
	err error
	// isIdle tells that no commit came for settleDelay.
	isIdle bool
	// flushUpTo is the last commit that must leave the log, however small that is. logStart is the oldest commit that recovery needs.
	flushUpTo, logStart Sequence
}

type flushResult struct {
	index base.Partition
	// flush is nil if there was nothing to do.
	flush *flush
	err   error
}

// startDueFlushes starts flushes while there are due ones and room for them. If one has failed, it returns that error instead.
func (f *flusher) startDueFlushes() (err error) {
	s := f.store
	if err, f.err = f.err, nil; err != nil {
		return err
	}
	// One flush at a time leaves the other cores to calls, for as long as it keeps up.
	for s.checkOpen() == nil && (f.runningCount == 0 || f.runningCount < min(1+(runtime.GOMAXPROCS(0)+1)/2, maxFlushes) && s.areFlushesBehind()) {
		index, isDue := f.pickPartition(s.view.Load())
		if !isDue {
			break
		}
		unfinished := f.unfinished[index]
		f.isRunning[index], f.unfinished[index], f.runningCount = true, nil, f.runningCount+1
		s.workers.Go(func() {
			done, err := s.flushPartition(index, unfinished)
			f.results <- flushResult{index, done, err}
		})
	}
	return nil
}

func (f *flusher) recordResult(result flushResult) {
	f.isRunning[result.index], f.runningCount, f.err = false, f.runningCount-1, cmp.Or(f.err, result.err)
	if result.flush != nil && result.flush.isFinished {
		f.logStart = max(f.logStart, result.flush.header.LogStart)
	} else {
		f.unfinished[result.index] = result.flush
	}
	f.store.health.measureFreeSpace()
}

// waitForDueFlushes runs flushes until none is due. It starts none after it has seen maxCount end, or one fail.
func (f *flusher) waitForDueFlushes(maxCount int) (err error) {
	for count := 0; ; count++ {
		if err == nil && count < maxCount {
			err = f.startDueFlushes()
		}
		if f.runningCount == 0 {
			err, f.err = cmp.Or(err, f.err), nil
			return err
		}
		f.recordResult(<-f.results)
	}
}

// flushLog moves all commits to the tables, so that the store no longer needs its present log segments.
func (f *flusher) flushLog() error {
	s := f.store
	s.commitLock.acquire()
	s.log.CloseSegment()
	f.flushUpTo = s.view.Load().Sequence
	s.commitLock.release()
	for f.needsLogFlush(s.view.Load()) {
		if err := cmp.Or(s.salvager.salvageTables(), f.waitForDueFlushes(1), s.checkOpen()); err != nil {
			return fmt.Errorf("flush the log: %w", err)
		}
	}
	return f.waitForDueFlushes(base.PartitionCount)
}

// needsLogFlush reports whether recovery needs a commit up to flushUpTo, and a flush can change that.
func (f *flusher) needsLogFlush(current *memtable.View) bool {
	return f.flushUpTo > 0 && f.logStart <= f.flushUpTo && current.FindLogStart() <= current.Sequence
}

// pickPartition returns the partition to flush next, and whether a flush is due.
func (f *flusher) pickPartition(current *memtable.View) (base.Partition, bool) {
	s := f.store
	// Sizes exclude the flushes in progress.
	largest, oldest, largestBytes, totalBytes, waitingCount := -1, -1, 0, 0, 0
	for index, state := range current.Partitions {
		if len(state.Runs) == 0 || f.isRunning[index] {
			continue
		}
		totalBytes, waitingCount = totalBytes+state.BufferedBytes, waitingCount+1
		if s.tables.IsDamaged(base.Partition(index)) {
			continue
		} else if state.FrozenRuns > 0 {
			return base.Partition(index), true
		}
		if state.Runs[0].FirstCommit <= f.flushUpTo || !s.compactor.isBehind(base.Partition(index)) {
			if state.BufferedBytes >= largestBytes {
				largest, largestBytes = index, state.BufferedBytes
			}
			if oldest < 0 || state.Runs[0].FirstCommit < current.Partitions[oldest].Runs[0].FirstCommit {
				oldest = index
			}
		}
	}
	// A flush records the start of the log as if those in progress had failed. So the last one, and those that shorten the log, run alone.
	if largest < 0 || f.runningCount > 0 && waitingCount == 1 {
		return 0, false
	}
	// A small store has a small buffer, so that its memory and log follow its keys and not its history.
	budget := min(max(int(s.summaries.keyCount.Load())*2*(memtable.EntrySize+34), s.limits.bufferBytes/8), s.limits.bufferBytes)
	isLogLong := s.log.Size() > 3*int64(budget) || f.isIdle && len(s.committed) == 0 && s.shouldFlushWhenIdle()
	// While merges hold up the large partitions, flushes of small ones would only add tables.
	isBufferLarge := (totalBytes > min(budget, s.memory.getBufferLimit(s)) || s.isBufferFull(false)) && largestBytes >= totalBytes/base.PartitionCount
	switch isOldestNeeded := current.Partitions[oldest].Runs[0].FirstCommit == current.FindLogStart(); {
	case largestBytes > s.limits.partitionBytes:
		return base.Partition(largest), true
	case f.runningCount == 0 && (isLogLong && isOldestNeeded || f.needsLogFlush(current)):
		return base.Partition(oldest), true
	default:
		return base.Partition(largest), isBufferLarge
	}
}

// shouldFlushWhenIdle reports whether the store has tables, and a log that is large beside them.
func (s *Store) shouldFlushWhenIdle() bool {
	return s.fingerprints.GetDiskBytes() > 0 && s.log.Size() > 2*s.limits.getSegmentBytes()+s.tables.GetDiskBytes()/64
}
