package connpool_test

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/nodehost"
)

var (
	loopbackTCP  = multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")
	loopbackQUIC = multiaddr.StringCast("/ip4/127.0.0.1/udp/0/quic-v1")
)

func newPlainHost(t *testing.T, options ...libp2p.Option) host.Host {
	h, err := libp2p.New(append(options, libp2p.ListenAddrs(loopbackTCP), libp2p.DisableMetrics())...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func newDedicatedHost(t *testing.T, maxConnections int, options ...func(*nodehost.Config)) host.Host {
	identity, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(t, err)
	config := nodehost.Config{Identity: identity, ListenAddrs: []multiaddr.Multiaddr{loopbackTCP, loopbackQUIC}, MaxConnections: maxConnections}
	for _, option := range options {
		option(&config)
	}
	h, err := nodehost.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

// runOnBothHosts runs test on the daemon's host and on a shared one.
func runOnBothHosts(t *testing.T, maxConnections int, test func(*testing.T, host.Host)) {
	t.Run("dedicated", func(t *testing.T) { t.Parallel(); test(t, newDedicatedHost(t, maxConnections)) })
	t.Run("shared", func(t *testing.T) { t.Parallel(); test(t, newPlainHost(t)) })
}

func newPool(t *testing.T, h host.Host, maxConnections int, options ...func(*connpool.Config)) *connpool.Pool {
	group, err := connpool.NewGroup(connpool.Limits{MaxConnections: maxConnections, MaxDialRate: 1000})
	require.NoError(t, err)
	return newPoolInGroup(t, h, group, options...)
}

func newPoolInGroup(t *testing.T, h host.Host, group *connpool.Group, options ...func(*connpool.Config)) *connpool.Pool {
	config := connpool.Config{DialTimeout: 10 * time.Second, IdleTimeout: time.Hour}
	for _, option := range options {
		option(&config)
	}
	pool, err := connpool.NewPool(h, group, config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pool.Close()) })
	return pool
}

func withShortIdleTimeout(config *connpool.Config) { config.IdleTimeout = 50 * time.Millisecond }

// visitPeer acquires and releases a connection, and reports whether that took a dial.
func visitPeer(ctx context.Context, pool *connpool.Pool, target peer.AddrInfo) (dialed bool, err error) {
	conn, err := pool.Acquire(ctx, target, 0, getTargetAddrs, func(dialing bool) { dialed = dialing })
	if err == nil {
		conn.Release()
	}
	return dialed, err
}

func requireVisit(t *testing.T, pool *connpool.Pool, server host.Host, expectDial bool) {
	t.Helper()
	dialed, err := visitPeer(t.Context(), pool, *host.InfoFromHost(server))
	require.NoError(t, err)
	require.Equal(t, expectDial, dialed)
}

func isConnected(a, b host.Host) bool { return a.Network().Connectedness(b.ID()) == network.Connected }

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 20*time.Second, 5*time.Millisecond)
}

// deadListeners accept sockets and never complete a handshake.
type deadListeners struct {
	// hangs keeps a socket open until the dialer closes it.
	hangs       bool
	mutex       sync.Mutex
	acceptTimes []time.Time
}

func (d *deadListeners) listenOnAddrs(t *testing.T, count int) (addrs []multiaddr.Multiaddr) {
	for range count {
		listener, err := manet.Listen(loopbackTCP)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		addrs = append(addrs, listener.Multiaddr())
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go d.handleConn(conn)
			}
		}()
	}
	return addrs
}

func (d *deadListeners) handleConn(conn manet.Conn) {
	defer conn.Close()
	d.mutex.Lock()
	d.acceptTimes = append(d.acceptTimes, time.Now())
	d.mutex.Unlock()
	if d.hangs {
		_, _ = io.Copy(io.Discard, conn)
	}
}

func getTargetAddrs(_ context.Context, target peer.AddrInfo) ([]multiaddr.Multiaddr, error) {
	return target.Addrs, nil
}

func (d *deadListeners) listAcceptTimes() []time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.acceptTimes
}

func findListenAddr(h host.Host, protocolCode int) multiaddr.Multiaddr {
	addrs := h.Addrs()
	return addrs[slices.IndexFunc(addrs, func(addr multiaddr.Multiaddr) bool { return addr[1].Code() == protocolCode })]
}
