package engine

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// KeyReader reads the saved keys. keystore.Store implements it, and documents the methods.
type KeyReader interface {
	Get(key []byte) (sequence keystore.Sequence, isSaved bool, err error)
	First(keyRange keyspace.Range, after keystore.Sequence, accept func(keyspace.Position, keystore.Sequence) bool) ([]byte, error)
	ScanUpTo(keyRange keyspace.Range, after, upTo keystore.Sequence, yield func(), visit func(keystore.Batch) bool) error
	FindCachedRange(keyRange keyspace.Range, after, upTo keystore.Sequence) (keyspace.Range, bool)
	Snapshot() (*keystore.Snapshot, error)
	CountRemovedKeys() uint64
}

// ChangeFeed reports the changes of the saved keys to one engine. Its first result covers all keys.
// keystore.Subscription implements it.
type ChangeFeed interface {
	Changed() <-chan struct{}
	TakeChanges() keystore.Changes
	TakeGrossChanges() (keystore.Changes, keystore.GrossChanges)
}

// CheckpointStore holds the named entries of the ledger's checkpoints. keystore.Store implements it.
type CheckpointStore interface {
	WriteState(entries map[string][]byte) error
	ReadState(visit func(name string, value []byte) error) error
}
