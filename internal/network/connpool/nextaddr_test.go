package connpool_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/network/connpool"
)

func TestDialAfterACancelledOneBeginsWithTheNextAddress(t *testing.T) {
	t.Parallel()
	runOnBothHosts(t, 8, func(t *testing.T, h host.Host) {
		// With this timeout no handshake is late, which would start a parallel dial.
		pool := newPool(t, h, 8, func(config *connpool.Config) { config.DialTimeout = time.Hour })
		server, listeners := newPlainHost(t), &deadListeners{hangs: true}
		target := peer.AddrInfo{ID: server.ID(), Addrs: slices.Concat(listeners.listenOnAddrs(t, 1), server.Addrs())}
		ctx, cancel := context.WithCancel(t.Context())
		var group errgroup.Group
		group.Go(func() error { _, err := visitPeer(ctx, pool, target); return err })
		waitUntil(t, func() bool { return len(listeners.listAcceptTimes()) > 0 })
		cancel()
		require.Error(t, group.Wait())

		secondCtx, cancelSecond := context.WithTimeout(t.Context(), time.Minute)
		defer cancelSecond()
		_, err := visitPeer(secondCtx, pool, target)
		require.NoError(t, err)
	})
}
