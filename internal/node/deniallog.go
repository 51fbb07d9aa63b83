package node

import (
	"context"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// DenyLogged is Deny for the entry at index of a cluster's denial log. It commits index too, and changes nothing unless that is the highest so far.
func (n ClusterNode) DenyLogged(ctx context.Context, keys []multihash.Multihash, index uint64, deniedAt time.Time) (DenyResult, error) {
	return n.denyKeys(ctx, keys, catalog.DenialOptions{DeniedAt: deniedAt, LogIndex: index})
}

// AllowLogged is DenyLogged for an Allow.
func (n ClusterNode) AllowLogged(ctx context.Context, keys []multihash.Multihash, index uint64) (AllowResult, error) {
	return n.allowKeys(ctx, keys, catalog.DenialOptions{LogIndex: index})
}

// ChangeLogged is DenyLogged for the combined changes of the entries up to index. The node must not have taken a call in its term.
func (n ClusterNode) ChangeLogged(ctx context.Context, changes map[string]catalog.DenialChange, index uint64) error {
	return n.runWrite(ctx, write{kind: writeUnconfirmed}, func(ctx context.Context, _ *write) error {
		counts, err := n.store.Catalog().ChangeDenials(ctx, changes, index)
		if err == nil {
			n.config.Logger.Info("denial log applied", "index", index, "keys", counts.Distinct, "removed_or_added", counts.Changed)
		}
		return err
	})
}

// GetDenialLogIndex returns the highest index that DenyLogged, AllowLogged or ChangeLogged has committed, or 0.
func (n ClusterNode) GetDenialLogIndex(ctx context.Context) (index uint64, err error) {
	err = n.runCall(ctx, func(context.Context) (err error) {
		index, err = n.store.Catalog().GetDenialLogIndex()
		return err
	})
	return index, err
}
