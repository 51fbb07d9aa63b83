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
