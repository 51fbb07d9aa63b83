package keystore

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Usage is the store's gauges, and its counters since Open.
type Usage struct {
	Keys int64
	// DiskBytes is the size of the tables, the filters and the log.
	DiskBytes int64
	// FreeBytes is the free space of the file system, or -1 if that is unknown.
	FreeBytes  int64
	DiskErrors uint64
	// Overloaded reports whether the disk is nearly full or refuses writes. It clears by itself.
	Overloaded bool
}

// health is what the store last saw of its disk.
type health struct {
	tableBytes atomic.Int64
	freeBytes  atomic.Int64
	diskErrors atomic.Uint64
	logFailed  atomic.Bool
	// flushFailure is the error that keeps the maintainer from flushing, or nil.
	flushFailure atomic.Pointer[error]
}

// Usage returns the current values without blocking.
func (s *Store) Usage() Usage {
	return Usage{
		Keys:       s.summaries.keyCount.Load(),
		DiskBytes:  s.health.tableBytes.Load() + s.filters.size.Load() + s.log.size.Load(),
		FreeBytes:  s.health.freeBytes.Load(),
		DiskErrors: s.health.diskErrors.Load(),
		Overloaded: s.isSpaceLow() || s.health.logFailed.Load() || s.health.flushFailure.Load() != nil,
	}
}

// computeReserve returns the free space below which Put is refused, so that deletes and compactions still fit.
func (s *Store) computeReserve() int64 {
	return int64(2*s.limits.bufferBytes) + 2*s.health.tableBytes.Load()/shardCount
}

func (s *Store) isSpaceLow() bool {
	freeBytes := s.health.freeBytes.Load()
	return freeBytes >= 0 && freeBytes < s.computeReserve()
}

func (s *Store) measureFreeSpace() {
	freeBytes := int64(-1)
	if usage, err := s.root.fs.GetDiskUsage(s.root.path); err == nil {
		freeBytes = int64(usage.AvailBytes)
	}
	s.health.freeBytes.Store(freeBytes)
}

// updateGauges measures the tables and the free space, and returns the number of sublevels in Pebble's level 0.
func (s *Store) updateGauges() (sublevelCount int) {
	// Without an open database the last size stands.
	_ = s.tables.read(func(db *pebble.DB) error {
		metrics := db.Metrics()
		s.health.tableBytes.Store(int64(metrics.DiskSpaceUsage()))
		sublevelCount = int(metrics.Levels[0].Sublevels)
		return nil
	})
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

// readTables is tableStore.read that counts a failure.
func (s *Store) readTables(operation func(*pebble.DB) error) error {
	if err := s.tables.read(operation); err != nil {
		return s.countDiskError(fmt.Errorf("read tables: %w", err))
	}
	return nil
}
