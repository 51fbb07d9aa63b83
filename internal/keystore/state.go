package keystore

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// WriteState atomically and durably writes named values beside the keys. A nil value deletes its entry.
func (s *Store) WriteState(entries map[string][]byte) error {
	if err := s.checkOpen(); err != nil || len(entries) == 0 {
		return err
	}
	err := s.tables.ingest(func(table *sstable.Writer) (err error) {
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			row := append([]byte{statePrefix}, name...)
			if value := entries[name]; value == nil {
				err = table.Delete(row)
			} else {
				err = table.Set(row, value)
			}
			if err != nil {
				break
			}
		}
		return err
	})
	if err != nil {
		return s.countDiskError(fmt.Errorf("write %d state entries: %w", len(entries), err))
	}
	return nil
}

// ReadState calls visit for each entry of WriteState, in name order, until visit
// returns an error. visit may retain value, and must not call the store.
func (s *Store) ReadState(visit func(name string, value []byte) error) error {
	var visitErr error
	err := s.readTables(func(db *pebble.DB) error {
		rows, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{statePrefix}})
		if err != nil {
			return err
		}
		for valid := rows.First(); valid && visitErr == nil; valid = rows.Next() {
			visitErr = visit(string(rows.Key()[1:]), bytes.Clone(rows.Value()))
		}
		return rows.Close()
	})
	return cmp.Or(err, visitErr)
}
