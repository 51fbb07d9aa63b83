package connpool_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/test"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/transport"
)

func TestIdleConnectionsAreReusedAndEvictedRetainedLast(t *testing.T) {
	t.Parallel()
	h := newDedicatedHost(t, 3)
	pool := newPool(t, h, 3)
	retained, second, third := newPlainHost(t), newPlainHost(t), newPlainHost(t)
	pool.Retain([]peer.ID{retained.ID()})
	require.Equal(t, 2, pool.Usage().MaxSessions)

	requireVisit(t, pool, retained, true)
	requireVisit(t, pool, second, true)
	requireVisit(t, pool, second, false)
	requireVisit(t, pool, third, true)

	require.False(t, isConnected(h, second))
	requireVisit(t, pool, retained, false)
}

func TestOnlyRetainedConnectionsOutliveTheIdleTimeout(t *testing.T) {
	t.Parallel()
	runOnBothHosts(t, 8, func(t *testing.T, h host.Host) {
		pool, retained, other := newPool(t, h, 8, withShortIdleTimeout), newPlainHost(t), newPlainHost(t)
		pool.Retain([]peer.ID{retained.ID()})
		requireVisit(t, pool, retained, true)
		requireVisit(t, pool, other, true)

		waitUntil(t, func() bool { return !isConnected(h, other) })
		require.True(t, isConnected(h, retained))
		pool.Retain(nil)
		waitUntil(t, func() bool { return !isConnected(h, retained) && pool.Usage().Connections == 0 })
	})
}

func TestDedicatedHostKeepsNoAddressOfADisconnectedPeer(t *testing.T) {
	t.Parallel()
	h, server := newDedicatedHost(t, 8), newPlainHost(t)
	conn, err := newPool(t, h, 8, withShortIdleTimeout).Acquire(t.Context(), *host.InfoFromHost(server), 0, getTargetAddrs, func(bool) {})
	require.NoError(t, err)
	waitUntil(t, func() bool { return conn.SupportsProtocol("/ipfs/ping/1.0.0") })
	conn.Release()
	waitUntil(t, func() bool { return !isConnected(h, server) && len(h.Peerstore().Addrs(server.ID())) == 0 })
}

func TestPeerIsReachedOnItsLastAddress(t *testing.T) {
	t.Parallel()
	for _, maxConnections := range []int{1, 32} {
		runOnBothHosts(t, maxConnections, func(t *testing.T, h host.Host) {
			pool := newPool(t, h, maxConnections, withShortIdleTimeout, func(config *connpool.Config) { config.DialTimeout = time.Second })
			server := newPlainHost(t)
			addrs := slices.Concat((&deadListeners{hangs: true}).listenOnAddrs(t, 1), new(deadListeners).listenOnAddrs(t, 2), server.Addrs())

			_, err := visitPeer(t.Context(), pool, peer.AddrInfo{ID: server.ID(), Addrs: addrs})
			require.NoError(t, err)
			require.EqualValues(t, 1, pool.Usage().Dials)
			waitUntil(t, func() bool { return pool.Usage().Connections == 0 })
		})
	}
}

func TestAddressThatWorkedIsDialledFirst(t *testing.T) {
	t.Parallel()
	for _, maxConnections := range []int{1, 32} {
		runOnBothHosts(t, maxConnections, func(t *testing.T, h host.Host) {
			// With this timeout no handshake is late, which would start a parallel dial.
			pool := newPool(t, h, maxConnections, withShortIdleTimeout, func(config *connpool.Config) { config.DialTimeout = time.Minute })
			server, listeners := newPlainHost(t), new(deadListeners)
			target := peer.AddrInfo{ID: server.ID(), Addrs: slices.Concat(listeners.listenOnAddrs(t, 3), server.Addrs())}

			for range 2 {
				_, err := visitPeer(t.Context(), pool, target)
				require.NoError(t, err)
				require.Len(t, listeners.listAcceptTimes(), 3)
				waitUntil(t, func() bool { return pool.Usage().Connections == 0 })
			}
		})
	}
}

