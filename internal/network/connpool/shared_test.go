package connpool_test

import (
	"context"
	"testing"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/test"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/network/transport"
)

func openIdleStream(t *testing.T, from, to host.Host, id protocol.ID) {
	to.SetStreamHandler(id, func(network.Stream) {})
	_, err := from.NewStream(t.Context(), to.ID(), id)
	require.NoError(t, err)
}

func TestSharedHostKeepsCapacityForItsClients(t *testing.T) {
	t.Parallel()
	const inboundLimit = 6
	limits := rcmgr.PartialLimitConfig{System: rcmgr.ResourceLimits{Conns: 2 * inboundLimit, ConnsInbound: inboundLimit}}
	manager, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits.Build(rcmgr.InfiniteLimits)))
	require.NoError(t, err)
	h := newPlainHost(t, libp2p.ResourceManager(manager))
	pool := newPool(t, h, 512)
	require.Equal(t, transport.CapHost, pool.Usage().CapSource)
	require.Equal(t, 4, pool.Usage().MaxSessions)

	for range 3 * inboundLimit {
		server := newPlainHost(t)
		requireVisit(t, pool, server, true)
		openIdleStream(t, h, server, "/broadcast")
	}

	for range inboundLimit {
		client := newPlainHost(t)
		require.NoError(t, client.Connect(t.Context(), *host.InfoFromHost(h)))
		waitUntil(t, func() bool { return isConnected(h, client) })
	}
}

func TestSharedHostKeepsTaggedConnectionsButNotThoseOfItsDHT(t *testing.T) {
	t.Parallel()
	h, tagged, dhtServer := newPlainHost(t), newPlainHost(t), newPlainHost(t)
	pool := newPool(t, h, 8)
	requireVisit(t, pool, tagged, true)
	requireVisit(t, pool, dhtServer, true)
	h.ConnManager().TagPeer(tagged.ID(), "user-connect", 100)
	h.ConnManager().TagPeer(dhtServer.ID(), "kbucket", 5)
	openIdleStream(t, h, dhtServer, "/ipfs/kad/1.0.0")

	require.NoError(t, pool.Close())

	require.Equal(t, []peer.ID{tagged.ID()}, h.Network().Peers())
}

func TestProtectionByARoutingTableDoesNotExemptAConnectionFromTheCap(t *testing.T) {
	t.Parallel()
	h, peering := newPlainHost(t), newPlainHost(t)
	pool := newPool(t, h, 1)
	h.ConnManager().Protect(peering.ID(), "peering")
	servers := []host.Host{peering, newPlainHost(t), newPlainHost(t), newPlainHost(t)}
	for _, server := range servers {
		h.ConnManager().Protect(server.ID(), "kbucket")
		requireVisit(t, pool, server, true)
	}

	require.ElementsMatch(t, []peer.ID{peering.ID(), servers[3].ID()}, h.Network().Peers())
	for _, server := range servers {
		require.True(t, h.ConnManager().IsProtected(server.ID(), "kbucket"))
	}
}

func TestFailedDialKeepsTheAddressesOfOtherComponents(t *testing.T) {
	t.Parallel()
	h, listeners := newPlainHost(t), &deadListeners{hangs: true}
	pool, target := newPool(t, h, 8), peer.AddrInfo{ID: test.RandPeerIDFatal(t), Addrs: listeners.listenOnAddrs(t, 2)}
	ctx, cancel := context.WithCancel(t.Context())
	h.Peerstore().AddAddr(target.ID, target.Addrs[1], peerstore.TempAddrTTL)
	var group errgroup.Group
	group.Go(func() error { _, err := visitPeer(ctx, pool, target); return err })
	waitUntil(t, func() bool { return len(listeners.listAcceptTimes()) > 0 })
	h.Peerstore().AddAddr(target.ID, target.Addrs[0], peerstore.TempAddrTTL)

	cancel()

	require.Error(t, group.Wait())
	require.ElementsMatch(t, target.Addrs, h.Peerstore().Addrs(target.ID))
}

func TestPoolTakesOnlyTheOutboundConnectionsThatTheHostCanSpare(t *testing.T) {
	t.Parallel()
	const outboundLimit = 6
	limits := rcmgr.PartialLimitConfig{System: rcmgr.ResourceLimits{Conns: 2 * outboundLimit, ConnsInbound: outboundLimit}}
	manager, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits.Build(rcmgr.InfiniteLimits)))
	require.NoError(t, err)
	h := newPlainHost(t, libp2p.ResourceManager(manager))
	var others []host.Host
	for _, id := range []protocol.ID{"/ipfs/kad/1.0.0", "/ipfs/kad/1.0.0", "/ipfs/kad/1.0.0", "/bitswap", "/bitswap"} {
		other := newPlainHost(t)
		require.NoError(t, h.Connect(t.Context(), *host.InfoFromHost(other)))
		openIdleStream(t, h, other, id)
		others = append(others, other)
	}
	h.ConnManager().Protect(others[2].ID(), "peering")
	pool := newPool(t, h, 512)
	for range 3 {
		requireVisit(t, pool, newPlainHost(t), true)
	}
	waitUntil(t, func() bool { return len(h.Network().Conns()) == outboundLimit })
	require.True(t, isConnected(h, others[0]) && isConnected(h, others[1]), "idle connections of the pool displace none of the host's")

	for range 3 {
		conn, err := pool.Acquire(t.Context(), *host.InfoFromHost(newPlainHost(t)), 0, getTargetAddrs, func(bool) {})
		require.NoError(t, err)
		defer conn.Release()
	}

	require.Len(t, h.Network().Conns(), outboundLimit)
	for index, other := range others {
		require.Equal(t, index >= 2, isConnected(h, other), "only unprotected DHT connections make room; peer %d", index)
	}
}
