// Package tables owns the keystore's Pebble database: its rows, their ingestion, and the salvage of damaged files.
package tables

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// ErrClosed is returned while the database is not open.
var ErrClosed = errors.New("keystore is closed")

// Store is the database. It is safe for concurrent use.
type Store struct {
	// BlockCache is used from the next opening on. With nil the database has one of its own.
	BlockCache *pebble.Cache
	// BaseLevelBytes replaces DefaultBaseLevelBytes unless it is 0.
	BaseLevelBytes int64

	layout             base.Layout
	directory, scratch durable.Directory
	logger             *slog.Logger
	notify             func()
	// damaged tells, for each first byte of a row, that a read has met a damaged table.
	damaged [statePrefix + 1]atomic.Bool
	// hasBadSector limits the log to one such error for each opening.
	hasBadSector            atomic.Bool
	compactionFailedAt      atomic.Pointer[time.Time]
	areCompactionsSuspended atomic.Bool

	partitions [base.PartitionCount]partitionTables

	// mutex is held for reading while db is in use, and for writing while it is replaced.
	mutex sync.RWMutex
	db    *pebbledb.DB
	// openErr is why db is nil or read-only.
	openErr error
	// snapshots is the set of the open *Snapshot values of db.
	snapshots sync.Map
}

// New returns the closed database in directory, which builds its tables in scratch.
// It calls notify when a compaction ends, a table is deleted or found damaged, or writes stop.
func New(layout base.Layout, directory, scratch durable.Directory, logger *slog.Logger, notify func()) *Store {
	t := &Store{layout: layout, directory: directory, scratch: scratch, logger: logger, notify: notify, openErr: ErrClosed}
	for index := range base.Partition(base.PartitionCount) {
		t.partitions[index].start = layout.GetRange(index).First
	}
	return t
}

// open opens the database with configure applied to the options.
func (t *Store) open(configure func(*pebble.Options)) error {
	options := newPebbleOptions(t.directory.FS)
	options.Cache, options.LBaseMaxBytes = t.BlockCache, cmp.Or(t.BaseLevelBytes, DefaultBaseLevelBytes)
	options.EventListener = &pebble.EventListener{
		CompactionEnd: func(info pebble.CompactionInfo) {
			t.recordCompactionError(info.Err)
			// Windows cannot delete a file that is open.
			for _, level := range info.Input {
				for _, table := range level.Tables {
					t.closeTable(table.FileNum)
				}
			}
			t.notify()
		},
		TableIngested: func(info pebble.TableIngestInfo) {
			for _, table := range info.Tables {
				if prefix := table.Smallest.UserKey[0]; prefix < base.PartitionCount {
					t.partitions[prefix].isCurrent.Store(false)
				}
			}
		},
		TableDeleted: func(info pebble.TableDeleteInfo) {
			t.closeTable(info.FileNum)
			t.notify()
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			// State entries can be recomputed, so a bad sector among them counts as damage.
			if prefix := info.Bounds.Start[0]; prefix == statePrefix || !IsUnreadable(info.Details) {
				t.markDamaged(prefix)
			} else if !t.hasBadSector.Swap(true) {
				t.logger.Error(`a table has an unreadable sector; if the error stays, run "keysweep repair"`, "file", info.Path, "error", info.Details.Error())
				t.notify()
			}
		},
	}
	configure(options)
	t.hasBadSector.Store(false)
	options.DisableAutomaticCompactions = t.needsSuspension()
	t.areCompactionsSuspended.Store(options.DisableAutomaticCompactions)
	t.db, t.openErr = pebbledb.Open(durable.Directory{FS: pebbledb.SectorErrorFS{FS: t.directory.FS}, Path: t.directory.Path}, options, t.logger, t.notify)
	return t.openErr
}

// closeTable ends the lookups in a table file, so that its deletion frees its space.
func (t *Store) closeTable(fileNumber fmt.Stringer) {
	path := t.directory.Join(formatTableName(fileNumber))
	for index := range t.partitions {
		t.partitions[index].closeTable(path)
	}
}

// Create makes an empty database and leaves it closed.
func (t *Store) Create() error {
	if err := t.directory.Create(); err != nil {
		return err
	}
	return errors.Join(t.open(func(*pebble.Options) {}), t.Close())
}

// OpenReadOnly opens the existing database without changing a file. It precedes all concurrent use.
func (t *Store) OpenReadOnly() error {
	return t.open(func(options *pebble.Options) { options.ReadOnly = true })
}

// Reopen opens the existing database for writing. If the disk refuses that, it opens it for reading and returns the error.
func (t *Store) Reopen() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.reopenLocked()
}

func (t *Store) reopenLocked() error {
	// Every successful write is already durable.
	_ = t.closeDatabase()
	if err := t.open(func(options *pebble.Options) { options.ErrorIfNotExists = true }); err != nil {
		_ = t.OpenReadOnly()
		t.openErr = fmt.Errorf("open tables: %w", err)
	}
	return t.openErr
}

// GetFailure returns the error that stopped writes, or nil. Reopen clears it.
func (t *Store) GetFailure() error {
	return t.read(func(db *pebbledb.DB) error { return cmp.Or(t.openErr, db.GetFailure()) })
}

// read calls operation, which must not wait for other work, with the open database.
func (t *Store) read(operation func(*pebbledb.DB) error) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.db == nil {
		return t.openErr
	}
	return operation(t.db)
}

// write runs operation if the database is writable. The caller holds mutex.
func (t *Store) write(operation func(context.Context) error) error {
	if t.openErr != nil {
		return t.openErr
	}
	return t.db.Write(operation)
}

// Compact rewrites a partition's tables without their deleted rows.
func (t *Store) Compact(index base.Partition) error {
	return t.read(func(db *pebbledb.DB) error {
		return t.write(func(ctx context.Context) error {
			return db.Compact(ctx, []byte{byte(index)}, []byte{byte(index) + 1}, false)
		})
	})
}

// Measure returns the size of the tables and the number of sublevels in level 0.
func (t *Store) Measure() (diskBytes int64, sublevelCount int, err error) {
	err = t.read(func(db *pebbledb.DB) error {
		metrics := db.Metrics()
		diskBytes, sublevelCount = int64(metrics.DiskSpaceUsage()), int(metrics.Levels[0].Sublevels)
		return nil
	})
	return diskBytes, sublevelCount, err
}

// Close closes the database, if it is open.
func (t *Store) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.closeDatabase()
}

func (t *Store) closeDatabase() error {
	t.closeSnapshots()
	for index := range t.partitions {
		t.partitions[index].closeAll()
	}
	db := t.db
	if t.db, t.openErr = nil, ErrClosed; db == nil {
		return nil
	}
	return db.Close()
}
