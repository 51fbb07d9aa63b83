package node_test

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
)

func startResources(t testing.TB, limits node.Limits) *node.Resources {
	resources, err := node.NewResources(limits, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, resources.Close()) })
	return resources
}

// startScopedNodes starts one node on h for each prefix of scopeLength bits, in keyspace order.
func startScopedNodes(t testing.TB, h host.Host, resources *node.Resources, config node.Config, scopeLength uint8) (nodes []*node.Node) {
	for index := range keyspace.Position(1) << scopeLength {
		config.DataDir = t.TempDir()
		scope := keyspace.NewPrefix(index<<(keyspace.PositionBits-scopeLength), scopeLength)
		nodes = append(nodes, startOnlineAnnouncer(t, node.Options{Host: h, Scope: scope, Resources: resources}, config))
	}
	return nodes
}

func provideByScope(t testing.TB, nodes []*node.Node, keys []multihash.Multihash) {
	parts := make([][]multihash.Multihash, len(nodes))
	for _, key := range keys {
		index := uint64(keyspace.Locate(key)) * uint64(len(nodes)) >> keyspace.PositionBits
		parts[index] = append(parts[index], key)
	}
	for index, announcer := range nodes {
		require.NoError(t, announcer.Provide(t.Context(), parts[index]...))
	}
}

func TestLimitsOfResourcesCoverAllNodes(t *testing.T) {
	const bandwidth = 200_000
	server, config := startServer(t)
	hosts, keys := []host.Host{startHost(t), startHost(t)}, generateKeys(t, 0, 1500)
	startedAt := time.Now()
	resources := startResources(t, node.Limits{MaxConnections: 2, MaxDialRate: 100, MaxBandwidth: bandwidth})
	var nodes []*node.Node
	for _, h := range hosts {
		ofHost := startScopedNodes(t, h, resources, config, 2)
		provideByScope(t, ofHost, keys)
		nodes = append(nodes, ofHost...)
	}
	for _, key := range keys {
		waitUntil(t, func() bool {
			providers, err := server.ProviderStore().GetProviders(t.Context(), key)
			return err == nil && len(providers) == len(hosts)
		})
	}
	usage := resources.GetPools().Usage()
	require.Greater(t, usage.BytesSent, uint64(bandwidth))
	require.Less(t, float64(usage.BytesSent), bandwidth*(time.Since(startedAt).Seconds()+0.1))
	require.LessOrEqual(t, usage.PeakConnections, 2)
	require.Less(t, usage.Dials, uint64(len(nodes)), "the nodes of a host share their connection")

	require.NoError(t, resources.SetLimits(node.Limits{MaxConnections: 7, MaxDialRate: 100}))
	for _, announcer := range nodes {
		require.Equal(t, 7, announcer.Stats().Network.MaxConnections)
	}
	require.NoError(t, nodes[0].Close())
	last := generateKeys(t, len(keys), 40)
	for _, key := range last {
		if keyspace.Locate(key)>>30 == 1 {
			require.NoError(t, nodes[1].Provide(t.Context(), key))
			waitUntil(t, func() bool { return hasRecord(server, key) })
		}
	}
}
