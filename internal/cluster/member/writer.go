package member

import (
	"context"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/denials"
	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// ShardWriter gets every call of a term that can save a key.
type ShardWriter interface {
	denials.Shard
	shardsync.Shard
	datasets.Shard
	ProvideOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, options node.ProvideOptions) ([]node.ProvideResult, error)
	// Enforce runs beside the calls until ctx ends, or returns at once.
	Enforce(ctx context.Context)
}

// directWriter is the ShardWriter without Config.WrapShard.
type directWriter struct{ node.ClusterNode }

func (directWriter) Enforce(context.Context) {}

func (c Config) newWriter(owned node.ClusterNode, scope keyspace.Prefix) ShardWriter {
	if c.WrapShard == nil {
		return directWriter{owned}
	}
	return c.WrapShard(owned, scope)
}

// ProvideOnce implements router.Node.
func (t *term) ProvideOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, options node.ProvideOptions) ([]node.ProvideResult, error) {
	return t.writer.ProvideOnce(ctx, shares, keys, options)
}
