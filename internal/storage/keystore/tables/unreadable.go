package tables

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// suspensionPeriod is the time from a compaction that met a bad sector to the next automatic one.
const suspensionPeriod = time.Hour

// IsUnreadable reports whether the failed read err met a bad sector, which a later read may not.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// recordCompactionError suspends automatic compactions after a bad sector. Pebble would
// retry one that starts in level 0 without a delay, and prefer it to those of all other partitions.
func (t *Store) recordCompactionError(err error) {
	if _, isBadSector := errors.AsType[pebbledb.SectorError](err); isBadSector {
		t.compactionFailedAt.Store(new(time.Now()))
	}
}

func (t *Store) needsSuspension() bool {
	failedAt := t.compactionFailedAt.Load()
	return failedAt != nil && time.Since(*failedAt) < suspensionPeriod
}

// AreCompactionsSuspended reports whether only Compact compacts.
func (t *Store) AreCompactionsSuspended() bool { return t.areCompactionsSuspended.Load() }

// NeedsReopen reports whether Reopen would suspend or resume automatic compactions.
func (t *Store) NeedsReopen() bool { return t.needsSuspension() != t.AreCompactionsSuspended() }

// CountLevel0Tables returns how many tables a partition has in level 0, or 0 after an error.
func (t *Store) CountLevel0Tables(index base.Partition) (count int) {
	_ = t.read(func(db *pebbledb.DB) error {
		levels, err := db.SSTables(pebble.WithKeyRangeFilter([]byte{byte(index)}, []byte{byte(index) + 1}))
		if err == nil {
			count = len(levels[0])
		}
		return err
	})
	return count
}

// FindUnreadable returns the first positions that a Scan of keyRange cannot read. They may extend beyond keyRange, within its partition.
func (t *Store) FindUnreadable(keyRange keyspace.Range) (unreadable keyspace.Range, found bool) {
	unreadable.First = keyRange.First
	if !IsUnreadable(t.Scan(nil, keyRange, 0, func(row base.Row) bool { unreadable.First = row.Position; return true })) {
		return unreadable, false
	}
	last := t.layout.GetRange(t.layout.LocatePartition(keyRange.First)).Last
	readable := findReadable(uint64(unreadable.First), func(position uint64) bool {
		rest := keyspace.Range{First: keyspace.Position(position), Last: last}
		return position > uint64(last) || !IsUnreadable(t.Scan(nil, rest, 0, func(base.Row) bool { return false }))
	})
	unreadable.Last = keyspace.Position(readable - 1)
	return unreadable, true
}
