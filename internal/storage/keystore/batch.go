package keystore

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// Batch is an immutable list of saved keys in keyspace order.
type Batch struct {
	keys memtable.SortedRun
}

// Len returns the number of keys.
func (b Batch) Len() int { return b.keys.Len() }

// Position returns the position of the key at index.
func (b Batch) Position(index int) keyspace.Position { return b.keys.Position(index) }

// Sequence returns the sequence of the key at index.
func (b Batch) Sequence(index int) Sequence { return b.keys.Sequence(index) }

// Key returns the key at index. The caller must not modify it.
func (b Batch) Key(index int) []byte { return b.keys.Key(index) }

// AppendKeys appends to keys those from index on whose position is at most last and whose sequence is above
// after and at most upTo, until keys has reached its capacity. It also returns the index at which it stopped.
func (b Batch) AppendKeys(keys [][]byte, index int, last keyspace.Position, after, upTo Sequence) ([][]byte, int) {
	entries, data := b.keys.Entries, b.keys.Data
	for ; index < len(entries) && entries[index].Position <= last && len(keys) < cap(keys); index++ {
		if sequence := entries[index].Sequence(); after < sequence && sequence <= upTo {
			keys = append(keys, entries[index].GetKey(data))
		}
	}
	return keys, index
}
