package keystore

import (
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// compactor rewrites the partitions that Pebble would not, one at a time and beside the flushes: those
// with many deleted rows, and those with a deep level 0 while automatic compactions are suspended.
type compactor struct {
	store *Store
	// lock is held during a compaction, which keeps the database from being reopened. It is taken before flushLock.
	lock lock
	// deletedRows counts the rows that each partition has deleted since its last compaction.
	deletedRows [base.PartitionCount]atomic.Int64
	isDue       [base.PartitionCount]atomic.Bool
	requested   signal
}

// recordFlush adds the rows that a flush has deleted, and requests a compaction if that is due for the keyCount keys that remain.
func (c *compactor) recordFlush(index base.Partition, deletedCount, keyCount int64) {
	isDue := c.deletedRows[index].Add(deletedCount) > keyCount/8
	if !isDue && c.store.tables.AreCompactionsSuspended() {
		count := c.store.tables.CountLevel0Tables()[index]
		isDue = count > 0 && count%(tables.MaxSublevels/2) == 0
	}
	if isDue {
		c.isDue[index].Store(true)
		c.requested.notify()
	}
}

func (c *compactor) run() {
	for s := c.store; ; {
		select {
		case <-c.requested:
		case <-s.ctx.Done():
			return
		}
		for index := base.Partition(0); index < base.PartitionCount && s.checkOpen() == nil; index++ {
			if c.isDue[index].Swap(false) {
				c.compactPartition(index)
			}
		}
	}
}

// compactPartition leaves the retry of a failure to the partition's next flush. The maintainer learns of a write error from the tables.
func (c *compactor) compactPartition(index base.Partition) {
	c.lock.acquire()
	defer c.lock.release()
	deletedCount := c.deletedRows[index].Load()
	if err := c.store.tables.Compact(index); err == nil || tables.IsUnreadable(err) {
		c.deletedRows[index].Add(-deletedCount)
	}
}
