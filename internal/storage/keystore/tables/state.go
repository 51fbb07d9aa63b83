package tables

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/pebbletable"
)

// stateBlockBytes is the size from which a block of state entries ends.
const stateBlockBytes = 64 << 10

// ReadState returns the state entries. They can be recomputed, so it returns none if a table of theirs is damaged or unreadable.
func (t *Store) ReadState() (map[string][]byte, error) {
	entries := map[string][]byte{}
	current, err := t.acquireVersion(statePrefix, nil)
	if err != nil {
		return entries, err
	}
	defer current.release()
	for index := 0; index < len(current.tables) && err == nil; index++ {
		err = current.tables[index].applyState(entries)
	}
	if IsDamage(err) || IsUnreadable(err) {
		return map[string][]byte{}, nil
	}
	return entries, err
}

// applyState adds the entries of t. A stateBlock is its entry count, and then the name and the value of each after their lengths.
func (t *table) applyState(entries map[string][]byte) error {
	if t.isPebble {
		return t.readPebble(func(reader *pebbletable.Reader) error { return reader.ApplyState(entries) })
	}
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
			entries[name] = slices.Clone(rest.readBytes())
		}
	}
	return nil
}

// WriteState atomically applies changes, in which a nil value is a deletion. It rewrites all entries, and returns their size.
// Its calls and those of DropState must not overlap.
func (t *Store) WriteState(changes map[string][]byte) (stateBytes int64, err error) {
	entries, err := t.ReadState()
	if err != nil {
		return 0, err
	}
	maps.Copy(entries, changes)
	maps.DeleteFunc(entries, func(_ string, value []byte) bool { return value == nil })
	return t.replaceState(entries)
}

// DropState drops all state entries.
func (t *Store) DropState() error {
	_, err := t.replaceState(nil)
	return err
}

// IsStateDamaged reports whether a read has met a damaged table of state entries.
func (t *Store) IsStateDamaged() bool { return t.damaged[statePrefix].Load() }

func (t *Store) replaceState(entries map[string][]byte) (stateBytes int64, err error) {
	written, err := t.buildTable("state", statePrefix, nil, 0, func(w *Writer) error {
		var pending []byte
		entryCount, pendingCount := 0, 0
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			value := entries[name]
			pending = append(binary.AppendUvarint(pending, uint64(len(name))), name...)
			pending = append(binary.AppendUvarint(pending, uint64(len(value))), value...)
			if entryCount, pendingCount = entryCount+1, pendingCount+1; len(pending) >= stateBlockBytes || entryCount == len(entries) {
				w.addToIndex(0, 0, 0)
				w.writeBlock(stateBlock, func(content []byte) []byte {
					return append(binary.AppendUvarint(content, uint64(pendingCount)), pending...)
				})
				pending, pendingCount = pending[:0], 0
			}
		}
		return nil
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
