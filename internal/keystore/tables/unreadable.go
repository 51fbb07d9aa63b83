package tables

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/keystore/base"
	"github.com/keysweep/keysweep/internal/pebbledb"
)

// suspensionPeriod is the time from a compaction that met a bad sector to the next automatic one.
const suspensionPeriod = time.Hour

// IsUnreadable reports whether the failed read err met a bad sector, which a later read may not.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// sectorError is an I/O error in the read of a table. It matches pebble.ErrCorruption, so that
// Pebble names the table and keeps writing the other tables.
type sectorError struct{ error }

func (e sectorError) Unwrap() error      { return e.error }
func (sectorError) Is(target error) bool { return target == pebble.ErrCorruption }

// sectorErrorFS returns a sectorError for a bad sector of a table.
type sectorErrorFS struct{ vfs.FS }

func (fs sectorErrorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !pebbledb.IsTable(name) {
		return file, err
	}
	return sectorErrorFile{file}, nil
}

type sectorErrorFile struct{ vfs.File }

func (f sectorErrorFile) ReadAt(content []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(content, offset)
	if IsUnreadable(err) {
		err = sectorError{err}
	}
	return size, err
}

// recordCompactionError suspends automatic compactions after a bad sector. Pebble would
// retry one that starts in level 0 without a delay, and prefer it to those of all other shards.
func (t *Store) recordCompactionError(err error) {
	if _, isBadSector := errors.AsType[sectorError](err); isBadSector {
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

// CountLevel0Tables returns how many tables a shard has in level 0, or 0 after an error.
func (t *Store) CountLevel0Tables(index base.Shard) (count int) {
	_ = t.read(func(db *pebbledb.DB) error {
		levels, err := db.SSTables(pebble.WithKeyRangeFilter([]byte{byte(index)}, []byte{byte(index) + 1}))
		if err == nil {
			count = len(levels[0])
		}
		return err
	})
	return count
}

// FindUnreadable returns the first positions that a Scan of keyRange cannot read. They may extend beyond keyRange, within its shard.
func (t *Store) FindUnreadable(keyRange keyspace.Range) (unreadable keyspace.Range, found bool) {
	unreadable.First = keyRange.First
	if !IsUnreadable(t.Scan(nil, keyRange, 0, func(row base.Row) bool { unreadable.First = row.Position; return true })) {
		return unreadable, false
	}
	last := base.LocateShard(keyRange.First).Range().Last
	readable := findReadable(uint64(unreadable.First), func(position uint64) bool {
		rest := keyspace.Range{First: keyspace.Position(position), Last: last}
		return position > uint64(last) || !IsUnreadable(t.Scan(nil, rest, 0, func(base.Row) bool { return false }))
	})
	unreadable.Last = keyspace.Position(readable - 1)
	return unreadable, true
}
