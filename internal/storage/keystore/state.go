package keystore

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// stateLog holds the calls of WriteState that are not in the tables yet. A table
// for each call would rewrite the whole state each time.
type stateLog struct {
	store *Store
	lock  lock
	// pending is the entries of the file. A nil value is a deletion.
	pending map[string][]byte
	// replicatedOnly is the entries that the Replicator has, and the file lacks after a failed write.
	replicatedOnly map[string][]byte
	// file is nil before the first write and after a failed one.
	file        vfs.File
	recordCount Sequence
	// remainingBytes is how much the file may grow before pending moves to the tables.
	remainingBytes int
}

// WriteState atomically and durably writes named values beside the keys. A nil value deletes its entry.
func (s *Store) WriteState(entries map[string][]byte) error {
	s.state.lock.acquire()
	defer s.state.lock.release()
	err := s.checkOpen()
	if err == nil {
		entries, err = s.state.replicateState(entries)
	}
	if err != nil {
		return err
	}
	// The entries may refer to any commit so far.
	err = s.saveLogEnd()
	if err == nil && (s.state.file == nil || s.state.remainingBytes <= 0) {
		err = s.state.restartStateLog()
	}
	if err == nil {
		err = s.state.appendEntries(entries)
	}
	if err != nil {
		s.state.closeFile()
		return s.health.countDiskError(fmt.Errorf("write %d state entries: %w", len(entries), err))
	}
	s.state.replicatedOnly = nil
	return nil
}

// dropDamagedEntries drops the entries in the tables if a read has met damage among them.
func (l *stateLog) dropDamagedEntries() error {
	if !l.store.tables.IsStateDamaged() {
		return nil
	}
	l.lock.acquire()
	defer l.lock.release()
	// WriteState may have replaced the table meanwhile.
	if !l.store.tables.IsStateDamaged() {
		return nil
	}
	return l.store.tables.DropState()
}

// ReadState calls visit for each entry of WriteState, in name order, until visit returns an error.
func (s *Store) ReadState(visit func(name string, value []byte) error) error {
	entries, err := s.state.collectState()
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if value := entries[name]; value != nil {
			if err := visit(name, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *stateLog) collectState() (map[string][]byte, error) {
	l.lock.acquire()
	defer l.lock.release()
	entries, err := l.store.tables.ReadState()
	for name, value := range l.pending {
		entries[name] = bytes.Clone(value)
	}
	return entries, l.store.health.checkRead(err)
}

// restartStateLog moves the pending entries to the tables and starts an empty file.
func (l *stateLog) restartStateLog() error {
	s := l.store
	l.closeFile()
	l.remainingBytes = s.limits.bufferBytes / 64
	if len(l.pending) > 0 {
		stateBytes, err := s.tables.WriteState(l.pending)
		if err != nil {
			return err
		}
		l.remainingBytes += int(stateBytes / 4)
		clear(l.pending)
	}
	var err error
	l.recordCount = 0
	l.file, err = s.root.CreateLogFile(stateFile)
	return err
}

// encodeEntries returns the payload of a record: a Pebble batch.
func encodeEntries(entries map[string][]byte) []byte {
	// Set and Delete cannot fail on a batch without an index.
	var batch pebble.Batch
	for name, value := range entries {
		if value == nil {
			_ = batch.Delete([]byte(name), nil)
		} else {
			_ = batch.Set([]byte(name), value, nil)
		}
	}
	return batch.Repr()
}

// appendEntries writes and syncs one record.
func (l *stateLog) appendEntries(entries map[string][]byte) error {
	l.recordCount++
	payload := encodeEntries(entries)
	record := base.EncodeRecord(payload, l.recordCount)
	l.remainingBytes -= len(record)
	if err := durable.AppendAndSync(l.file, record); err != nil {
		return err
	}
	return l.applyPayload(payload)
}

func (l *stateLog) applyPayload(payload []byte) error {
	for reader := batchrepr.Read(payload); ; {
		kind, name, value, found, err := reader.Next()
		if !found {
			return err
		}
		if l.pending[string(name)] = nil; kind == pebble.InternalKeyKindSet {
			l.pending[string(name)] = append([]byte{}, value...)
		}
	}
}

// replay reads the file up to its first torn, damaged or unreadable record. The state can be
// recomputed, so an older one is no reason to refuse the store.
func (l *stateLog) replay(root durable.Directory) error {
	content, err := root.ReadFile(stateFile)
	if err != nil && durable.IsDataLoss(err) {
		err = nil
	}
	for sequence := Sequence(1); err == nil; sequence++ {
		payload, rest, intact := base.CutRecord(content, sequence)
		if !intact {
			break
		}
		content, err = rest, l.applyPayload(payload)
	}
	return err
}

func (l *stateLog) closeFile() {
	if l.file != nil {
		_ = l.file.Close()
		l.file = nil
	}
}
