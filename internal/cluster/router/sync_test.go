package router

import (
	"context"
	"iter"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/node"
)

func (s *fakeShard) RunSyncStep(ctx context.Context, request shardsync.Request, keys []multihash.Multihash) (shardsync.Response, error) {
	return s.runSyncStep(ctx, request, keys)
}

// SyncShard takes longer to plan and to apply than a request waits, and than a session lasts without one.
func (s *fakeShard) SyncShard(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], _ node.SyncOptions, _ time.Time, approve func(node.SyncResult) error) (result node.SyncResult, _ error) {
	listed := map[string]bool{}
	for key, err := range keys {
		if err != nil {
			return result, err
		}
		listed[string(key)], result.Added = true, result.Added+1
	}
	time.Sleep(2 * shardsync.SessionTimeout)
	if err := approve(result); err != nil {
		return result, err
	}
	if time.Sleep(2 * shardsync.SessionTimeout); ctx.Err() == nil {
		s.update(func() { s.keys = listed })
	}
	return result, ctx.Err()
}

// Connections break, requests arrive again later, and shards start new terms. A shard must never apply a part of its input.
func TestASyncAppliesAllOfAShardsInputOrNone(t *testing.T) {
	keys, successCount := newKeys(50), 0
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			c := startFakeCluster(t)
			c.provider.router.streamBatchKeys = 40
			var repeats sync.WaitGroup
			defer repeats.Wait()
			for index, shard := range c.shards {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				termCtx, endTerm := context.WithCancel(t.Context())
				t.Cleanup(func() { endTerm() })
				runner := shardsync.NewRunner(termCtx, shard)
				run := func(ctx context.Context, request shardsync.Request, keys []multihash.Multihash) (shardsync.Response, error) {
					var current *shardsync.Runner
					shard.update(func() { current = runner })
					return current.RunSyncStep(ctx, request, keys)
				}
				shard.runSyncStep = func(ctx context.Context, request shardsync.Request, keys []multihash.Multihash) (shardsync.Response, error) {
					var fault, delay int
					shard.update(func() { fault, delay = random.IntN(60), random.IntN(20) })
					if isFirst := request.Step == shardsync.Start; fault < 10 || isFirst && fault < 30 {
						repeats.Go(func() {
							time.Sleep(time.Duration(delay) * time.Second)
							if isFirst && delay%4 == 0 {
								shard.update(func() {
									endTerm()
									termCtx, endTerm = context.WithCancel(t.Context())
									runner = shardsync.NewRunner(termCtx, shard)
								})
							}
							_, _ = run(t.Context(), request, keys)
						})
					} else if fault == 59 {
						defer c.cutConnections()
					}
					return run(ctx, request, keys)
				}
			}
			// The first key of each shard comes in the first input, and the others 20 s later.
			result, err := c.provider.SyncKeys(t.Context(), func(yield func(multihash.Multihash, error) bool) {
				for index := range 40 {
					if !yield(keys[index%4*50], nil) {
						return
					}
				}
				time.Sleep(20 * time.Second)
				for index, key := range keys {
					if index%50 > 0 && !yield(key, nil) {
						return
					}
				}
			}, node.SyncOptions{})
			if err == nil {
				successCount++
				require.EqualValues(t, 36+len(keys), result.Added, "seed %d", seed)
			} else {
				require.ErrorIs(t, err, node.ErrSyncStartLost, "seed %d", seed)
			}
			time.Sleep(time.Hour)
			for _, shard := range c.shards {
				var keyCount int
				shard.update(func() { keyCount = len(shard.keys) })
				require.True(t, keyCount == 50 || keyCount == 0 && err != nil, "seed %d: a shard has %d keys after the result %v", seed, keyCount, err)
			}
		})
	}
	require.InDelta(t, 30, successCount, 25, "both outcomes must occur")
}

// unrestartableShard refuses a restart, as a node does after a provide.
type unrestartableShard struct{ *fakeShard }

func (s unrestartableShard) SyncShard(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options node.SyncOptions, requestedAt time.Time, approve func(node.SyncResult) error) (node.SyncResult, error) {
	if options.Restart {
		return node.SyncResult{}, node.ErrSyncStartLost
	}
	return s.fakeShard.SyncShard(ctx, keys, options, requestedAt, approve)
}

func TestRefusedRestartEndsTheEarlierAttemptAtEveryShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, noKeys := startFakeCluster(t), func(func(multihash.Multihash, error) bool) {}
		for _, shard := range c.shards {
			shard.runSyncStep = shardsync.NewRunner(t.Context(), unrestartableShard{shard}).RunSyncStep
		}
		// The member of the first attempt fails after the start.
		require.NoError(t, (&clusterSync{Provider: c.providers[0], session: "first"}).start(t.Context(), node.SyncOptions{ID: "interrupted"}))
		_, err := c.provider.SyncKeys(t.Context(), noKeys, node.SyncOptions{ID: "other", AllowEmpty: true})
		require.ErrorIs(t, err, node.ErrSyncInProgress)
		_, err = c.provider.SyncKeys(t.Context(), noKeys, node.SyncOptions{ID: "interrupted", Restart: true, AllowEmpty: true})
		require.ErrorIs(t, err, node.ErrSyncStartLost)
		_, err = c.provider.SyncKeys(t.Context(), noKeys, node.SyncOptions{ID: "next", AllowEmpty: true})
		require.NoError(t, err)
	})
}
