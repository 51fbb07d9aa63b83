package batchserver

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// A damaged database is replaced by a copy of its readable records. The copy is
// a subdirectory whose name is the step at which openDatabase resumes after a crash.
const (
	salvagePartial    = "salvage-partial"
	salvageComplete   = "salvage-complete"
	salvageInstalling = "salvage-installing"
)

// minDamageStep is the resolution of the search for the end of a damaged block, each read of which is slow.
// It is half the positions that a block spans at 10 million records per provider.
const minDamageStep = 1 << 16

var pebbleFilePattern = regexp.MustCompile(`^(\d+\.(sst|log)|(MANIFEST|OPTIONS)-\d+|marker\..+)$`)

func (s *Store) reportDamage(pebble.DataCorruptionInfo) {
	select {
	case s.damageFound <- struct{}{}:
	default:
	}
}

// replaceDamagedDatabase reports whether the salvaged copy is in use. Otherwise the store may still be read-only.
func (s *Store) replaceDamagedDatabase() bool {
	logger := s.config.Logger.With("directory", s.directory.Path)
	logger.Error("record store is damaged, and refuses records while it copies the readable ones")
	err := s.salvageRecords()
	if errors.Is(err, ErrClosed) {
		return false
	}
	if err := errors.Join(err, s.reopenDatabase()); err != nil {
		logger.Error("cannot replace the damaged record store", "error", err, "retry_delay", salvageRetryDelay)
		return false
	}
	select {
	case <-s.damageFound: // The copying has read the damaged blocks again.
	default:
	}
	logger.Info("record store was replaced by its readable records; providers resend the others at their next renewal")
	return true
}

// salvageRecords makes the store read-only and prepares the copy. The caller then reopens the database, also after an error.
func (s *Store) salvageRecords() error {
	s.closeLock.Lock()
	s.isReadOnly = true
	s.closeLock.Unlock()
	partial := s.directory.Child(salvagePartial)
	if err := partial.Create(); err != nil {
		return err
	}
	target, err := pebbledb.Open(partial, newPebbleOptions(false), s.config.Logger, func() {})
	if err == nil {
		err = errors.Join(s.runOperation(func() error { return s.copyReadableRecords(target) }), target.Close())
	}
	if err != nil {
		return errors.Join(err, partial.FS.RemoveAll(partial.Path))
	}
	return durable.Rename(partial.FS, partial.Path, s.directory.Join(salvageComplete))
}

// copyReadableRecords derives the index and the counts from the records, so that a renewal confirms only what is served.
func (s *Store) copyReadableRecords(target *pebbledb.DB) error {
	writes := target.NewBatch()
	defer writes.Close()
	commitWrites := func(options *pebble.WriteOptions) error {
		defer writes.Reset()
		return target.Write(func(context.Context) error { return writes.Commit(options) })
	}
	writeEntry := func(databaseKey, value []byte) error {
		if err := writes.Set(databaseKey, value, nil); err != nil || writes.Len() < maxWriteBatchSize {
			return err
		}
		return commitWrites(pebble.NoSync)
	}
	copyProvider := func(providerKey, value []byte) error {
		var state providerState
		if err := state.decodeFrom(value); err != nil {
			return err
		}
		owner, _ := splitOwner(providerKey)
		state.RecordCount = 0
		err := s.scanReadableEntries(owner.appendPrefix(nil, tagRecord), func(recordKey, value []byte) error {
			state.RecordCount++
			_, suffix := splitOwner(recordKey)
			return errors.Join(writeEntry(recordKey, value), writeEntry(owner.appendIndexKey(nil, suffix[keyspace.PositionBits/8:]), nil))
		})
		if err != nil || state.RecordCount == 0 {
			return err
		}
		if value, err = state.encodeValue(); err != nil {
			return err
		}
		return writeEntry(providerKey, value)
	}
	for key := range s.partitionUsage.Range {
		partition := key.(partitionID)
		if err := s.scanReadableEntries(append([]byte{tagProvider}, partition[:]...), copyProvider); err != nil {
			return err
		}
	}
	return errors.Join(writeEntry([]byte{tagVersion}, []byte(formatVersion)), commitWrites(pebble.Sync))
}

// scanReadableEntries calls visit for each entry with prefix outside the key ranges of damaged blocks.
// An entry's offset is the 4 bytes after prefix.
func (s *Store) scanReadableEntries(prefix []byte, visit func(databaseKey, value []byte) error) error {
	scanFrom := func(offset uint64, visit func(databaseKey, value []byte) (bool, error)) error {
		if offset > math.MaxUint32 {
			return nil
		}
		return s.scanEntries(binary.BigEndian.AppendUint32(slices.Clip(prefix), uint32(offset)), getPrefixEnd(prefix), visit)
	}
	isDamagedAt := func(offset uint64) bool {
		return errors.Is(scanFrom(offset, func(_, _ []byte) (bool, error) { return false, nil }), errDamagedTable)
	}
	for offset := uint64(0); ; offset = findIntactOffset(offset, isDamagedAt) {
		err := scanFrom(offset, func(databaseKey, value []byte) (bool, error) {
			offset = uint64(binary.BigEndian.Uint32(databaseKey[len(prefix):]))
			return true, visit(databaseKey, value)
		})
		if !errors.Is(err, errDamagedTable) {
			return err
		}
	}
}

// findIntactOffset returns the end of the damage that follows low, by exponential search.
func findIntactOffset(low uint64, isDamagedAt func(offset uint64) bool) uint64 {
	step := uint64(minDamageStep)
	for ; isDamagedAt(low + step); step *= 8 {
		low += step
	}
	for step /= 2; step >= minDamageStep; step /= 2 {
		if isDamagedAt(low + step) {
			low += step
		}
	}
	return low + minDamageStep
}

// installSalvagedCopy replaces the closed database in root with a complete copy, and removes a partial one.
func installSalvagedCopy(root durable.Directory) error {
	names, err := root.FS.List(root.Path)
	installing := root.Child(salvageInstalling)
	switch {
	case err != nil:
		return err
	case slices.Contains(names, salvagePartial):
		return root.FS.RemoveAll(root.Join(salvagePartial))
	case slices.Contains(names, salvageComplete):
		for _, name := range names {
			if pebbleFilePattern.MatchString(name) {
				err = errors.Join(err, root.RemoveFile(name))
			}
		}
		if err := errors.Join(err, root.Sync()); err != nil {
			return err
		}
		if err := durable.Rename(root.FS, root.Join(salvageComplete), installing.Path); err != nil {
			return err
		}
	case !slices.Contains(names, salvageInstalling):
		return nil
	}
	names, err = root.FS.List(installing.Path)
	for _, name := range names {
		err = errors.Join(err, root.FS.Rename(installing.Join(name), root.Join(name)))
	}
	if err := errors.Join(err, root.Sync()); err != nil {
		return err
	}
	return errors.Join(root.FS.RemoveAll(installing.Path), root.Sync())
}
