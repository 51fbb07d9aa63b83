package connpool_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/test"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// failingHost fails every dial with the result of getError, and opens no socket for it.
type failingHost struct {
	host.Host
	connpool.DedicatedHost
	getError func() error
}

func (h failingHost) DialAddr(context.Context, peer.ID, multiaddr.Multiaddr, int, func() bool) (network.Conn, error) {
	return nil, h.getError()
}

func newFailingPool(t *testing.T, getError func() error) (*connpool.Pool, peer.AddrInfo) {
	h := newDedicatedHost(t, 8)
	target := peer.AddrInfo{ID: test.RandPeerIDFatal(t), Addrs: []multiaddr.Multiaddr{loopbackTCP}}
	return newPool(t, failingHost{h, h.(connpool.DedicatedHost), getError}, 8), target
}

func TestMissingRouteCountsAgainstThePeer(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{syscall.ENETUNREACH, syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT, swarm.ErrDialRefusedBlackHole} {
		pool, target := newFailingPool(t, func() error { return cause })
		_, err := visitPeer(t.Context(), pool, target)
		require.ErrorIs(t, err, cause)
		require.NotErrorIs(t, err, transport.ErrLocal)
		require.Equal(t, 1, pool.Usage().UnroutablePeers)
	}
}

func TestConcurrentCallersShareOneFailedDial(t *testing.T) {
	t.Parallel()
	const callerCount = 16
	var startedCount atomic.Int64
	pool, target := newFailingPool(t, func() error {
		for isWaiting := true; isWaiting; time.Sleep(100 * time.Millisecond) {
			isWaiting = startedCount.Load() < callerCount
		}
		return syscall.ETIMEDOUT
	})
	var group errgroup.Group
	for range callerCount {
		group.Go(func() error {
			startedCount.Add(1)
			_, err := visitPeer(t.Context(), pool, target)
			return err
		})
	}
	require.ErrorIs(t, group.Wait(), syscall.ETIMEDOUT)
	require.Less(t, pool.Usage().Dials, uint64(callerCount/2))
}

// This test changes a limit of the process, so it is not parallel.
func TestOpenFileLimitLowersTheCap(t *testing.T) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 200, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()

	usage := newPool(t, newDedicatedHost(t, 512), 512).Usage()

	require.Equal(t, transport.CapOpenFiles, usage.CapSource)
	require.Equal(t, []int{100, 94}, []int{usage.MaxConnections, usage.MaxSessions}, "inbound sockets count too")
}
