package member

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

const (
	// maxSplitBits bounds the children of one split. Each is an open keystore, and gets a write for each commit of the parent.
	maxSplitBits = 3
	// splitSuffix marks the directory in which the children of a shard are built.
	splitSuffix = ".split"
)

// Split makes the members split the shards of provider until it has shardCount. It does not wait for that.
func (m *Member) Split(ctx context.Context, provider string, shardCount int) error {
	if err := registry.RequestSplit(ctx, m.config.Bucket, provider, shardCount); err != nil {
		return err
	}
	return m.layouts.refresh(ctx)
}

// splitState is a split that runs, or waits after a failure.
type splitState struct {
	id registry.ShardID
	// err is nil while it runs.
	err error
}

// splitter splits the member's shards, one at a time, because each needs as much disk space again.
type splitter struct {
	shards *shardSet
	// current is nil while there is no split.
	current atomic.Pointer[splitState]
	workers sync.WaitGroup
}

// isSplitting reports whether a split of id runs.
func (s *splitter) isSplitting(id registry.ShardID) bool {
	current := s.current.Load()
	return current != nil && current.id == id && current.err == nil
}

// start splits the owned shard id by up to missingBits bits in the background, unless another split runs. Only the rounds call it.
func (s *splitter) start(ctx context.Context, id registry.ShardID, held *heldShard, missingBits uint8) {
	if !s.current.CompareAndSwap(nil, &splitState{id: id}) {
		return
	}
	// The steps that remain get equal numbers of bits.
	stepCount := (missingBits + maxSplitBits - 1) / maxSplitBits
	bitCount := (missingBits + stepCount - 1) / stepCount
	children := registry.Layout(id.GetPrefix().Divide(bitCount)).ListShardIDs(id.GetProvider())
	release := s.shards.reserve(children...)
	s.workers.Go(func() {
		defer s.shards.onChange()
		defer s.current.Store(nil)
		logger, startedAt := s.shards.config.Logger.With("shard", id), time.Now()
		fs, directory := s.shards.getDirectory(id)
		logger.Info("splitting the shard", "children", len(children))
		err := held.Split(ctx, node.SplitOptions{Directory: directory + splitSuffix, BitCount: bitCount, IsBusy: held.isBusy, OnCommit: func() {
			logger.Info("shard was split", "duration", time.Since(startedAt).Round(time.Millisecond))
			for _, child := range children {
				_, target := s.shards.getDirectory(child)
				if err := durable.Rename(fs, fs.PathJoin(directory+splitSuffix, child.GetPrefix().String()), target); err != nil {
					logger.Warn("a result of the split has to be restored from the bucket", "error", err)
				} else {
					s.shards.built.Store(child, true)
				}
			}
			release()
		}})
		release()
		if err = errors.Join(err, fs.RemoveAll(directory+splitSuffix)); err != nil && ctx.Err() == nil {
			logger.Error("split has failed and will be repeated", "error", err)
			s.current.Store(&splitState{id, err})
			_ = deadline.Wait(ctx, time.Now().Add(2*s.shards.config.Lease))
		}
	})
}

func (s *shardSet) newSplitHooks(id registry.ShardID) node.SplitHooks {
	return node.SplitHooks{
		OpenChild: func(scope keyspace.Prefix) bucket.Bucket {
			return registry.OpenShard(s.config.Bucket, registry.NewShardID(id.GetProvider(), scope))
		},
		OnSplit: func(ctx context.Context, scopes []keyspace.Prefix) error {
			if err := registry.RecordSplit(ctx, s.config.Bucket, id, scopes); err != nil {
				return err
			}
			return s.layouts.refresh(ctx)
		},
	}
}
