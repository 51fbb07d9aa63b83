package memory_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/connpool"
	"github.com/keysweep/keysweep/internal/engine"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/memory"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

const (
	rtt     = 100 * time.Millisecond
	timeout = 10 * time.Second
)

var nodeID = peer.ID(swarmtest.MakeKeys(1)[0])

func startSwarm(t *testing.T, config swarm.Config, maxConnections int) (*swarm.Swarm, *memory.Network) {
	shard, err := memory.NewShard(config)
	require.NoError(t, err)
	peers, err := swarm.New(t.Context(), config, shard)
	require.NoError(t, err)
	network := shard.NewNetwork(nodeID, memory.NetworkConfig{
		Limits:      connpool.Limits{MaxConnections: maxConnections, MaxDialRate: 200},
		DialTimeout: timeout, RPCTimeout: timeout, IdleTimeout: 5 * time.Second,
	})
	t.Cleanup(func() {
		require.NoError(t, network.Close())
		require.NoError(t, shard.Close())
	})
	return peers, network
}

func TestAnnouncerKeepsKeysFindableUnderChurn(t *testing.T) {
	for _, batchShare := range []float64{0, 0.5} {
		t.Run(fmt.Sprint("batch share ", batchShare), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				peers, network := startSwarm(t, swarmtest.NewConfig(swarm.Population{
					Peers: 150, BatchShare: batchShare, RTT: swarm.RTT{Median: rtt, Sigma: 0.5}, UndialableShare: 0.1, Churn: 0.05,
				}), 512)
				ctx, stopChurn := context.WithCancel(t.Context())
				churnResult := make(chan error, 1)
				go func() { churnResult <- peers.RunChurn(ctx) }()

				config := keysweep.DefaultConfig()
				config.DataDir, config.Bootstrap = "data", peers.Bootstrap()
				announcer, err := keysweep.Assemble(engine.Parts{Self: nodeID, Network: network, FS: vfs.NewMem(), Seed: 1}, config)
				require.NoError(t, err)
				defer announcer.Close()
				keys := swarmtest.MakeKeys(200)
				require.NoError(t, announcer.Provide(ctx, keys...))

				time.Sleep(30 * time.Hour)
				require.GreaterOrEqual(t, slices.Min(swarmtest.CountHolders(t, peers, nodeID, keys)), 15)
				stopChurn()
				require.NoError(t, <-churnResult)
				observation, err := peers.Observe(t.Context())
				require.NoError(t, err)
				t.Logf("%+v", observation.Nodes[nodeID])
				require.InEpsilon(t, network.Usage().Dials, observation.Nodes[nodeID].Dials, 0.01)
			})
		})
	}
}
