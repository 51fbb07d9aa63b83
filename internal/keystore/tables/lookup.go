package tables

import (
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/keystore/base"
	"github.com/keysweep/keysweep/internal/pebbledb"
)

// lastLevel is the level of Pebble that holds most rows.
const lastLevel = 6

// lastLevelTable describes a table of lastLevel.
type lastLevelTable struct {
	last        keyspace.Position
	maxSequence base.Sequence
}

// LookUp sets the Sequence of each of keys, which are sorted and in one shard, to that of its row, or 0.
//
// A seek reads a block in every level. So LookUp first searches only the sequences of the last level, for which
// Pebble skips the other levels' tables, except for blocks that delete such rows. Any split gives the same result.
func (t *Store) LookUp(keys []base.Row) error {
	return t.read(func(db *pebbledb.DB) error {
		for index := range keys {
			keys[index].Sequence = 0
		}
		for _, table := range t.describeLastLevel(db, base.LocateShard(keys[0].Position)) {
			count := sort.Search(len(keys), func(index int) bool { return keys[index].Position > table.last })
			for _, sequences := range []sequenceRange{{0, table.maxSequence}, {table.maxSequence, maxSequence}} {
				if err := seekMissingKeys(db, keys[:count], sequences); err != nil {
					return err
				}
			}
			keys = keys[count:]
		}
		return seekMissingKeys(db, keys, sequenceRange{0, maxSequence})
	})
}

// seekMissingKeys sets the Sequence of those of keys that have none yet, and have a row in sequences.
func seekMissingKeys(db *pebbledb.DB, keys []base.Row, sequences sequenceRange) (err error) {
	var rows *pebble.Iterator
	for index := 0; index < len(keys) && err == nil; index++ {
		if keys[index].Sequence > 0 {
			continue
		}
		if rows == nil {
			if rows, err = openKeyRows(db, keyspace.Range{First: keys[index].Position, Last: keys[len(keys)-1].Position}, sequences); err != nil {
				return err
			}
			defer rows.Close()
		}
		keys[index].Sequence, err = seekSequence(rows, keys[index], sequences)
	}
	return err
}

// seekSequence returns the sequence of the row of key that is in sequences, or 0.
func seekSequence(rows *pebble.Iterator, key base.Row, sequences sequenceRange) (base.Sequence, error) {
	// A reversed uvarint starts below 0x80. Without the limit a seek would step over every deleted row that follows.
	limit := append(append(appendRowPrefix(make([]byte, 0, keyPrefixSize+len(key.Key)+1), key.Position), key.Key...), 0x80)
	for state := rows.SeekGEWithLimit(limit[:len(limit)-1], limit); state == pebble.IterValid; state = rows.NextWithLimit(limit) {
		if found := decodeKeyRow(rows.Key()); string(found.Key) != string(key.Key) {
			break
		} else if sequences.after < found.Sequence && found.Sequence <= sequences.upTo {
			return found.Sequence, nil
		}
	}
	return 0, rows.Error()
}

// noteTable outdates the description of the last level if table has joined it.
func (t *Store) noteTable(level int, table pebble.TableInfo) {
	if prefix := table.Smallest.UserKey[0]; level == lastLevel && prefix < base.ShardCount {
		t.lastLevels[prefix].Store(nil)
	}
}

// describeLastLevel returns the tables of a shard's last level, in order. The result may be outdated or incomplete.
func (t *Store) describeLastLevel(db *pebbledb.DB, index base.Shard) (tables []lastLevelTable) {
	if cached := t.lastLevels[index].Load(); cached != nil {
		return *cached
	}
	// After an error the lookup itself meets the damaged table.
	if levels, err := db.SSTables(pebble.WithKeyRangeFilter([]byte{byte(index)}, []byte{byte(index) + 1}), pebble.WithProperties()); err == nil {
		for _, table := range levels[lastLevel] {
			// The property is a collector's ID, the least sequence, and the number of sequences from it on.
			if property := []byte(table.Properties.UserProperties[sequenceProperty]); len(property) > 2 && isKeyRow(table.Largest.UserKey) {
				least, size := binary.Uvarint(property[1:])
				count, _ := binary.Uvarint(property[1+max(size, 0):])
				tables = append(tables, lastLevelTable{decodeKeyRow(table.Largest.UserKey).Position, base.Sequence(least + count - 1)})
			}
		}
	}
	t.lastLevels[index].Store(&tables)
	return tables
}
