// Package keystore owns the saved keys: a durable set in keyspace order on
// Pebble, with a sequence number for each key.
package keystore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// ErrClosed is returned after Close.
var ErrClosed = errors.New("keystore is closed")

// ErrOverloaded is returned by Put when the disk cannot take more keys now. No key of the call was saved.
var ErrOverloaded = errors.New("keystore is overloaded")

// Sequence numbers a commit. It starts at 1 and is never reused.
type Sequence uint64

// Options configures Open.
type Options struct {
	// FS is the file system. nil is the disk.
	FS vfs.FS
	// Logger receives structured logs. nil discards them.
	Logger *slog.Logger
}

// BucketSummary describes the saved keys of one bucket.
type BucketSummary struct {
	Bucket keyspace.Bucket
	Count  int64
	// Latest is at least the highest sequence of the bucket's keys.
	Latest Sequence
}

// Changes is the result of TakeChanges.
type Changes struct {
	// Sequence is a commit up to which every commit is synced, visible to Scan and reported.
	Sequence Sequence
	Buckets  []BucketSummary
	// Removed reports whether a saved key was deleted.
	Removed bool
}

// SyncResult counts what Sync changed.
type SyncResult struct{ Added, Removed, Unchanged int64 }

// Usage is the store's gauges and counters.
type Usage struct {
	Keys, DiskBytes, FreeBytes int64
	DiskErrors                 uint64
	Overloaded                 bool
}

// Store is a durable set of keys. It is safe for concurrent use.
type Store struct {
	db       *pebble.DB
	changed  chan struct{}
	keyCount atomic.Int64

	mutex    sync.Mutex
	sequence Sequence
	buckets  map[keyspace.Bucket]BucketSummary
	dirty    map[keyspace.Bucket]struct{}
	removed  bool
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

var sequenceRow = []byte("q")

// Open opens the store in directory, and creates it if needed.
func Open(directory string, options Options) (*Store, error) {
	fs := options.FS
	if fs == nil {
		fs = vfs.Default
	}
	db, err := pebble.Open(directory, &pebble.Options{FS: fs, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, fmt.Errorf("open keystore %s: %w", directory, err)
	}
	s := &Store{db: db, changed: make(chan struct{}, 1), buckets: map[keyspace.Bucket]BucketSummary{}, dirty: map[keyspace.Bucket]struct{}{}}
	if s.sequence, _, err = s.readSequence(sequenceRow); err == nil {
		err = scanRows(db, keyspace.FullRange(), func(position keyspace.Position, _ []byte, sequence Sequence) bool {
			s.recordChange(position.Bucket(), 1, sequence)
			return true
		})
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

func (s *Store) recordChange(bucket keyspace.Bucket, delta int64, sequence Sequence) {
	summary := s.buckets[bucket]
	s.buckets[bucket] = BucketSummary{bucket, summary.Count + delta, max(summary.Latest, sequence)}
	s.dirty[bucket] = struct{}{}
	s.removed = s.removed || delta < 0
	s.keyCount.Add(delta)
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func encodeRow(position keyspace.Position, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{'k'}, uint32(position)), key...)
}

func (s *Store) readSequence(row []byte) (Sequence, bool, error) {
	value, closer, err := s.db.Get(row)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	sequence, _ := binary.Uvarint(value)
	return Sequence(sequence), true, closer.Close()
}

func scanRows(reader pebble.Reader, keyRange keyspace.Range, visit func(keyspace.Position, []byte, Sequence) bool) error {
	rows, err := reader.NewIter(&pebble.IterOptions{LowerBound: encodeRow(keyRange.First, nil), UpperBound: encodeRow(keyRange.Last, bytes.Repeat([]byte{0xff}, 81))})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid(); rows.Next() {
		sequence, _ := binary.Uvarint(rows.Value())
		if !visit(keyspace.Position(binary.BigEndian.Uint32(rows.Key()[1:])), rows.Key()[5:], Sequence(sequence)) {
			break
		}
	}
	return rows.Close()
}

// Put saves keys atomically. It returns nil only after a synced write.
func (s *Store) Put(_ context.Context, keys [][]byte) error {
	_, err := s.write(keys, true)
	return err
}

// Delete removes keys atomically. It returns nil only after a synced write.
func (s *Store) Delete(_ context.Context, keys [][]byte) error {
	_, err := s.write(keys, false)
	return err
}

func (s *Store) write(keys [][]byte, save bool) (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value := binary.AppendUvarint(nil, uint64(s.sequence+1))
	batch := s.db.NewBatch()
	defer batch.Close()
	changed := map[string]keyspace.Bucket{}
	for _, key := range keys {
		position := keyspace.Locate(key)
		row := encodeRow(position, key)
		_, saved, err := s.readSequence(row)
		if err != nil {
			return 0, err
		}
		if saved == save {
			continue
		}
		changed[string(key)] = position.Bucket()
		if save {
			_ = batch.Set(row, value, nil)
		} else {
			_ = batch.Delete(row, nil)
		}
	}
	if len(changed) == 0 {
		return 0, nil
	}
	_ = batch.Set(sequenceRow, value, nil)
	if err := batch.Commit(pebble.Sync); err != nil {
		return 0, err
	}
	s.sequence++
	for _, bucket := range changed {
		if save {
			s.recordChange(bucket, 1, s.sequence)
		} else {
			s.recordChange(bucket, -1, 0)
		}
	}
	return int64(len(changed)), nil
}

// Get returns the sequence of key, and whether it is saved.
func (s *Store) Get(key []byte) (Sequence, bool, error) {
	return s.readSequence(encodeRow(keyspace.Locate(key), key))
}

// Scan visits, in keyspace order, the saved keys of keyRange whose sequence exceeds after.
func (s *Store) Scan(keyRange keyspace.Range, after Sequence, visit func(Page) bool) error {
	var page Page
	err := scanRows(s.db, keyRange, func(position keyspace.Position, key []byte, sequence Sequence) bool {
		if sequence > after {
			page.appendKey(position, key, sequence)
		}
		if page.Len() < 256 {
			return true
		}
		full := page
		page = Page{}
		return visit(full)
	})
	if err == nil && page.Len() > 0 {
		visit(page)
	}
	return err
}

// First returns the first key that Scan would visit and accept accepts, or nil.
func (s *Store) First(keyRange keyspace.Range, after Sequence, accept func(keyspace.Position, Sequence) bool) (first []byte, err error) {
	err = scanRows(s.db, keyRange, func(position keyspace.Position, key []byte, sequence Sequence) bool {
		if sequence > after && accept(position, sequence) {
			first = bytes.Clone(key)
		}
		return first == nil
	})
	return first, err
}

// Snapshot is the saved keys at one instant.
type Snapshot struct{ view *pebble.Snapshot }

// Snapshot returns a fixed view of the saved keys, which the caller closes.
func (s *Store) Snapshot() (*Snapshot, error) { return &Snapshot{s.db.NewSnapshot()}, nil }

// ScanKeys calls visit for each key in keyRange until visit returns false.
func (s *Snapshot) ScanKeys(keyRange keyspace.Range, visit func(keyspace.Position, []byte) bool) error {
	return scanRows(s.view, keyRange, func(position keyspace.Position, key []byte, _ Sequence) bool { return visit(position, key) })
}

// Close releases the snapshot.
func (s *Snapshot) Close() error { return s.view.Close() }

// Changed is signalled when TakeChanges has something to return.
func (s *Store) Changed() <-chan struct{} { return s.changed }

// TakeChanges returns the buckets that changed since the last call.
func (s *Store) TakeChanges() Changes {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changes := Changes{Sequence: s.sequence, Removed: s.removed}
	for bucket := range s.dirty {
		changes.Buckets = append(changes.Buckets, s.buckets[bucket])
	}
	clear(s.dirty)
	s.removed = false
	return changes
}

// WriteState writes entries atomically. A nil value deletes its entry.
func (s *Store) WriteState(entries map[string][]byte) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	for name, value := range entries {
		if value == nil {
			_ = batch.Delete([]byte("s"+name), nil)
		} else {
			_ = batch.Set([]byte("s"+name), value, nil)
		}
	}
	return batch.Commit(pebble.Sync)
}

// ReadState visits the entries of WriteState in name order.
func (s *Store) ReadState(visit func(name string, value []byte) error) error {
	rows, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte("s"), UpperBound: []byte("t")})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		err = visit(string(rows.Key()[1:]), bytes.Clone(rows.Value()))
	}
	return errors.Join(err, rows.Close())
}

