package node_test

import (
	"net"
	"sync/atomic"
	"testing"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

const lanProtocol = "/ipfs/lan/kad/1.0.0"

// startSecondaryServer starts a server of the LAN DHT and adds its network to config.
func startSecondaryServer(t *testing.T, config *node.Config) *dht.IpfsDHT {
	server, err := dht.New(startHost(t), dht.Mode(dht.ModeServer), dht.V1ProtocolOverride(lanProtocol))
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	peers := []peer.AddrInfo{*host.InfoFromHost(server.Host())}
	config.SecondaryNetworks = []node.SecondaryNetwork{{Protocol: lanProtocol, BootstrapFunc: func() []peer.AddrInfo { return peers }}}
	return server
}

func TestNetworksShareKeysAndConnectionCap(t *testing.T) {
	wanServer, config := startServer(t)
	lanServer := startSecondaryServer(t, &config)
	config.MaxConnections = 1
	announcer, key := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 1)[0]
	require.NoError(t, announcer.Provide(t.Context(), key))
	waitUntil(t, func() bool { return hasRecord(wanServer, key) && hasRecord(lanServer, key) })
	require.Equal(t, 1, announcer.Stats().Network.PeakConnections)
	require.Equal(t, config.Protocol, announcer.Protocol())
}

func TestNetworksShareTheCapacityOfTheBandwidthLimit(t *testing.T) {
	wanServer, config := startServer(t)
	config.MaxBandwidth = 1 << 20
	key := generateKeys(t, 0, 1)[0]
	single := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	require.NoError(t, single.Provide(t.Context(), key))
	waitUntilFindable(t, single, key)
	singleCapacity := single.Stats().CapacityKeys
	require.NoError(t, single.Close())

	lanServer := startSecondaryServer(t, &config)
	dual := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	require.NoError(t, dual.Provide(t.Context(), key))
	waitUntilFindable(t, dual, key)
	waitUntil(t, func() bool { return hasRecord(wanServer, key) && hasRecord(lanServer, key) })
	// A server can hold the record before the node counts that server as live.
	waitUntil(t, func() bool { return dual.Stats().CapacityKeys < singleCapacity*3/4 })
	require.InEpsilon(t, singleCapacity/2, dual.Stats().CapacityKeys, 0.1)
}

// syncKeys makes keys the saved set. Unlike a small Provide, it does not use the priority lane, whose keys may be sent twice.
func syncKeys(t *testing.T, announcer *node.Node, keys []multihash.Multihash) {
	_, err := announcer.Sync(t.Context(), keyinput.NewStream(keys...))
	require.NoError(t, err)
}

// Each start saves one more key, so a network whose ledger was kept gets one record.
func TestEachNetworkKeepsItsLedger(t *testing.T) {
	wanServer, config := startServer(t)
	lanServer := startSecondaryServer(t, &config)
	h, keys := startHost(t), generateKeys(t, 0, 4)
	var wanPeers atomic.Pointer[[]peer.AddrInfo]
	wanBootstrap := config.Bootstrap
	config.Bootstrap, config.BootstrapFunc = nil, func() []peer.AddrInfo { return *wanPeers.Load() }
	config.AnnounceAddrs = h.Addrs()
	for index, step := range []struct {
		name                   string
		joinsWAN               bool
		expectedInitialPrimary protocol.ID
		expectedRecords        uint64
	}{
		{"first start on the LAN", false, lanProtocol, 1},
		{"restart on the LAN", false, lanProtocol, 1},
		{"first start on the WAN", true, lanProtocol, 3},
		// The LAN must not hide that the records on the WAN are no longer renewed.
		{"restart on the WAN", true, config.Protocol, 1},
	} {
		// As in Kubo, the WAN has no bootstrap peer at start. Its peers in the ledger are then outside the dial scope.
		wanPeers.Store(new([]peer.AddrInfo))
		require.NoError(t, h.Network().ClosePeer(wanServer.PeerID()))
		announcer := startAnnouncer(t, node.Options{Host: h}, config)
		syncKeys(t, announcer, keys[:index+1])
		waitUntil(t, func() bool { return hasRecord(lanServer, keys[index]) })
		require.Equal(t, step.expectedInitialPrimary, announcer.Protocol(), step.name)
		require.Empty(t, h.Network().ConnsToPeer(wanServer.PeerID()), step.name)
		if step.joinsWAN {
			wanPeers.Store(&wanBootstrap)
			waitUntil(t, func() bool { return announcer.Protocol() == config.Protocol })
		}
		for _, key := range keys[:index+1] {
			waitUntilFindable(t, announcer, key)
		}
		require.Equal(t, step.expectedRecords, announcer.Stats().Totals.Records, step.name)
		require.NoError(t, announcer.Close())
	}
}

func TestSecondaryNetworksAreValidated(t *testing.T) {
	_, config := startServer(t)
	config.SecondaryNetworks = []node.SecondaryNetwork{{Protocol: config.Protocol}}
	require.ErrorContains(t, config.Validate(), "SecondaryNetworks[0].Protocol")
	config.SecondaryNetworks[0].Protocol = lanProtocol
	require.ErrorContains(t, config.Validate(), "SecondaryNetworks[0].BootstrapFunc")
}

func TestPeerNamesUseConfiguredResolver(t *testing.T) {
	server, config := startServer(t)
	resolver, err := madns.NewResolver(madns.WithDefaultResolver(&madns.MockResolver{
		IP: map[string][]net.IPAddr{"server.invalid": {{IP: net.IPv4(127, 0, 0, 1)}}},
	}))
	require.NoError(t, err)
	config.Resolver = swarm.ResolverFromMaDNS{Resolver: resolver}
	config.Bootstrap[0].Addrs = []multiaddr.Multiaddr{multiaddr.StringCast("/dns4/server.invalid").Encapsulate(config.Bootstrap[0].Addrs[0][1:])}
	key := generateKeys(t, 0, 1)[0]
	require.NoError(t, startAnnouncer(t, node.Options{Host: startHost(t)}, config).Provide(t.Context(), key))
	waitUntil(t, func() bool { return hasRecord(server, key) })
}
