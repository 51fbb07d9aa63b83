package batchserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// reopenDelay separates the attempts to recover from a failing or full disk.
const reopenDelay = 5 * time.Second

// salvageRetryDelay separates a failed salvage, during which writes were refused, from the next.
const salvageRetryDelay = time.Hour

var (
	errReadOnly     = errors.New("record store is read-only until it has recovered from a disk fault")
	errDamagedTable = errors.New("damaged table")
)

// newPebbleOptions configures Pebble for incompressible keys and few compactions:
// journal/design/batch-record-store.md has the gain of each setting.
func newPebbleOptions(isReadOnly bool) *pebble.Options {
	options := &pebble.Options{
		ReadOnly:              isReadOnly,
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		CacheSize:             128 << 20,
		MemTableSize:          32 << 20,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 24,
		LBaseMaxBytes:         512 << 20,
	}
	options.Levels[0].BlockSize = 16 << 10
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// openDatabase sets s.database, which is nil after an error. The caller excludes its other users.
func (s *Store) openDatabase(isReadOnly bool) (err error) {
	s.database, s.isReadOnly = nil, isReadOnly
	if err := installSalvagedCopy(s.directory); err != nil {
		return err
	}
	options := newPebbleOptions(isReadOnly)
	options.EventListener = &pebble.EventListener{DataCorruption: s.reportDamage}
	directory := durable.Directory{FS: pebbledb.SectorErrorFS{FS: s.directory.FS}, Path: s.directory.Path}
	s.database, err = pebbledb.Open(directory, options, s.config.Logger, s.reportWriteFailure)
	return err
}

func (s *Store) reportWriteFailure() {
	select {
	case s.writeFailed <- struct{}{}:
	default:
	}
}

// commitBatch applies writes. After a disk error it fails until runRecovery has reopened the database.
func (s *Store) commitBatch(writes *pebble.Batch, options *pebble.WriteOptions) error {
	if err := s.getWriteFailure(); err != nil {
		return err
	}
	return s.database.Write(func(context.Context) error { return writes.Commit(options) })
}

// getWriteFailure returns the reason why the database refuses writes, or nil.
func (s *Store) getWriteFailure() error {
	if s.isReadOnly {
		return errReadOnly
	}
	return s.database.GetFailure()
}

// runRecovery reopens the database after each write error, and replaces a damaged one.
func (s *Store) runRecovery() {
	var nextSalvage time.Time
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.writeFailed:
		case <-s.damageFound:
			if time.Now().After(nextSalvage) && !s.replaceDamagedDatabase() {
				nextSalvage = time.Now().Add(salvageRetryDelay)
			}
		}
		err := s.runOperation(s.getWriteFailure)
		if err == nil || errors.Is(err, ErrClosed) {
			continue
		}
		s.config.Logger.Error("record store cannot write to its disk and will retry", "directory", s.directory.Path, "error", err)
		for ; err != nil; err = s.reopenDatabase() {
			select {
			case <-s.ctx.Done():
				return
			case <-time.After(reopenDelay):
			}
		}
		s.config.Logger.Info("record store writes to its disk again", "directory", s.directory.Path)
	}
}

// reopenDatabase drops the writes that did not reach the disk. If the disk still refuses writes, the store serves reads.
func (s *Store) reopenDatabase() error {
	// Reopening interrupts reads, so it is tried only if a small write succeeds.
	const probeFile = "write-probe"
	if err := errors.Join(s.directory.WriteFile(probeFile, make([]byte, 1<<20)), s.directory.RemoveFile(probeFile)); err != nil {
		return err
	}
	s.closeLock.Lock()
	defer s.closeLock.Unlock()
	if s.database != nil {
		_ = s.database.Close() // It can only repeat the write error.
	}
	err := s.openDatabase(false)
	if err != nil && s.openDatabase(true) != nil {
		return fmt.Errorf("reopen record store: %w", err)
	}
	return errors.Join(err, s.loadUsage())
}
