package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// ErrInvalidSplit is wrapped by the error of a RequestSplit that can never succeed.
var ErrInvalidSplit = errors.New("cannot split the shards")

// RequestSplit makes the members split the shards of the provider name until it has shardCount.
// A lower count than that of an earlier request stops the splits that have not started.
func RequestSplit(ctx context.Context, store bucket.Bucket, name string, shardCount int) error {
	target, err := NewLayout(shardCount)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSplit, err)
	}
	return updateProvider(ctx, store, name, func(provider *Provider) (isChanged bool, _ error) {
		if !slices.ContainsFunc(provider.Shards, func(prefix keyspace.Prefix) bool { return prefix.Length <= target[0].Length }) {
			return false, fmt.Errorf("%w: provider %q has %d shards, which cannot be merged into %d", ErrInvalidSplit, name, len(provider.Shards), shardCount)
		}
		isChanged, provider.MinShardBits = provider.MinShardBits != target[0].Length, target[0].Length
		return isChanged, nil
	})
}

// RecordSplit replaces the shard id by children, which divide its prefix, unless that has been done.
func RecordSplit(ctx context.Context, store bucket.Bucket, id ShardID, children Layout) error {
	return updateProvider(ctx, store, id.GetProvider(), func(provider *Provider) (isChanged bool, _ error) {
		index := slices.Index(provider.Shards, id.GetPrefix())
		if index >= 0 {
			provider.Shards = slices.Replace(provider.Shards, index, index+1, children...)
		}
		return index >= 0, nil
	})
}

func updateProvider(ctx context.Context, store bucket.Bucket, name string, change func(*Provider) (isChanged bool, _ error)) error {
	return update(ctx, store, func(registered []Provider) ([]Provider, bool, error) {
		index := findName(registered, name)
		if index < 0 {
			return nil, false, fmt.Errorf("%w: the bucket has no provider %q", ErrMismatch, name)
		}
		isChanged, err := change(&registered[index])
		return registered, isChanged, err
	})
}
