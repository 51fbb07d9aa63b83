package tables

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/pebbletable"
)

// stateBlockBytes is the size from which a block of state entries ends.
const stateBlockBytes = 64 << 10

// stateVisitor receives a state entry. value is valid only during the call.
type stateVisitor func(name string, value []byte)

// ReadState returns the state entries. They can be recomputed, so it returns none if a table of theirs is damaged or unreadable.
func (t *Store) ReadState() (map[string][]byte, error) {
	entries := map[string][]byte{}
	err := t.scanState(func(name string, value []byte) { entries[name] = slices.Clone(value) })
	if IsDamage(err) || IsUnreadable(err) {
		return map[string][]byte{}, nil
	}
	return entries, err
}

// scanState calls visit for the state entries in name order. They are in one table, or in any number of Pebble tables.
func (t *Store) scanState(visit stateVisitor) error {
	current, err := t.acquireVersion(statePrefix, nil)
	if err != nil {
		return err
	}
	defer current.release()
	entries := map[string][]byte{}
	for _, next := range current.tables {
		if !next.isPebble {
			return next.scanState(visit)
		} else if err := next.readPebble(func(reader *pebbletable.Reader) error { return reader.ApplyState(entries) }); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		visit(name, entries[name])
	}
	return nil
}

// scanState calls visit for the entries of t. A stateBlock is its entry count, and then the name and the value of each after their lengths.
func (t *table) scanState(visit stateVisitor) error {
	index, err := t.loadIndex()
	if err != nil {
		return err
	}
	var buffer []byte
	for blockNumber := range index.flags {
		offset, size := index.getExtent(blockNumber)
		content, err := t.readBlock(offset, size, &buffer)
		if err != nil {
			return t.wrapError(err, t.positions)
		}
		rest := uvarintReader{content}
		for range rest.read() {
			name := string(rest.readBytes())
			visit(name, rest.readBytes())
		}
	}
	return nil
}

// WriteState atomically applies changes, in which a nil value is a deletion. It rewrites all entries, and returns their size.
// Of the earlier entries it holds one block in memory. Its calls and those of DropState must not overlap.
func (t *Store) WriteState(changes map[string][]byte) (stateBytes int64, err error) {
	var readErr error
	stateBytes, err = t.replaceState(changes, func(visit stateVisitor) error {
		readErr = t.scanState(visit)
		return readErr
	})
	if IsDamage(readErr) || IsUnreadable(readErr) {
		return t.replaceState(changes, scanNoState)
	}
	return stateBytes, err
}

// DropState drops all state entries.
func (t *Store) DropState() error {
	_, err := t.replaceState(nil, scanNoState)
	return err
}

func scanNoState(stateVisitor) error { return nil }

// IsStateDamaged reports whether a read has met a damaged table of state entries.
func (t *Store) IsStateDamaged() bool { return t.damaged[statePrefix].Load() }

// replaceState replaces all state entries by the result of applying changes to those that scanEarlier visits in name order.
func (t *Store) replaceState(changes map[string][]byte, scanEarlier func(stateVisitor) error) (stateBytes int64, err error) {
	written, err := t.buildTable("state", statePrefix, nil, 0, func(w *Writer) error {
		output, changedNames := stateWriter{writer: w}, slices.Sorted(maps.Keys(changes))
		err := scanEarlier(func(name string, value []byte) {
			for ; len(changedNames) > 0 && changedNames[0] <= name; changedNames = changedNames[1:] {
				output.addEntry(changedNames[0], changes[changedNames[0]])
			}
			if _, isChanged := changes[name]; !isChanged {
				output.addEntry(name, value)
			}
		})
		for _, name := range changedNames {
			output.addEntry(name, changes[name])
		}
		output.finishBlock()
		return err
	})
	if err == nil {
		err = t.installTable(written, func([]*table) []*table { return []*table{written} })
	}
	if err != nil {
		return 0, err
	}
	t.damaged[statePrefix].Store(false)
	return written.size, nil
}

// stateWriter collects state entries into blocks.
type stateWriter struct {
	writer       *Writer
	pending      []byte
	pendingCount int
}

// addEntry ignores a nil value.
func (s *stateWriter) addEntry(name string, value []byte) {
	if value == nil {
		return
	}
	s.pending = append(binary.AppendUvarint(s.pending, uint64(len(name))), name...)
	s.pending = append(binary.AppendUvarint(s.pending, uint64(len(value))), value...)
	if s.pendingCount++; len(s.pending) >= stateBlockBytes {
		s.finishBlock()
	}
}

func (s *stateWriter) finishBlock() {
	if s.pendingCount == 0 {
		return
	}
	s.writer.addToIndex(0, 0, 0)
	s.writer.writeBlock(stateBlock, func(content []byte) []byte {
		return append(binary.AppendUvarint(content, uint64(s.pendingCount)), s.pending...)
	})
	s.pending, s.pendingCount = s.pending[:0], 0
}
