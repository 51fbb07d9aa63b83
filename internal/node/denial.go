package node

import (
	"context"
	"iter"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// maxLoggedKeys is how many keys of one call the log names.
const maxLoggedKeys = 100

// Denial describes a key that was taken down.
type Denial struct {
	DeniedAt time.Time `json:"denied_at"`
	// RecordsExpireAt is when the last record that the node may have sent expires. It allows a grace for transfers that were in progress.
	RecordsExpireAt time.Time `json:"records_expire_at"`
	// IsFromList tells that only a denylist has denied the key.
	IsFromList bool `json:"from_list,omitempty"`
}

// DeniedKey is an element of Denials.
type DeniedKey struct {
	Key multihash.Multihash `json:"-"`
	Denial
}

// DenyResult counts the distinct keys of Deny.
type DenyResult struct {
	// Denied counts the new denials, and Unchanged the keys that were already denied.
	Denied    int64 `json:"denied"`
	Unchanged int64 `json:"unchanged"`
	// Removed counts the keys that were saved.
	Removed int64 `json:"removed"`
}

// AllowResult counts the distinct keys of Allow.
type AllowResult struct {
	// Allowed counts the keys that were denied.
	Allowed int64 `json:"allowed"`
	// Added counts those of them that are announced again, because a dataset holds them.
	Added int64 `json:"added"`
}

// Deny removes keys, all or none, whatever holds them, and succeeds once that is synced to disk.
func (n *Node) Deny(ctx context.Context, keys []multihash.Multihash) (DenyResult, error) {
	return n.denyKeys(ctx, keys, catalog.DenialOptions{DeniedAt: n.now()})
}

// DenyListed is Deny for a denylist: AllowListed can end its new denials, unless a Deny names them too.
func (n *Node) DenyListed(ctx context.Context, keys []multihash.Multihash) (DenyResult, error) {
	return n.denyKeys(ctx, keys, catalog.DenialOptions{DeniedAt: n.now(), IsFromList: true})
}

func (n *Node) denyKeys(ctx context.Context, keys []multihash.Multihash, options catalog.DenialOptions) (result DenyResult, err error) {
	err = n.writeKeys(ctx, writeUnconfirmed, keys, func(ctx context.Context, _ *write, rawKeys [][]byte) error {
		counts, err := n.store.Catalog().Deny(ctx, rawKeys, options)
		if err == nil {
			result = DenyResult{Denied: int64(counts.Distinct - counts.Denied), Unchanged: int64(counts.Denied), Removed: int64(counts.Changed)}
			n.config.Logger.Info("keys denied", "keys", counts.Distinct, "removed", result.Removed, "cids", formatLoggedKeys(keys))
			n.guard.PublishCatalog(ctx)
		}
		return err
	})
	return result, err
}

// Allow ends the denial of keys.
func (n *Node) Allow(ctx context.Context, keys []multihash.Multihash) (AllowResult, error) {
	return n.allowKeys(ctx, keys, catalog.DenialOptions{})
}

// AllowListed is Allow for the keys that only DenyListed has denied.
func (n *Node) AllowListed(ctx context.Context, keys []multihash.Multihash) (AllowResult, error) {
	return n.allowKeys(ctx, keys, catalog.DenialOptions{IsFromList: true})
}

func (n *Node) allowKeys(ctx context.Context, keys []multihash.Multihash, options catalog.DenialOptions) (result AllowResult, err error) {
	err = n.writeKeys(ctx, writeUnconfirmed, keys, func(ctx context.Context, w *write, rawKeys [][]byte) error {
		w.refusedKeyCount = len(keys)
		options.Admit = func(newKeyCount int) error {
			_, err := w.reserved.reserve(ctx, capacity.Request{KeyCount: newKeyCount, IsSmall: len(keys) <= capacity.MaxSmallCallKeys})
			// The refusal of a logged allow would hold up every later denial.
			if w.reserved.isBacklogFrozen(err) || options.LogIndex > 0 {
				return nil
			}
			return err
		}
		counts, err := n.store.Catalog().Allow(ctx, rawKeys, options)
		if err == nil {
			result = AllowResult{Allowed: int64(counts.Allowed), Added: int64(counts.Changed)}
			n.config.Logger.Info("keys allowed", "keys", counts.Distinct, "added", result.Added, "cids", formatLoggedKeys(keys))
		}
		return err
	})
	return result, err
}

// Denials yields the denied keys in no order.
func (n *Node) Denials(ctx context.Context) iter.Seq2[DeniedKey, error] {
	return convertListing(ctx, n, n.store.Catalog().ListDenials(), func(listed catalog.Denial) DeniedKey {
		return DeniedKey{listed.Key, n.config.describeDenial(listed)}
	})
}

// describeDenial returns the zero Denial for the zero value.
func (c Config) describeDenial(denial catalog.Denial) Denial {
	if denial.Key == nil {
		return Denial{}
	}
	return Denial{denial.DeniedAt, denial.DeniedAt.Add(c.Grace() + c.RecordTTL), denial.IsFromList}
}

func formatLoggedKeys(keys []multihash.Multihash) (cids []string) {
	for _, key := range keys[:min(len(keys), maxLoggedKeys)] {
		cids = append(cids, cid.NewCidV1(cid.Raw, key).String())
	}
	return cids
}
