package keystore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/storage/durable"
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
	store        *Store
	freeBytes    atomic.Int64
	diskErrors   atomic.Uint64
	logFailed    atomic.Bool
	isSalvaging  atomic.Bool
	readFailedAt atomic.Pointer[time.Time]
	// flushFailure is the error that keeps the maintainer from flushing, or nil.
	flushFailure atomic.Pointer[error]
	// measurementMutex keeps an earlier measurement from overwriting freeBytes after a later one.
	measurementMutex sync.Mutex
}

// Usage returns the current values without blocking.
func (s *Store) Usage() Usage {
	readFailedAt := s.health.readFailedAt.Load()
	return Usage{
		Keys:       s.summaries.keyCount.Load(),
		Datasets:   s.catalog.CountDatasets(),
		DeniedKeys: s.catalog.CountDenials(),
		DiskBytes:  s.tables.GetDiskBytes() + s.fingerprints.GetDiskBytes() + s.log.Size(),
		FreeBytes:  s.health.freeBytes.Load(),
		DiskErrors: s.health.diskErrors.Load(),
		Overloaded: s.health.isSpaceLow() || s.log.IsUsingReservedFile() || s.health.logFailed.Load() || s.health.flushFailure.Load() != nil,
		Damaged:    len(s.ListDamage()) > 0 || readFailedAt != nil && time.Since(*readFailedAt) < readFailureWindow,
	}
}

// CountRemovedKeys returns how many keys were deleted since Open.
func (s *Store) CountRemovedKeys() uint64 { return s.summaries.removedCount.Load() }

// computeReserve returns the free space below which Put is refused, so that deletes and compactions still fit.
func (h *health) computeReserve() int64 {
	return int64(2*h.store.limits.bufferBytes) + 2*h.store.tables.GetDiskBytes()/base.PartitionCount
}

// computeRemovalReserve returns the part of the reserve that only removals and the compaction of one partition may use.
func (h *health) computeRemovalReserve() int64 {
	return int64(h.store.limits.bufferBytes/8) + h.store.tables.GetDiskBytes()/base.PartitionCount
}

func (h *health) isSpaceLow() bool { return h.isFreeSpaceBelow(h.computeReserve()) }

func (h *health) isFreeSpaceBelow(minBytes int64) bool {
	freeBytes := h.freeBytes.Load()
	return freeBytes >= 0 && freeBytes < minBytes
}

func (h *health) measureFreeSpace() {
	h.measurementMutex.Lock()
	defer h.measurementMutex.Unlock()
	freeBytes := int64(-1)
	if usage, err := h.store.root.FS.GetDiskUsage(h.store.root.Path); err == nil {
		freeBytes = int64(usage.AvailBytes)
	}
	h.freeBytes.Store(freeBytes)
}

// countDiskError counts err and returns it, or ErrClosed if Close may have caused it.
func (h *health) countDiskError(err error) error {
	if err == nil {
		return nil
	}
	if err := h.store.checkOpen(); err != nil {
		return err
	}
	h.diskErrors.Add(1)
	return explainFileLimit(err)
}

// explainFileLimit adds the remedy to an error about the limit on open files.
func explainFileLimit(err error) error {
	if !durable.IsOutOfDescriptors(err) {
		return err
	}
	return fmt.Errorf(`%w; raise the hard limit ("ulimit -Hn", or LimitNOFILE of a service) to 65536`, err)
}

// checkRead counts and wraps the error of a read from the tables, if there is one.
func (h *health) checkRead(err error) error {
	if err == nil {
		return nil
	}
	if !tables.IsDamage(err) && !errors.Is(err, tables.ErrSnapshotClosed) {
		h.readFailedAt.Store(new(time.Now()))
	}
	if tables.IsUnreadable(err) && h.store.replicator != nil {
		h.store.replicator.Abort(fmt.Errorf("%w: %w", ErrBadSector, err))
	}
	return h.countDiskError(fmt.Errorf("read tables: %w", err))
}
