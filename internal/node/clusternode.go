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

// ProvideOnce is ProvideKeys for the call of each of shares, which divide keys. It skips a call of which an earlier attempt has taken effect.
// Several calls must be small, and succeed or fail together. Stats do not count their refusal, after which the caller tries each alone.
func (n ClusterNode) ProvideOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, options ProvideOptions) ([]ProvideResult, error) {
	return n.provideKeys(ctx, shares, keys, options)
}

// RemoveOnce is ProvideOnce for RemoveKeys.
func (n ClusterNode) RemoveOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash) ([]RemoveResult, error) {
	return n.removeKeys(ctx, shares, keys)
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
