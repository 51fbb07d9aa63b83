package shardcost

import (
	"context"
	"flag"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/memory"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

var (
	peerCount   = flag.Int("peers", 640, "number of peers")
	keyCount    = flag.Int("keys", 4000, "number of keys")
	shardCount  = flag.Int("shards", 2, "number of shards, a power of two")
	memberCount = flag.Int("members", 1, "number of processes among which the shards are divided")
	churn       = flag.Float64("churn", 0, "share of the peers that are replaced an hour")
	duration    = flag.Duration("duration", 2*time.Hour, "simulated time after the provide")
)

// sampleSize is the number of keys whose holders are counted at the end.
const sampleSize = 200

type cost struct{ dialsPerPeer, recordsPerKey float64 }

// startShards announces keys under self from count nodes.
func startShards(t *testing.T, peers *memory.Shard, bootstrap []peer.AddrInfo, self peer.ID, count int, keys []multihash.Multihash) {
	config := node.DefaultConfig()
	config.DataDir, config.Bootstrap = "/data", bootstrap
	members := make([]*node.Resources, min(*memberCount, count))
	for index := range members {
		var err error
		members[index], err = node.NewVirtualResources(config.GetLimits())
		swarmtest.CloseOnCleanup(t, members[index], err)
	}
	scopeLength := uint8(bits.Len(uint(count - 1)))
	for index := range count {
		scope, resources := keyspace.NewPrefix(keyspace.Position(index)<<(keyspace.PositionBits-scopeLength), scopeLength), members[index%len(members)]
		network := peers.NewNetwork(self, wire.Config{
			Pools: resources.GetPools(), Scope: scope, DialTimeout: config.DialTimeout, RPCTimeout: config.RPCTimeout, IdleTimeout: 5 * time.Second,
		})
		announcer, err := node.Open(config, node.Options{
			Scope: scope, Resources: resources, FS: vfs.NewMem(), Virtual: node.VirtualOptions{Self: self, Transport: network, Seed: uint64(1 + index)},
		})
		swarmtest.CloseOnCleanup(t, announcer, err)
		inScope := slices.DeleteFunc(slices.Clone(keys), func(key multihash.Multihash) bool { return !scope.Contains(keyspace.Locate(key)) })
		require.NoError(t, announcer.Provide(t.Context(), inScope...))
	}
}

func measureCost(t *testing.T, count int) (measured cost) {
	// Pebble keeps channels in global pools, which two collections empty, and a channel belongs to one bubble.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		config := swarmtest.NewConfig(swarm.Population{
			Peers: *peerCount, Kind: swarm.KindStock, Churn: *churn, UndialableShare: 0.1, RTT: swarm.RTT{Median: 100 * time.Millisecond, Sigma: 0.5},
		})
		config.ExpectedKeys = int64(*keyCount)
		peers, err := memory.NewShard(config)
		swarmtest.CloseOnCleanup(t, peers, err)
		network, err := swarm.New(t.Context(), config, peers)
		require.NoError(t, err)
		digest, err := multihash.Sum([]byte("provider"), multihash.SHA2_512, 36)
		require.NoError(t, err)
		self, keys := peer.ID(digest), swarmtest.MakeKeys(*keyCount)
		startShards(t, peers, network.Bootstrap(), self, count, keys)

		ctx, cancel := context.WithTimeout(t.Context(), *duration)
		defer cancel()
		require.NoError(t, network.RunChurn(ctx))
		<-ctx.Done()
		var sample []multihash.Multihash
		for index := range sampleSize {
			sample = append(sample, keys[index*len(keys)/sampleSize])
		}
		require.GreaterOrEqual(t, slices.Min(swarmtest.CountHolders(t, network, self, sample)), keyspace.FindableCount)
		observed, err := network.Observe(t.Context())
		require.NoError(t, err)
		traffic := observed.Nodes[self]
		measured = cost{float64(traffic.Dials) / float64(*peerCount), float64(traffic.Records) / float64(*keyCount)}
	})
	fmt.Printf("%d shards: %.2f dials a peer, %.2f records a key\n", count, measured.dialsPerPeer, measured.recordsPerKey)
	return measured
}

func TestShardsCostThePeersAboutAsMuchAsOneNode(t *testing.T) {
	single, sharded := measureCost(t, 1), measureCost(t, *shardCount)
	assert.LessOrEqual(t, sharded.dialsPerPeer, 1.3*single.dialsPerPeer)
	assert.InEpsilon(t, single.recordsPerKey, sharded.recordsPerKey, 0.03)
}
