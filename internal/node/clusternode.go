package node

import (
	"context"
	"iter"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// ClusterNode adds to a Node the calls that only a shard of a cluster gets.
type ClusterNode struct{ *Node }

// ProvideOnce is ProvideKeys that changes nothing if an earlier attempt of call has taken effect.
func (n ClusterNode) ProvideOnce(ctx context.Context, call catalog.Call, keys []multihash.Multihash, options ProvideOptions) (ProvideResult, error) {
	return n.provideKeys(ctx, call, keys, options)
}

// RemoveOnce is ProvideOnce for RemoveKeys.
func (n ClusterNode) RemoveOnce(ctx context.Context, call catalog.Call, keys []multihash.Multihash) (RemoveResult, error) {
	return n.removeKeys(ctx, call, keys)
}

// SyncShard is SyncKeys for one of several shards. Each ProvideOnce and RemoveOnce since requestedAt wins over it, or it fails with ErrSyncStartLost.
// In place of the guards it calls approve with what it would change, apart from Skipped, and changes no key unless that returns nil.
func (n ClusterNode) SyncShard(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options SyncOptions, requestedAt time.Time, approve func(planned SyncResult) error) (SyncResult, error) {
	options.requestedAt, options.approve = requestedAt, approve
	return n.SyncKeys(ctx, keys, options)
}

// CheckSyncGuards returns the error of SyncKeys for a sync with options that would make the changes planned.
func CheckSyncGuards(options SyncOptions, planned SyncResult) error {
	return options.getGuards().Check(reconcile.Result{Added: planned.Added, Removed: planned.Removed, Unchanged: planned.Unchanged, Held: planned.Held, Denied: planned.Denied})
}

func (o SyncOptions) getGuards() reconcile.Guards {
	return reconcile.Guards{AllowEmpty: o.AllowEmpty, AllowShrink: o.AllowShrink}
}
