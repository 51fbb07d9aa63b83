package keystore

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// compactorCount is the most merges that run at once. With two, the small ones go on beside a large one.
const compactorCount = 2

// compactor runs the merges of tables beside the flushes.
type compactor struct {
	store     *Store
	requested signal
	// hasFailed tells that the last merge has failed.
	hasFailed atomic.Bool
}

// run is called on compactorCount goroutines.
func (c *compactor) run() {
	for s := c.store; s.checkOpen() == nil; {
		requested, timeout := c.requested, (<-chan time.Time)(nil)
		if merge, nextDue := s.tables.StartMerge(c.getMergeLimit()); merge != nil {
			c.requested.notify()
			err := s.health.countDiskError(merge.Run(s.ctx))
			s.tablesChanged.notify()
			if c.hasFailed.Store(err != nil); err == nil {
				continue
			}
			requested, timeout = nil, time.After(retryDelay)
		} else if s.health.isSpaceLow() {
			timeout = time.After(freeSpacePeriod)
		} else if !nextDue.IsZero() {
			timeout = time.After(time.Until(nextDue))
		}
		select {
		case <-requested:
		case <-timeout:
		case <-s.ctx.Done():
		}
	}
}

// getMergeLimit returns the size of the largest merge that the disk has room for.
func (c *compactor) getMergeLimit() int64 {
	if freeBytes := c.store.health.freeBytes.Load(); freeBytes >= 0 {
		return freeBytes
	}
	return math.MaxInt64
}

// isBehind reports whether the flushes of a partition should wait for a merge, which is then about to run.
func (c *compactor) isBehind(index base.Partition) bool {
	return !c.hasFailed.Load() && c.store.tables.IsBehind(index, c.getMergeLimit())
}
