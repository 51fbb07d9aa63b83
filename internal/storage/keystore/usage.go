package keystore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// readFailureWindow is how long Usage shows a failed read.
const readFailureWindow = time.Minute

// Usage is the store's gauges, and its counters since Open.
type Usage struct {
	Keys, Datasets, DeniedKeys int64
	// DiskBytes is the size of the tables, the fingerprints and the log.
	DiskBytes int64
	// FreeBytes is the free space of the file system, or -1 if that is unknown.
	FreeBytes  int64
	DiskErrors uint64
	// Overloaded reports whether the disk is nearly full or refuses writes. It clears by itself.
	Overloaded bool
	// Damaged reports whether ListDamage has entries, or a read has failed within readFailureWindow.
	Damaged bool
}

// health is what the store last saw of its disk.
type health struct {
	tableBytes   atomic.Int64
	freeBytes    atomic.Int64
	diskErrors   atomic.Uint64
	logFailed    atomic.Bool
	isSalvaging  atomic.Bool
	readFailedAt atomic.Pointer[time.Time]
	// flushFailure is the error that keeps the maintainer from flushing, or nil.
	flushFailure atomic.Pointer[error]
}

// Usage returns the current values without blocking.
func (s *Store) Usage() Usage {
	readFailedAt := s.health.readFailedAt.Load()
	return Usage{
		Keys:       s.summaries.keyCount.Load(),
		Datasets:   s.catalog.CountDatasets(),
		DeniedKeys: s.catalog.CountDenials(),
		DiskBytes:  s.health.tableBytes.Load() + s.fingerprints.GetDiskBytes() + s.log.Size(),
		FreeBytes:  s.health.freeBytes.Load(),
		DiskErrors: s.health.diskErrors.Load(),
		Overloaded: s.isSpaceLow() || s.log.IsUsingReservedFile() || s.health.logFailed.Load() || s.health.flushFailure.Load() != nil,
		Damaged:    len(s.ListDamage()) > 0 || readFailedAt != nil && time.Since(*readFailedAt) < readFailureWindow,
	}
}

// CountRemovedKeys returns how many keys were deleted since Open.
func (s *Store) CountRemovedKeys() uint64 { return s.summaries.removedCount.Load() }

// computeReserve returns the free space below which Put is refused, so that deletes and compactions still fit.
func (s *Store) computeReserve() int64 {
	return int64(2*s.limits.bufferBytes) + 2*s.health.tableBytes.Load()/base.PartitionCount
}

// computeRemovalReserve returns the part of the reserve that only removals and the compaction of one partition may use.
func (s *Store) computeRemovalReserve() int64 {
	return int64(s.limits.bufferBytes/8) + s.health.tableBytes.Load()/base.PartitionCount
}

func (s *Store) isSpaceLow() bool { return s.isFreeSpaceBelow(s.computeReserve()) }

func (s *Store) isFreeSpaceBelow(minBytes int64) bool {
	freeBytes := s.health.freeBytes.Load()
	return freeBytes >= 0 && freeBytes < minBytes
}

func (s *Store) measureFreeSpace() {
	freeBytes := int64(-1)
	if usage, err := s.root.FS.GetDiskUsage(s.root.Path); err == nil {
		freeBytes = int64(usage.AvailBytes)
	}
	s.health.freeBytes.Store(freeBytes)
}

// updateGauges measures the tables and the free space, and returns the number of sublevels in Pebble's level 0.
func (s *Store) updateGauges() (sublevelCount int) {
	// Without an open database the last size stands.
	tableBytes, sublevelCount, err := s.tables.Measure()
	if err == nil {
		s.health.tableBytes.Store(tableBytes)
	}
	s.measureFreeSpace()
	return sublevelCount
}

// countDiskError counts err and returns it, or ErrClosed if Close may have caused it.
func (s *Store) countDiskError(err error) error {
	if err == nil {
		return nil
	}
	if err := s.checkOpen(); err != nil {
		return err
	}
	s.health.diskErrors.Add(1)
	return err
}

// checkRead counts and wraps the error of a read from the tables, if there is one.
func (s *Store) checkRead(err error) error {
	if err == nil {
		return nil
	}
	if !tables.IsDamage(err) && !errors.Is(err, tables.ErrSnapshotClosed) {
		s.health.readFailedAt.Store(new(time.Now()))
	}
	if tables.IsUnreadable(err) && s.replicator != nil {
		s.replicator.Abort(fmt.Errorf("%w: %w", ErrBadSector, err))
	}
	return s.countDiskError(fmt.Errorf("read tables: %w", err))
}
