package node_test

import (
	"context"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

// measureProcess returns the live heap and stacks in MiB, the goroutines and the open descriptors.
func measureProcess(b *testing.B) [3]float64 {
	runtime.GC()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	descriptors, err := os.ReadDir("/proc/self/fd")
	require.NoError(b, err)
	return [3]float64{float64(memory.HeapAlloc+memory.StackInuse) / (1 << 20), float64(runtime.NumGoroutine()), float64(len(descriptors))}
}

// BenchmarkIdleShard reports what one of 64 owners on a host costs, and one of their followers.
func BenchmarkIdleShard(b *testing.B) {
	const scopeLength, shardCount = 6, 64
	_, config := startServer(b)
	h, keys, buckets := startHost(b), generateKeys(b, 0, 10*shardCount), make([]buckettest.Memory, shardCount)
	for role, policy := range []node.ClaimPolicy{node.ClaimWhenFree, node.ClaimNever} {
		resources := startResources(b, config.GetLimits())
		before := measureProcess(b)
		for index := range buckets {
			config.DataDir = b.TempDir()
			scope := keyspace.NewPrefix(keyspace.Position(index)<<(keyspace.PositionBits-scopeLength), scopeLength)
			shard := node.StartShard(config, node.Options{Host: h, Scope: scope, Resources: resources}, node.ShardOptions{Bucket: &buckets[index], Lease: replica.DefaultLease, Claim: policy})
			b.Cleanup(func() { require.NoError(b, shard.Close()) })
			if policy == node.ClaimWhenFree {
				require.NoError(b, waitForNode(b, shard).Provide(b.Context(), selectScope(keys, scope)...))
			}
			waitUntil(b, func() bool { return shard.GetStatus().IsCaughtUp })
		}
		time.Sleep(6 * time.Second)
		after := measureProcess(b)
		for index, unit := range []string{"MiB/", "goroutines/", "descriptors/"} {
			b.ReportMetric((after[index]-before[index])/shardCount, unit+[]string{"owner", "follower"}[role])
		}
	}
}

// BenchmarkPlannedMove reports for how long a move pauses the writes of a shard that ingests 20,000 keys a second, with a bucket 30 ms away.
func BenchmarkPlannedMove(b *testing.B) {
	_, config := startServer(b)
	fixture := newShardFixture(b, config)
	fixture.latency = 30 * time.Millisecond
	options := node.ShardOptions{MinCommitInterval: 200 * time.Millisecond}
	source := fixture.startShard(b, options)
	waitForNode(b, source)
	options.Claim = node.ClaimNever
	target := fixture.startShard(b, options)
	var pauses []time.Duration
	var generatedCount, savedCount int
	provide := func(ctx context.Context, shard *node.Shard) {
		keys := selectScope(generateKeys(b, generatedCount, 8000), shardScope)
		require.NoError(b, waitForNode(b, shard).Provide(ctx, keys...))
		generatedCount, savedCount = generatedCount+8000, savedCount+len(keys)
	}
	for b.Loop() {
		waitUntil(b, func() bool { return target.GetStatus().IsCaughtUp })
		target.SetClaimPolicy(node.ClaimWhenFree)
		for range 13 {
			provide(b.Context(), source)
		}
		startedAt := time.Now()
		require.NoError(b, source.Release(b.Context()))
		target.Wake()
		provide(b.Context(), target)
		pauses = append(pauses, time.Since(startedAt))
		require.EqualValues(b, savedCount, target.GetStatus().Keys)
		source, target = target, source
	}
	slices.Sort(pauses)
	b.ReportMetric(pauses[len(pauses)/2].Seconds(), "median-pause-s")
	b.ReportMetric(pauses[len(pauses)-1].Seconds(), "max-pause-s")
}
