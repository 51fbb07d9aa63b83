package node_test

import (
	"net"
	"testing"

	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestSavedPeersAreDialledWhileTheBootstrapNameDoesNotResolve(t *testing.T) {
	t.Parallel()
	_, config := startServer(t)
	config.Bootstrap[0].Addrs = []multiaddr.Multiaddr{multiaddr.StringCast("/dns4/bootstrap.test").Encapsulate(config.Bootstrap[0].Addrs[0][1:])}
	setResolvedAddrs := func(addrs ...net.IPAddr) {
		resolver, err := madns.NewResolver(madns.WithDefaultResolver(&madns.MockResolver{IP: map[string][]net.IPAddr{"bootstrap.test": addrs}}))
		require.NoError(t, err)
		config.Resolver = swarm.ResolverFromMaDNS{Resolver: resolver}
	}
	// The node knows the second server by its IP address, and only until the restart as a bootstrap peer.
	_, other := startServer(t)
	config.Bootstrap = append(config.Bootstrap, other.Bootstrap...)
	setResolvedAddrs(net.IPAddr{IP: net.IPv4(127, 0, 0, 1)})
	h, key := startHost(t), generateKeys(t, 0, 1)[0]
	announcer := startAnnouncer(t, node.Options{Host: h}, config)
	waitUntil(t, func() bool { return announcer.Stats().Network.LivePeers == 2 })
	require.NoError(t, announcer.Provide(t.Context(), key))
	waitUntilFindable(t, announcer, key)
	require.NoError(t, announcer.Close())
	for _, server := range config.Bootstrap {
		require.NoError(t, h.Network().ClosePeer(server.ID))
	}

	config.Bootstrap = config.Bootstrap[:1]
	setResolvedAddrs()
	verification, err := startAnnouncer(t, node.Options{Host: h}, config).Verify(t.Context(), key)
	require.NoError(t, err)
	require.Positive(t, verification.ClosestPeers, "the node reaches none of its saved peers")
}
