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

// GetDenialLogIndex returns the highest index that DenyLogged or AllowLogged has committed, or 0.
func (n ClusterNode) GetDenialLogIndex(ctx context.Context) (index uint64, err error) {
	err = n.runCall(ctx, func(context.Context) (err error) {
		index, err = n.store.Catalog().GetDenialLogIndex()
		return err
	})
	return index, err
}
