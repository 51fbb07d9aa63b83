package connpool_test

import (
	"testing"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"
)

func TestWaitingSessionDoesNotEvictPinnedConnection(t *testing.T) {
	t.Parallel()
	pool, pinned, busy, waiting := newPool(t, newDedicatedHost(t, 3), 3), newPlainHost(t), newPlainHost(t), newPlainHost(t)
	pool.Pin([]peer.ID{pinned.ID(), busy.ID()})
	require.Equal(t, 1, pool.Usage().MaxSessions)
	requireVisit(t, pool, pinned, true)
	transfer, err := pool.Acquire(t.Context(), *host.InfoFromHost(busy), 0, getTargetAddrs, func(bool) {})
	require.NoError(t, err)

	result := make(chan error, 1)
	go func() {
		_, err := visitPeer(t.Context(), pool, *host.InfoFromHost(waiting))
		result <- err
	}()
	waitUntil(t, func() bool { return pool.Usage().ConnectionWaiters > 0 || len(result) > 0 })
	requireVisit(t, pool, pinned, false)
	transfer.Release()
	require.NoError(t, <-result)
}