func TestDialRateCountsPeersAndNoBackoffApplies(t *testing.T) {
	t.Parallel()
	runOnBothHosts(t, 32, func(t *testing.T, h host.Host) {
		const dialRate, visitCount = 5, 6
		pool := newPool(t, h, 32)
		pool.SetLimits(connpool.Limits{MaxConnections: 32, MaxDialRate: dialRate})
		listeners, start := new(deadListeners), time.Now()
		target := peer.AddrInfo{ID: test.RandPeerIDFatal(t), Addrs: listeners.listenOnAddrs(t, 3)}

		for range visitCount {
			_, err := visitPeer(t.Context(), pool, target)
			require.Error(t, err)
			require.NotErrorIs(t, err, transport.ErrLocal)
		}

		require.Len(t, listeners.listAcceptTimes(), 3*visitCount)
		require.EqualValues(t, visitCount, pool.Usage().Dials)
		require.Greater(t, time.Since(start), time.Second)
	})
}

func TestHangingDialsDoNotMakeAnotherDialTimeOut(t *testing.T) {
	t.Parallel()
	runOnBothHosts(t, 512, func(t *testing.T, h host.Host) {
		const hangingCount = swarm.ConcurrentFdDials + 40
		pool := newPool(t, h, 512, func(config *connpool.Config) { config.DialTimeout = time.Minute })
		addrs := (&deadListeners{hangs: true}).listenOnAddrs(t, 1)
		ctx, cancel := context.WithCancel(t.Context())
		var group errgroup.Group
		for range hangingCount {
			id := test.RandPeerIDFatal(t)
			group.Go(func() error { _, err := visitPeer(ctx, pool, peer.AddrInfo{ID: id, Addrs: addrs}); return err })
		}
		waitUntil(t, func() bool { return pool.Usage().Connections == hangingCount && pool.Usage().DialWaiters == 0 })

		if _, isDedicated := h.(connpool.DedicatedHost); isDedicated {
			requireVisit(t, pool, newPlainHost(t), true)
		} else {
			require.Less(t, pool.Usage().Dials, uint64(swarm.ConcurrentFdDials), "the rest wait with no timeout running")
		}

		cancel()
		require.ErrorIs(t, group.Wait(), context.Canceled)
	})
}

func TestResourceManagerRefusalIsLocal(t *testing.T) {
	t.Parallel()
	noOutbound := rcmgr.PartialLimitConfig{System: rcmgr.ResourceLimits{ConnsOutbound: rcmgr.BlockAllLimit}}
	bySystem, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(noOutbound.Build(rcmgr.InfiniteLimits)))
	byAddress, addressErr := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(rcmgr.InfiniteLimits),
		rcmgr.WithNetworkPrefixLimit([]rcmgr.NetworkPrefixLimit{{Network: netip.MustParsePrefix("127.0.0.0/8")}}, nil))
	require.NoError(t, errors.Join(err, addressErr))
	for _, manager := range []network.ResourceManager{bySystem, byAddress} {
		pool := newPool(t, newPlainHost(t, libp2p.ResourceManager(manager)), 8)
		_, err = visitPeer(t.Context(), pool, *host.InfoFromHost(newPlainHost(t)))
		require.ErrorIs(t, err, transport.ErrLocal)
	}
}

func TestSharedHostKeepsTheConnectionsThatOthersUse(t *testing.T) {
	t.Parallel()
	h, borrowed, protected, busy, unused := newPlainHost(t), newPlainHost(t), newPlainHost(t), newPlainHost(t), newPlainHost(t)
	pool := newPool(t, h, 1)
	require.NoError(t, h.Connect(t.Context(), *host.InfoFromHost(borrowed)))
	h.ConnManager().Protect(protected.ID(), "test")
	busy.SetStreamHandler("/test", func(network.Stream) {})

	requireVisit(t, pool, busy, true)
	_, err := h.NewStream(t.Context(), busy.ID(), "/test")
	require.NoError(t, err)
	requireVisit(t, pool, borrowed, false)
	requireVisit(t, pool, protected, true)
	requireVisit(t, pool, unused, true)
	require.NoError(t, pool.Close())

	require.ElementsMatch(t, []peer.ID{borrowed.ID(), protected.ID(), busy.ID()}, h.Network().Peers())
	require.Equal(t, 1, pool.Usage().PeakConnections)
	require.Zero(t, pool.Usage().Connections)
}
