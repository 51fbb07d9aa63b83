package tables

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/pebbletable"
)

// table reads one file. It is safe for concurrent use.
type table struct {
	File
	store *Store
	id    tableID
	path  string
	file  vfs.File
	// isPebble tells that reader applies, and index does not. Both are nil until their first use.
	isPebble bool
	reader   atomic.Pointer[pebbletable.Reader]
	index    atomic.Pointer[blockIndex]

	// referenceCount counts the versions that list the table. An obsolete one is removed when none is left.
	referenceCount atomic.Int32
	isObsolete     atomic.Bool
	// mergeFailedAt is when a merge last met a bad sector in it.
	mergeFailedAt atomic.Pointer[time.Time]
}

func (t *Store) newTable(file File) *table {
	id, isValid := parseName(file.Name)
	return &table{File: file, store: t, id: id, path: t.directory.Join(file.Name), isPebble: !isValid}
}

func (t *table) openFile() (err error) {
	t.file, err = t.store.directory.FS.Open(t.path, vfs.RandomReadsOption)
	return err
}

// openListedTable opens a table of the manifest, and checks its size.
func (t *Store) openListedTable(file File) (*table, error) {
	opened := t.newTable(file)
	if err := opened.openFile(); err != nil {
		return nil, err
	}
	info, err := opened.file.Stat()
	if err == nil && info.Size() != file.size {
		err = fmt.Errorf("%s has %d bytes, expected %d", opened.path, info.Size(), file.size)
	}
	if err != nil {
		return nil, errors.Join(err, opened.file.Close())
	}
	t.diskBytes.Add(file.size)
	return opened, nil
}

func (t *table) release() {
	if t.referenceCount.Add(-1) > 0 {
		return
	}
	if _ = t.file.Close(); t.isObsolete.Load() {
		_ = t.store.directory.RemoveFile(t.Name) // A file that remains is removed after the next Open.
		t.store.diskBytes.Add(-t.size)
		t.store.config.Notify()
	}
}

func (t *table) overlapsRange(keyRange keyspace.Range) bool {
	return t.positions.First <= keyRange.Last && keyRange.First <= t.positions.Last
}

func (t *table) mayHaveDeletions() bool { return t.deletedBytes > 0 || t.isPebble }

// readError is a failed read of a table.
type readError struct {
	table *table
	// positions is those whose scans need the failed read.
	positions keyspace.Range
	cause     error
}

func (e *readError) Error() string { return fmt.Sprintf("read %s: %v", e.table.path, e.cause) }

func (e *readError) Unwrap() error { return e.cause }

// wrapError returns the error of a read that positions need, or nil. It notes damage to a table that is in use.
func (t *table) wrapError(cause error, positions keyspace.Range) error {
	if cause == nil {
		return nil
	}
	s, isInUse := t.store, t.referenceCount.Load() > 0 && !t.isObsolete.Load()
	switch {
	case !isInUse:
	// State entries can be recomputed, so a bad sector among them counts as damage.
	case IsDamage(cause) || IsUnreadable(cause) && t.prefix == statePrefix:
		s.markDamaged(t.File, cause)
	case IsUnreadable(cause) && !s.hasBadSector.Swap(true):
		s.config.Logger.Error(`a table has an unreadable sector; if the error stays, run "keysweep repair"`, "file", t.path, "error", cause)
	}
	bounds := s.config.Layout.GetRange(base.Partition(t.prefix))
	return &readError{t, keyspace.Range{First: max(positions.First, bounds.First), Last: min(positions.Last, bounds.Last)}, cause}
}

func (t *Store) markDamaged(file File, cause error) {
	if !t.damaged[file.prefix].Swap(true) {
		t.config.Logger.Error("table is damaged", "file", t.directory.Join(file.Name), "error", cause)
	}
	t.config.Notify()
}

// IsDamaged reports whether a read has met a damaged table of a partition. Replace clears it.
func (t *Store) IsDamaged(index base.Partition) bool { return t.damaged[index].Load() }

// IsDamage reports whether err is about a table whose content is wrong, which no retry cures.
func IsDamage(err error) bool {
	return (errors.Is(err, errChecksum) || errors.Is(err, io.EOF) || pebbletable.IsDamage(err)) && !IsUnreadable(err)
}

// IsLost reports whether err means that content of a file is wrong or absent.
func IsLost(err error) bool { return IsDamage(err) || errors.Is(err, os.ErrNotExist) }

// IsUnreadable reports whether the failed read err met a bad sector, which a later read may not.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// LocateUnreadable returns the positions of one partition that cannot be scanned for as long as the bad sector of err remains.
func LocateUnreadable(err error) (positions keyspace.Range, isBadSector bool) {
	if failure, isReadError := errors.AsType[*readError](err); isReadError && IsUnreadable(err) {
		return failure.positions, true
	}
	return positions, false
}

// readBlock returns the verified content of a block, which it reads into buffer.
func (t *table) readBlock(offset, size int64, buffer *[]byte) ([]byte, error) {
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	if _, err := t.file.ReadAt(*buffer, offset); err != nil {
		return nil, err
	} else if !t.id.isIntact(*buffer, offset) {
		return nil, fmt.Errorf("block at offset %d: %w", offset, errChecksum)
	}
	return (*buffer)[frameSize:], nil
}

// readFrame is tableID.decodeFrame for the block at offset.
func (t *table) readFrame(offset int64) (kind blockKind, size int64, err error) {
	var frame [frameSize]byte
	if _, err := t.file.ReadAt(frame[:], offset); err != nil {
		return 0, 0, err
	} else if kind, size = t.id.decodeFrame(frame[:], offset); size == 0 {
		return 0, 0, fmt.Errorf("frame at offset %d: %w", offset, errChecksum)
	}
	return kind, size, nil
}

func (t *table) loadIndex() (*blockIndex, error) {
	if loaded := t.index.Load(); loaded != nil {
		return loaded, nil
	}
	content, err := t.readBlock(t.indexOffset, t.size-t.indexOffset, new([]byte))
	if err != nil {
		return nil, t.wrapError(err, t.positions)
	}
	t.index.CompareAndSwap(nil, decodeIndex(content))
	return t.index.Load(), nil
}

// readRowBlock returns the rows of a block of the loaded index. They are in buffer.
func (t *table) readRowBlock(blockNumber int, buffer *[]byte) (blockRows, error) {
	index := t.index.Load()
	offset, size := index.getExtent(blockNumber)
	content, err := t.readBlock(offset, size, buffer)
	if err != nil {
		return blockRows{}, t.wrapError(err, index.getPositions(blockNumber))
	}
	return decodeRows(content), nil
}

// readPebble calls read with the reader of a Pebble table.
func (t *table) readPebble(read func(*pebbletable.Reader) error) error {
	if t.reader.Load() == nil {
		reader, err := pebbletable.NewReader(t.file)
		if err != nil {
			return t.wrapError(err, t.positions)
		}
		t.reader.Store(reader)
	}
	return t.wrapError(read(t.reader.Load()), t.positions)
}