// Sync replaces the saved set with keys.
func (s *Store) Sync(ctx context.Context, keys iter.Seq2[[]byte, error], admit func(ctx context.Context, newKeyCount int) error) (result SyncResult, err error) {
	listed := map[string]struct{}{}
	for key, err := range keys {
		if err != nil {
			return result, err
		}
		listed[string(key)] = struct{}{}
	}
	var added, removed [][]byte
	err = scanRows(s.db, keyspace.FullRange(), func(_ keyspace.Position, key []byte, _ Sequence) bool {
		if _, found := listed[string(key)]; found {
			result.Unchanged++
			delete(listed, string(key))
		} else {
			removed = append(removed, bytes.Clone(key))
		}
		return true
	})
	for key := range listed {
		added = append(added, []byte(key))
	}
	if err == nil && len(added) > 0 {
		err = admit(ctx, len(added))
	}
	if err == nil {
		result.Added, err = s.write(added, true)
	}
	if err == nil {
		result.Removed, err = s.write(removed, false)
	}
	return result, err
}

// Backup writes a copy of the store to directory, which must not exist.
func (s *Store) Backup(directory string) error {
	return s.db.Checkpoint(directory, pebble.WithFlushedWAL())
}

// Usage returns the current gauges without blocking.
func (s *Store) Usage() Usage { return Usage{Keys: s.keyCount.Load()} }

// Close releases the store.
func (s *Store) Close() error { return s.db.Close() }
