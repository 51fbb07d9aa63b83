package daemon

import (
	"context"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/denylist"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// shardWithDenylists is the member.ShardWriter of a member with denylists. The owner of a shard
// both screens its writes and scans its keys, so no key slips between two members' versions of a list.
type shardWithDenylists struct {
	node.ClusterNode
	screen nodeWithDenylists
	scope  keyspace.Prefix
}

func (s shardWithDenylists) Enforce(ctx context.Context) { s.screen.enforcer.Run(ctx, s) }

// DenyListed skips the keys of other shards.
func (s shardWithDenylists) DenyListed(ctx context.Context, keys []multihash.Multihash) (node.DenyResult, error) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key multihash.Multihash) bool { return !s.scope.Contains(keyspace.Locate(key)) })
	if len(keys) == 0 {
		return node.DenyResult{}, nil
	}
	return s.ClusterNode.DenyListed(ctx, keys)
}

// AllowLogged skips the keys that a list denies, which the member of the call has not known.
func (s shardWithDenylists) AllowLogged(ctx context.Context, keys []multihash.Multihash, index uint64) (result node.AllowResult, err error) {
	err = s.screen.enforcer.ScreenBatch(nil, func([]multihash.Multihash) error {
		result, err = s.ClusterNode.AllowLogged(ctx, slices.DeleteFunc(slices.Clone(keys), s.screen.enforcer.IsDenied), index)
		return err
	})
	return result, err
}

// ChangeLogged skips the allows that AllowLogged does.
func (s shardWithDenylists) ChangeLogged(ctx context.Context, changes map[string]catalog.DenialChange, index uint64) error {
	return s.screen.enforcer.ScreenBatch(nil, func([]multihash.Multihash) error {
		return s.ClusterNode.ChangeLogged(ctx, omitListedAllows(s.screen.enforcer, changes), index)
	})
}

func omitListedAllows(enforcer *denylist.Enforcer, changes map[string]catalog.DenialChange) map[string]catalog.DenialChange {
	screened := make(map[string]catalog.DenialChange, len(changes))
	for key, change := range changes {
		if change.IsAllowed = change.IsAllowed && !enforcer.IsDenied([]byte(key)); change.IsAllowed || !change.DeniedAt.IsZero() {
			screened[key] = change
		}
	}
	return screened
}

func (s shardWithDenylists) ProvideOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, options node.ProvideOptions) (results []node.ProvideResult, err error) {
	err = s.screen.screenBatch(ctx, keys, func() error {
		results, err = s.ClusterNode.ProvideOnce(ctx, shares, keys, options)
		return err
	})
	return results, err
}

func (s shardWithDenylists) SyncShard(ctx context.Context, keys keyinput.Stream, options node.SyncOptions, requestedAt time.Time, approve func(node.SyncResult) error) (result node.SyncResult, err error) {
	if options.DryRun {
		return s.ClusterNode.SyncShard(ctx, keys, options, requestedAt, approve)
	}
	err = s.screen.screenStream(ctx, keys, func(screened keyinput.Stream) error {
		result, err = s.ClusterNode.SyncShard(ctx, screened, options, requestedAt, approve)
		return err
	})
	return result, err
}

func (s shardWithDenylists) PutDataset(ctx context.Context, name string, keys keyinput.Stream, options node.DatasetOptions) (node.DatasetResult, error) {
	return s.screen.PutDataset(ctx, name, keys, options)
}

func (s shardWithDenylists) StageDataset(ctx context.Context, name string, generation uint64, keys keyinput.Stream, options node.DatasetOptions) (result node.DatasetResult, err error) {
	err = s.screen.screenStream(ctx, keys, func(screened keyinput.Stream) error {
		result, err = s.ClusterNode.StageDataset(ctx, name, generation, screened, options)
		return err
	})
	return result, err
}
