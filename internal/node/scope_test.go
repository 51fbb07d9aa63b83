package node_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
)

// startBatchServer starts a batch peer with a quota of records for each provider, and returns a config that bootstraps from it.
func startBatchServer(t *testing.T, quota int64) (*batchserver.Server, node.Config) {
	serverConfig := batchserver.DefaultConfig()
	serverConfig.MaxRecordsPerProvider = quota
	store, err := batchserver.Open(t.TempDir(), serverConfig)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	serverHost := startHost(t)
	server := store.NewServer(serverHost.ID(), nil)
	kademlia, err := server.NewDHT(serverHost)
	require.NoError(t, err)
	t.Cleanup(func() { kademlia.Close() })
	config := node.DefaultConfig()
	config.Bootstrap = []peer.AddrInfo{*host.InfoFromHost(serverHost)}
	return server, config
}

// startHalves starts two nodes with one peer ID, each on its own host, and divides keys between them.
func startHalves(t *testing.T, config node.Config, keys []multihash.Multihash) (nodes [2]*node.Node, halves [2][]multihash.Multihash) {
	identity, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(t, err)
	for _, key := range keys {
		half := keyspace.Locate(key) >> 31
		halves[half] = append(halves[half], key)
	}
	for half, scope := range (keyspace.Prefix{}).Split() {
		h, err := libp2p.New(libp2p.Identity(identity), libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
		require.NoError(t, err)
		t.Cleanup(func() { h.Close() })
		config.DataDir = t.TempDir()
		nodes[half] = startOnlineAnnouncer(t, node.Options{Host: h, Scope: scope}, config)
	}
	return nodes, halves
}

func TestRenewalsOfOneScopeDeleteNoRecordOfAnother(t *testing.T) {
	server, config := startBatchServer(t, 10_000)
	config.Interval = 3 * time.Second
	nodes, halves := startHalves(t, config, generateKeys(t, 0, 4000))
	for half, announcer := range nodes {
		require.NoError(t, announcer.Provide(t.Context(), halves[half]...))
	}
	waitUntil(t, func() bool { return server.Usage().Records == 4000 })
	var renewalCounts [2]uint64
	for half, announcer := range nodes {
		require.NoError(t, announcer.Remove(t.Context(), halves[half][0]))
		renewalCounts[half] = announcer.Stats().Totals.Renewals
	}
	// A sweep has 16 slots.
	for deadline := time.Now().Add(time.Minute); nodes[0].Stats().Totals.Renewals < renewalCounts[0]+16 ||
		nodes[1].Stats().Totals.Renewals < renewalCounts[1]+16 || server.Usage().Records > 3998; time.Sleep(5 * time.Millisecond) {
		require.GreaterOrEqual(t, server.Usage().Records, int64(3998))
		require.True(t, time.Now().Before(deadline), "the removed keys were not deleted")
	}
	require.EqualValues(t, 3998, server.Usage().Records)
}

func TestQuotaPruneOfOneScopeDeletesNoRecordOfAnother(t *testing.T) {
	server, config := startBatchServer(t, 1200)
	nodes, halves := startHalves(t, config, generateKeys(t, 0, 3000))
	for half, announcer := range nodes {
		require.NoError(t, announcer.Provide(t.Context(), halves[half][:600]...))
	}
	waitUntil(t, func() bool { return server.Usage().Records == 1200 })
	require.NoError(t, nodes[0].Remove(t.Context(), halves[0][:200]...))
	require.NoError(t, nodes[0].Provide(t.Context(), halves[0][600]))
	waitUntilFindable(t, nodes[0], halves[0][600])
	require.EqualValues(t, 1001, server.Usage().Records)
}

func TestNodeAnswersOnlyForItsScope(t *testing.T) {
	_, config := startServer(t)
	nodes, halves := startHalves(t, config, generateKeys(t, 0, 20))
	_, err := nodes[0].IsSaved(t.Context(), halves[1][0])
	require.ErrorIs(t, err, node.ErrOutOfScope)
	require.ErrorIs(t, nodes[0].Provide(t.Context(), halves[0][0], halves[1][0]), node.ErrOutOfScope)
	require.Empty(t, listKeys(t, nodes[0]))
	_, err = nodes[0].KeyStatus(t.Context(), halves[1][0])
	require.ErrorIs(t, err, node.ErrOutOfScope)

	_, err = node.Open(config, node.Options{Host: startHost(t), Scope: keyspace.Prefix{Start: 1, Length: 1}})
	require.ErrorContains(t, err, "Scope is 00000001/1")
}

func TestSampleOfAShardSpreadsOverItsScope(t *testing.T) {
	const sampleSize = 16
	_, config := startServer(t)
	scope := keyspace.NewPrefix(0xa000_0000, 4)
	announcer := startAnnouncer(t, node.Options{Host: startHost(t), Scope: scope, FirstSync: node.FirstSyncOptions{MayAnnounce: make(chan struct{})}}, config)
	require.NoError(t, announcer.Provide(t.Context(), selectScope(generateKeys(t, 0, 800_000), scope)...))
	sample, err := announcer.SampleKeys(t.Context(), sampleSize)
	require.NoError(t, err)
	require.Len(t, sample, sampleSize)
	// Strata of the whole keyspace would put the sample into one window of a fiftieth of the scope.
	slices.SortFunc(sample, func(a, b multihash.Multihash) int { return cmp.Compare(keyspace.Locate(a), keyspace.Locate(b)) })
	require.Greater(t, keyspace.Locate(sample[sampleSize-1])-keyspace.Locate(sample[0]), keyspace.Position(1<<28/8))
}

func TestManyShardsOnOneHostFillOneBatchPeer(t *testing.T) {
	server, config := startBatchServer(t, 100_000)
	nodes := startScopedNodes(t, startHost(t), startResources(t, config.GetLimits()), config, 6)
	provideByScope(t, nodes, generateKeys(t, 0, 20_000))
	waitUntil(t, func() bool { return server.Usage().Records == 20_000 })
	for _, announcer := range nodes {
		require.Zero(t, announcer.Stats().Totals.FailedVisits)
	}
}
