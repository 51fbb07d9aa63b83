package sockets_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

const (
	waitTimeout = 30 * time.Second
	pollPeriod  = 20 * time.Millisecond
)

func startSwarm(t testing.TB, config swarm.Config, shardCount int) *swarm.Swarm {
	var shards []swarm.Shard
	for range shardCount {
		shard, err := sockets.NewShard(config, sockets.Options{})
		swarmtest.CloseOnCleanup(t, shard, err)
		shards = append(shards, shard)
	}
	peers, err := swarm.New(t.Context(), config, shards...)
	require.NoError(t, err)
	return peers
}

func newHost(t testing.TB) host.Host {
	h, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.DisableRelay(), libp2p.ResourceManager(&network.NullResourceManager{}))
	require.NoError(t, err)
	t.Cleanup(func() { h.Close() })
	return h
}

func observeNode(t testing.TB, peers *swarm.Swarm, node peer.ID) swarm.NodeTraffic {
	observation, err := peers.Observe(t.Context())
	require.NoError(t, err)
	return observation.Nodes[node]
}

func waitForAllHolders(t *testing.T, peers *swarm.Swarm, node peer.ID, keys []multihash.Multihash) {
	// One count of all keys for each poll would take most of the CPU under the race detector.
	for _, key := range keys {
		require.Eventually(t, func() bool { return swarmtest.CountHolders(t, peers, node, []multihash.Multihash{key})[0] == 20 }, waitTimeout, pollPeriod)
	}
}

func encodeRecords(t testing.TB, sender host.Host, keys []multihash.Multihash) []byte {
	providers := pb.RawPeerInfosToPBPeers([]peer.AddrInfo{*host.InfoFromHost(sender)})
	var frames bytes.Buffer
	for _, key := range keys {
		_, err := protodelim.MarshalTo(&frames, &pb.Message{Type: pb.Message_ADD_PROVIDER, Key: key, ProviderPeers: providers})
		require.NoError(t, err)
	}
	return frames.Bytes()
}
