package wire

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
)

func startStockServer(t *testing.T, listenAddr string) *dht.IpfsDHT {
	server, err := dht.New(newPlainHost(t, listenAddr), dht.Mode(dht.ModeServer), dht.DisableAutoRefresh())
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return server
}

func TestStockServerStoresEveryRecordFromOneStream(t *testing.T) {
	t.Parallel()
	for _, listenAddr := range []string{loopbackTCP, loopbackQUIC} {
		server := startStockServer(t, listenAddr)
		n := newNetwork(t, server.Host())
		source := newSource(600, 7)
		longKey, err := multihash.Encode(append(make([]byte, 44), source.keys[9]...), multihash.IDENTITY)
		require.NoError(t, err)
		require.Len(t, longKey, 80)
		source.keys[9] = longKey

		require.NoError(t, visitPeer(t.Context(), n, server.Host(), source))

		require.Equal(t, len(source.keys), source.recordCount)
		require.EqualValues(t, 1, n.Usage().Streams)
		for _, key := range source.keys {
			providers, err := server.ProviderStore().GetProviders(t.Context(), key)
			require.NoError(t, err)
			require.Equal(t, []peer.AddrInfo{*host.InfoFromHost(n.host)}, providers)
		}
		opened := openSession(t, n, server.Host())
		for index, expected := range map[int]bool{5: true, 600: false} {
			reply, err := opened.GetProviders(t.Context(), makeKey(multihash.SHA2_256, index))
			require.NoError(t, err)
			require.Equal(t, expected, reply.HasRecord)
		}
		require.EqualValues(t, 1, n.Usage().Dials)
	}
}

func TestStockClientResolvesTheNodeThroughARetainedPeer(t *testing.T) {
	t.Parallel()
	server, client := startStockServer(t, loopbackTCP), startStockServer(t, loopbackTCP)
	require.NoError(t, client.Host().Connect(t.Context(), *host.InfoFromHost(server.Host())))
	waitUntil(t, func() bool { return client.RoutingTable().Size() == 1 && server.RoutingTable().Size() == 1 })
	n := newNetwork(t, server.Host())
	waitUntilIdentifyHasListenAddr(t, n)
	n.Retain([]peer.ID{server.PeerID()})

	reply, err := openSession(t, n, server.Host()).FindNode(t.Context(), []byte(n.host.ID()))

	require.NoError(t, err)
	require.Equal(t, []peer.AddrInfo{*host.InfoFromHost(client.Host())}, reply.Closer)
	waitUntil(t, func() bool { return len(server.Host().Peerstore().Addrs(n.host.ID())) > 0 })
	found, err := client.FindPeer(t.Context(), n.host.ID())
	require.NoError(t, err)
	require.Equal(t, n.host.Addrs(), found.Addrs)
}

func TestGatewayAddressTravelsOnlyInRecords(t *testing.T) {
	t.Parallel()
	gatewayAddrs := parseAddrs("/ip4/127.0.0.1/tcp/8080/http", "/dns4/gateway.invalid/tcp/443/tls/http")
	received := make(chan request, 1)
	server := startMock(t, &mockServer{admit: func(r request) bool {
		if r.Type == addProvider {
			received <- r
		}
		return true
	}})
	n := newNetwork(t, server, func(config *Config) { config.AnnounceAddrs = gatewayAddrs })
	waitUntilIdentifyHasListenAddr(t, n)

	require.NoError(t, visitPeer(t.Context(), n, server, newSource(1)))

	require.Equal(t, gatewayAddrs, (<-received).ProviderPeers[0].Addresses())
	waitUntil(t, func() bool { return len(server.Peerstore().Addrs(n.host.ID())) > 0 })
	require.ElementsMatch(t, append(n.host.Network().ListenAddresses(), parseAddrs("/dns4/gateway.invalid/tcp/443/https")...), server.Peerstore().Addrs(n.host.ID()),
		"identify has only the other spelling")
}

func TestNodeWithoutAddressSendsNoRecord(t *testing.T) {
	t.Parallel()
	server := startMock(t, &mockServer{})
	h, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	defer h.Close()
	n, err := New(h, newNetwork(t, server).config)
	require.NoError(t, err)
	defer n.Close()

	require.ErrorIs(t, visitPeer(t.Context(), n, server, newSource(1)), transport.ErrLocal)

	require.Empty(t, n.Addrs())
	require.Zero(t, server.loadCount(&server.recordCount))
}

func TestConnectedBootstrapPeerThatAppearsLaterSetsTheScope(t *testing.T) {
	t.Parallel()
	h, server, source := newPlainHost(t, loopbackTCP), startMock(t, &mockServer{}), newSource(1)
	config := newNetwork(t, server).config
	config.Bootstrap = func() []peer.AddrInfo { return peerstore.AddrInfos(h.Peerstore(), h.Network().Peers()) }
	n, err := New(h, config)
	require.NoError(t, err)
	defer n.Close()
	require.NoError(t, h.Connect(t.Context(), *host.InfoFromHost(server)))

	require.NoError(t, visitPeer(t.Context(), n, server, source))

	server.requireDelivered(t, source)
	require.Zero(t, n.Usage().Dials)
}

func TestOversizedAnnounceAddrsAreRefused(t *testing.T) {
	t.Parallel()
	addrs := slices.Repeat(parseAddrs("/dns4/"+strings.Repeat("a", 200)+".invalid/tcp/1"), 50)
	_, err := New(newPlainHost(t, loopbackTCP), Config{AnnounceAddrs: addrs})
	require.ErrorContains(t, err, "AnnounceAddrs")
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 20*time.Second, 5*time.Millisecond)
}

// waitUntilIdentifyHasListenAddr waits for the identify service of a new host, which learns its listen address asynchronously.
func waitUntilIdentifyHasListenAddr(t *testing.T, n *Network) {
	client, target := newPlainHost(t, loopbackTCP), peer.AddrInfo{ID: n.host.ID(), Addrs: n.host.Network().ListenAddresses()}
	identified, err := client.EventBus().Subscribe(new(event.EvtPeerIdentificationCompleted))
	require.NoError(t, err)
	defer identified.Close()
	for hasListenAddr := false; !hasListenAddr; {
		require.NoError(t, client.Connect(t.Context(), target))
		hasListenAddr = multiaddr.Contains((<-identified.Out()).(event.EvtPeerIdentificationCompleted).ListenAddrs, target.Addrs[0])
		require.NoError(t, client.Network().ClosePeer(target.ID))
	}
}
