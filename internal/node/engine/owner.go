package engine

import (
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// BucketOwner is the lease on the bucket from which a node's disk has caught up.
type BucketOwner interface {
	keystore.Replicator
	// Attach is called once, with the store whose Replicator this is.
	Attach(store *keystore.Store)
	// CheckLease fails once another node may have become the owner. It does not block.
	CheckLease() error
	GetLease() ownership.Lease
}
