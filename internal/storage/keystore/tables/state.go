package tables

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// ReadState returns the state entries. They can be recomputed, so it returns none if a table of theirs is damaged or unreadable.
func (t *Store) ReadState() (map[string][]byte, error) {
	entries := map[string][]byte{}
	err := t.read(func(db *pebbledb.DB) error {
		rows, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{statePrefix}, UpperBound: []byte{statePrefix + 1}})
		if err != nil {
			return err
		}
		for valid := rows.First(); valid; valid = rows.Next() {
			entries[string(rows.Key()[1:])] = append([]byte{}, rows.Value()...)
		}
		return rows.Close()
	})
	if IsDamage(err) || IsUnreadable(err) {
		return map[string][]byte{}, nil
	}
	return entries, err
}

// WriteState atomically applies entries, in which a nil value is a deletion. It returns the size of all state tables.
func (t *Store) WriteState(entries map[string][]byte) (stateBytes uint64, err error) {
	err = t.Ingest(func(writer *Writer) (err error) {
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			if row := append([]byte{statePrefix}, name...); entries[name] == nil {
				err = cmp.Or(err, writer.table.Delete(row))
			} else {
				err = cmp.Or(err, writer.table.Set(row, entries[name]))
			}
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	err = t.read(func(db *pebbledb.DB) (err error) {
		stateBytes, err = db.EstimateDiskUsage([]byte{statePrefix}, []byte{statePrefix + 1})
		return err
	})
	return stateBytes, err
}

// DropDamagedState drops the state entries if a table of theirs is damaged.
func (t *Store) DropDamagedState() error {
	if !t.damaged[statePrefix].Load() {
		return nil
	}
	return t.excisePrefix(statePrefix, func(ctx context.Context, span pebble.KeyRange) error { return t.db.Excise(ctx, span) })
}
