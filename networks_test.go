package keysweep_test

import (
	"net"
	"testing"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
)

const lanProtocol = "/ipfs/lan/kad/1.0.0"

// startSecondaryServer starts a server of the LAN DHT and adds its network to config.
func startSecondaryServer(t *testing.T, config *keysweep.Config) *dht.IpfsDHT {
	server, err := dht.New(startHost(t), dht.Mode(dht.ModeServer), dht.V1ProtocolOverride(lanProtocol))
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	peers := []peer.AddrInfo{*host.InfoFromHost(server.Host())}
	config.SecondaryNetworks = []keysweep.SecondaryNetwork{{Protocol: lanProtocol, BootstrapFunc: func() []peer.AddrInfo { return peers }}}
	return server
}

func TestNetworksShareKeysAndConnectionCap(t *testing.T) {
	wanServer, config := startServer(t)
	lanServer := startSecondaryServer(t, &config)
	config.MaxConnections = 1
	announcer, key := startAnnouncer(t, startHost(t), config), generateKeys(t, 0, 1)[0]
	require.NoError(t, announcer.Provide(t.Context(), key))
	waitUntil(t, func() bool { return hasRecord(wanServer, key) && hasRecord(lanServer, key) })
	require.Equal(t, 1, announcer.Stats().Network.PeakConnections)
	require.Equal(t, config.Protocol, announcer.Protocol())
}

func TestEachNetworkKeepsItsLedger(t *testing.T) {
	_, wanConfig := startServer(t)
	lanConfig := wanConfig
	lanConfig.Bootstrap, lanConfig.BootstrapFunc = nil, func() []peer.AddrInfo { return nil }
	startSecondaryServer(t, &lanConfig)
	h, key := startHost(t), generateKeys(t, 0, 1)[0]
	for _, step := range []struct {
		name            string
		config          keysweep.Config
		expectedPrimary string
		expectedRecords uint64
	}{
		{"first start on the LAN", lanConfig, lanProtocol, 1},
		{"restart on the LAN", lanConfig, lanProtocol, 0},
		{"first start on the WAN", wanConfig, string(wanConfig.Protocol), 1},
		{"restart with WAN peers only in the ledger", lanConfig, string(wanConfig.Protocol), 0},
	} {
		announcer := startAnnouncer(t, h, step.config)
		waitUntil(t, func() bool { return string(announcer.Protocol()) == step.expectedPrimary })
		// A key that is provided before the first answer is sent twice.
		waitUntil(t, func() bool { return announcer.Stats().Network.Online })
		require.NoError(t, announcer.Provide(t.Context(), key))
		waitUntilFindable(t, announcer, key)
		require.Equal(t, step.expectedRecords, announcer.Stats().Totals.Records, step.name)
		require.NoError(t, announcer.Close())
	}
}

func TestSecondaryNetworksAreValidated(t *testing.T) {
	_, config := startServer(t)
	config.SecondaryNetworks = []keysweep.SecondaryNetwork{{Protocol: config.Protocol}}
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
	require.NoError(t, startAnnouncer(t, startHost(t), config).Provide(t.Context(), key))
	waitUntil(t, func() bool { return hasRecord(server, key) })
}
