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

// CountLevel0Tables returns how many tables each partition has in level 0, or zeros after an error.
func (t *Store) CountLevel0Tables() (counts [base.PartitionCount]int) {
	_ = t.read(func(db *pebbledb.DB) error {
		levels, err := db.SSTables(pebble.WithKeyRangeFilter([]byte{0}, []byte{statePrefix}))
		for index := 0; err == nil && index < len(levels[0]); index++ {
			if prefix := levels[0][index].Smallest.UserKey[0]; prefix < statePrefix {
				counts[prefix]++
			}
		}
		return err
	})
	return counts
}

// FindUnreadable returns the first positions that a Scan of keyRange cannot read. They may extend beyond keyRange, within its partition.
func (t *Store) FindUnreadable(keyRange keyspace.Range) (unreadable keyspace.Range, found bool) {
	// isReadable reads the rows of rest until visit returns false.
	isReadable := func(rest keyspace.Range, visit func(keyspace.Position) bool) bool {
		return !IsUnreadable(t.read(func(db *pebbledb.DB) error {
			rows, err := openKeyRows(db, t.layout, rest, 0)
			if err != nil {
				return err
			}
			for valid := rows.First(); valid; {
				valid = visit(decodeKeyRow(rows.Key()).Position) && rows.Next()
			}
			return rows.Close()
		}))
	}
	unreadable.First = keyRange.First
	if isReadable(keyRange, func(position keyspace.Position) bool { unreadable.First = position; return true }) {
		return unreadable, false
	}
	last := t.layout.GetRange(t.layout.LocatePartition(keyRange.First)).Last
	readable := findReadable(uint64(unreadable.First), func(position uint64) bool {
		rest := keyspace.Range{First: keyspace.Position(position), Last: last}
		return position > uint64(last) || isReadable(rest, func(keyspace.Position) bool { return false })
	})
	unreadable.Last = keyspace.Position(readable - 1)
	return unreadable, true
}
