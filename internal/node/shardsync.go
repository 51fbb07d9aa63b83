package node

import (
	"context"
	"iter"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// SyncShard is SyncKeys for one of several shards. In place of the guards it calls approve with what it
// would change, apart from Skipped, and changes no key unless that returns nil.
func (n *Node) SyncShard(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options SyncOptions, approve func(planned SyncResult) error) (SyncResult, error) {
	options.approve = approve
	return n.SyncKeys(ctx, keys, options)
}

// CheckSyncGuards returns the error of SyncKeys for a sync with options that would make the changes planned.
func CheckSyncGuards(options SyncOptions, planned SyncResult) error {
	return options.getGuards().Check(reconcile.Result{Added: planned.Added, Removed: planned.Removed, Unchanged: planned.Unchanged, Held: planned.Held, Denied: planned.Denied})
}

func (o SyncOptions) getGuards() reconcile.Guards {
	return reconcile.Guards{AllowEmpty: o.AllowEmpty, AllowShrink: o.AllowShrink}
}
