package transport

import (
	"context"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// Pruner is a Session that can delete records without a renewal, if CanRenew is true.
type Pruner interface {
	// Prune returns nil once the peer has deleted those of its records inside prefixes whose keys the snapshot lacks.
	// prefixes is as in a Renewal. Unlike Renew, it does not send all the keys that the peer lacks.
	Prune(ctx context.Context, prefixes []keyspace.Prefix, openSnapshot func() (Snapshot, error)) error
}
