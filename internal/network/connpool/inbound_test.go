package connpool_test

import (
	"fmt"
	"testing"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/nodehost"
)

func connectClient(t *testing.T, h host.Host, protocolCode int) host.Host {
	client := newPlainHost(t)
	require.NoError(t, client.Connect(t.Context(), peer.AddrInfo{ID: h.ID(), Addrs: []multiaddr.Multiaddr{findListenAddr(h, protocolCode)}}))
	waitUntil(t, func() bool { return isConnected(h, client) })
	return client
}

func TestVisitKeepsThePeersInboundConnection(t *testing.T) {
	t.Parallel()
	h := newDedicatedHost(t, 8)
	pool, client := newPool(t, h, 8), connectClient(t, h, multiaddr.P_TCP)
	inbound := h.Network().Conns()[0]

	requireVisit(t, pool, client, false)
	require.NoError(t, pool.Close())

	require.False(t, inbound.IsClosed())
}

func TestBusyInboundConnectionsAreNotEvicted(t *testing.T) {
	t.Parallel()
	for _, protocolCode := range []int{multiaddr.P_TCP, multiaddr.P_UDP} {
		t.Run(fmt.Sprint(protocolCode), func(t *testing.T) {
			t.Parallel()
			h := newDedicatedHost(t, 8, func(config *nodehost.Config) {
				config.ResizeShares = func(int) nodehost.Shares { return nodehost.Shares{MaxInbound: 3} }
			})
			tagged, streaming, idle := connectClient(t, h, protocolCode), connectClient(t, h, protocolCode), connectClient(t, h, protocolCode)
			h.ConnManager().TagPeer(tagged.ID(), "queued", 10)
			openIdleStream(t, h, streaming, "/response")
			openIdleStream(t, idle, h, "/wantlist")

			connectClient(t, h, protocolCode)

			require.True(t, isConnected(h, tagged))
			require.True(t, isConnected(h, streaming))
			waitUntil(t, func() bool { return !isConnected(h, idle) })
		})
	}
}

func TestBusyOutboundConnectionMovesToTheInboundShare(t *testing.T) {
	t.Parallel()
	h, busy, idle := newDedicatedHost(t, 2), newPlainHost(t), newPlainHost(t)
	pool := newPool(t, h, 2)
	requireVisit(t, pool, busy, true)
	h.ConnManager().TagPeer(busy.ID(), "queued", 10)

	requireVisit(t, pool, idle, true)
	requireVisit(t, pool, newPlainHost(t), true)

	require.True(t, isConnected(h, busy))
	require.False(t, isConnected(h, idle))
	require.Equal(t, 2, pool.Usage().PeakConnections)
	require.NoError(t, busy.Close())
	waitUntil(t, func() bool { return pool.Usage().Connections == 1 })
}

func TestBusyClientDoesNotStopAnnouncingAtACapOfOne(t *testing.T) {
	t.Parallel()
	h := newDedicatedHost(t, 1)
	h.ConnManager().Protect(connectClient(t, h, multiaddr.P_TCP).ID(), "transfer")
	requireVisit(t, newPool(t, h, 1), newPlainHost(t), true)
}

func TestSetLimitsChangesTheCapOfARunningPool(t *testing.T) {
	t.Parallel()
	runOnBothHosts(t, 2, func(t *testing.T, h host.Host) {
		pool := newPool(t, h, 2)
		pool.SetLimits(connpool.Limits{MaxConnections: 8, MaxDialRate: 1100})
		for range 6 {
			requireVisit(t, pool, newPlainHost(t), true)
		}
		require.Len(t, h.Network().Conns(), 6)

		pool.SetLimits(connpool.Limits{MaxConnections: 3, MaxDialRate: 11, MaxBandwidth: 3000})

		waitUntil(t, func() bool { return len(h.Network().Conns()) == pool.Usage().MaxSessions })
		require.Equal(t, 3, pool.Usage().MaxConnections)
		require.InDelta(t, 10, pool.Usage().DialRate, 0.01)
		require.Equal(t, 2*3000/pool.Usage().MaxSessions, pool.MaxWriteSize())
	})
}
