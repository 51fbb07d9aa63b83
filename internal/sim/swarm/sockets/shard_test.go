package sockets_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/multiformats/go-multistream"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	keysweepnode "github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

func TestEveryKindGivesTheSameVerdictAndServesAStockClient(t *testing.T) {
	for name, population := range map[string]swarm.Population{
		"stock":       {Peers: 30, QUICShare: 0.2},
		"lightweight": {Peers: 30, QUICShare: 0.2, Kind: swarm.KindLightweight},
		"batch":       {Peers: 30, QUICShare: 0.2, BatchShare: 1},
	} {
		t.Run(name, func(t *testing.T) {
			peers, node := startSwarm(t, swarmtest.NewConfig(population), 2), newHost(t)
			config := keysweep.DefaultConfig()
			config.DataDir, config.Bootstrap = "data", peers.Bootstrap()
			announcer, err := keysweepnode.Open(config, keysweepnode.Options{Host: node, FS: vfs.NewMem()})
			require.NoError(t, err)
			defer announcer.Close()
			defer func() { t.Logf("%+v", announcer.Stats()) }()
			keys := swarmtest.MakeKeys(60)
			omitted, provided := keys[:2], keys[2:]
			require.NoError(t, announcer.Provide(t.Context(), provided...))
			waitForAllHolders(t, peers, node.ID(), provided)
			require.Equal(t, []int{0, 0}, swarmtest.CountHolders(t, peers, node.ID(), omitted))
			require.GreaterOrEqual(t, observeNode(t, peers, node.ID()).Records, int64(20*len(provided)))

			client, err := dht.New(newHost(t), dht.Mode(dht.ModeClient), dht.DisableAutoRefresh(), dht.BootstrapPeers(peers.Bootstrap()...))
			require.NoError(t, err)
			defer client.Close()
			require.Eventually(t, func() bool { return client.RoutingTable().Size() > 0 }, waitTimeout, pollPeriod)
			providers, err := client.FindProviders(t.Context(), cid.NewCidV1(cid.Raw, omitted[0]))
			require.NoError(t, err)
			require.Empty(t, providers)
			info, err := client.FindPeer(t.Context(), node.ID())
			require.NoError(t, err)
			require.Equal(t, node.Addrs(), info.Addrs)
			providers, err = client.FindProviders(t.Context(), cid.NewCidV1(cid.Raw, provided[0]))
			require.NoError(t, err)
			require.Len(t, providers, 1)
			require.Equal(t, node.ID(), providers[0].ID)
		})
	}
}

func TestNewcomersTakeOverThePortsOfLongDepartedPeers(t *testing.T) {
	for _, quicShare := range []float64{0, 1} {
		config := swarmtest.NewConfig(swarm.Population{Peers: 10, QUICShare: quicShare})
		config.Compression = 1e6
		peers, addrs := startSwarm(t, config, 1), make(map[string]bool)
		for range 4 {
			for _, member := range peers.ListMembers() {
				addrs[member.Addr.String()] = true
			}
			require.NoError(t, peers.DepartPeers(t.Context(), 0.5))
			time.Sleep(config.Compress(8 * time.Hour))
			require.NoError(t, peers.JoinPeers(t.Context(), 1))
		}
		require.Less(t, len(addrs), 15, "25 peers would have 25 ports without reuse")
		require.NoError(t, newHost(t).Connect(t.Context(), swarmtest.GetAddrInfo(peers.ListMembers()[9])))
	}
}

func TestBlockingANodeSparesAnotherOnTheSameIP(t *testing.T) {
	for _, quicShare := range []float64{0, 1} {
		peers, blocked, other := startSwarm(t, swarmtest.NewConfig(swarm.Population{Peers: 1, QUICShare: quicShare}), 1), newHost(t), newHost(t)
		target := peers.Bootstrap()[0]
		negotiateStream := func(node host.Host, timeout time.Duration) error {
			stream, err := node.Network().NewStream(t.Context(), target.ID)
			require.NoError(t, err)
			require.NoError(t, stream.SetDeadline(time.Now().Add(timeout)))
			return multistream.SelectProtoOrFail(swarm.Protocol, stream)
		}
		require.NoError(t, errors.Join(blocked.Connect(t.Context(), target), other.Connect(t.Context(), target)))
		require.NoError(t, peers.SetNodeBlocked(t.Context(), blocked.ID(), true))
		require.Error(t, negotiateStream(blocked, 200*time.Millisecond))
		require.NoError(t, negotiateStream(other, waitTimeout))
	}
}

func TestBetweenMachinesAConnectionCountsUntilItsLastAcknowledgedWrite(t *testing.T) {
	config := swarmtest.NewConfig(swarm.Population{Peers: 1})
	config.ClockTolerance = time.Millisecond
	shard, err := sockets.NewShard(config, sockets.Options{})
	swarmtest.CloseOnCleanup(t, shard, err)
	peers, err := swarm.New(t.Context(), config, shard)
	require.NoError(t, err)
	node := newHost(t)
	require.NoError(t, node.Connect(t.Context(), peers.Bootstrap()[0]))
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		report, err := shard.TakeReport(t.Context())
		require.NoError(collector, err)
		require.Len(collector, report.Nodes, 1)
		span := report.Nodes[0].Connections[0]
		require.WithinRange(collector, time.Unix(0, span.End), time.Unix(0, span.Start), time.Now().Add(-300*time.Millisecond))
	}, waitTimeout, pollPeriod)
	require.Len(t, node.Network().Conns(), 1)
}
