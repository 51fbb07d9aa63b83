package interop

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	kbucket "github.com/libp2p/go-libp2p-kbucket"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const bucketSize = 20

// serverNetwork is go-libp2p-kad-dht servers whose address books share a clock that the test advances.
type serverNetwork struct {
	servers     map[peer.ID]*dht.IpfsDHT
	ids         []peer.ID
	clockOffset atomic.Int64
	// valueKey is the key of the last PUT_VALUE, with which a daemon publishes its witness.
	valueKey atomic.Pointer[string]
}

func (n *serverNetwork) observeRequest(_ context.Context, _ network.Stream, request *pb.Message) {
	if request.GetType() == pb.Message_PUT_VALUE {
		n.valueKey.Store(new(string(request.GetKey())))
	}
}

func (n *serverNetwork) Now() time.Time { return time.Now().Add(time.Duration(n.clockOffset.Load())) }

func startServerNetwork(t *testing.T, protocolID protocol.ID) *serverNetwork {
	n := &serverNetwork{servers: map[peer.ID]*dht.IpfsDHT{}}
	for range 4 * bucketSize {
		store, err := pstoremem.NewPeerstore(pstoremem.WithClock(n))
		require.NoError(t, err)
		server := startDHT(t, newHost(t, libp2p.Peerstore(store)), dht.Mode(dht.ModeServer), dht.V1ProtocolOverride(protocolID), dht.OnRequestHook(n.observeRequest))
		n.servers[server.PeerID()], n.ids = server, append(n.ids, server.PeerID())
	}
	for _, id := range n.ids[1:] {
		n.bootstrapNode(t, n.servers[id])
		_, err := n.servers[id].GetClosestPeers(t.Context(), string(id))
		require.NoError(t, err)
	}
	return n
}

func (n *serverNetwork) getBootstrapHost() host.Host { return n.servers[n.ids[0]].Host() }

func (n *serverNetwork) bootstrapNode(t *testing.T, node *dht.IpfsDHT) {
	require.NoError(t, node.Host().Connect(t.Context(), *host.InfoFromHost(n.getBootstrapHost())))
	require.Eventually(t, func() bool { return node.RoutingTable().Size() > 0 }, stepTimeout, time.Millisecond)
}

func (n *serverNetwork) getClosestServers(key string) []peer.ID {
	return kbucket.SortClosestPeers(n.ids, kbucket.ConvertKey(key))[:bucketSize]
}

// waitForRecord waits until each of the closest servers of key names provider.
func (n *serverNetwork) waitForRecord(t *testing.T, provider peer.ID, key cid.Cid) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) {
		for _, id := range n.getClosestServers(string(key.Hash())) {
			providers, err := n.servers[id].ProviderStore().GetProviders(t.Context(), key.Hash())
			require.NoError(c, err)
			require.Len(c, providers, 1)
			require.Equal(c, provider, providers[0].ID)
		}
	})
}
