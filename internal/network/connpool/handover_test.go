package connpool_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConnectionThatTheHostOpensWhileADialIsQueuedStaysOpen(t *testing.T) {
	t.Parallel()
	h, server := newPlainHost(t), newPlainHost(t)
	pool := newPool(t, h, 8)
	connectAndResolve := func(ctx context.Context, target peer.AddrInfo) ([]multiaddr.Multiaddr, error) {
		return target.Addrs, h.Connect(ctx, target)
	}
	conn, err := pool.Acquire(t.Context(), *host.InfoFromHost(server), 0, connectAndResolve, func(bool) {})
	require.NoError(t, err)
	conn.Release()

	require.NoError(t, pool.Close())

	require.True(t, isConnected(h, server))
}

func TestConnectOnWrappedHostTakesOverThePooledConnection(t *testing.T) {
	t.Parallel()
	h, requested, other := newPlainHost(t), newPlainHost(t), newPlainHost(t)
	pool := newPool(t, h, 1)
	requireVisit(t, pool, requested, true)
	expectedConns := h.Network().Conns()

	require.NoError(t, pool.WrapHost().Connect(t.Context(), peer.AddrInfo{ID: requested.ID()}))

	requireVisit(t, pool, other, true)
	require.NoError(t, pool.Close())
	require.True(t, len(h.Network().Conns()) == 1 && h.Network().Conns()[0] == expectedConns[0])
}

// blockingManager blocks the pool between its decision to close a connection and the close.
type blockingManager struct {
	connmgr.NullConnMgr
	blockCaller func()
}

func (m blockingManager) IsProtected(peer.ID, string) bool {
	m.blockCaller()
	return false
}

func TestConnectOnWrappedHostNeverReturnsAClosingConnection(t *testing.T) {
	t.Parallel()
	blocked, resumed := make(chan struct{}), make(chan struct{})
	manager := blockingManager{blockCaller: sync.OnceFunc(func() { close(blocked); <-resumed })}
	h, server := newPlainHost(t, libp2p.ConnectionManager(manager)), newPlainHost(t)
	pool := newPool(t, h, 8, withShortIdleTimeout)
	requireVisit(t, pool, server, true)
	<-blocked

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	assert.ErrorIs(t, pool.WrapHost().Connect(ctx, *host.InfoFromHost(server)), context.DeadlineExceeded)
	close(resumed)
	require.NoError(t, pool.WrapHost().Connect(t.Context(), *host.InfoFromHost(server)))

	require.NoError(t, pool.Close())
	require.True(t, isConnected(h, server))
}
