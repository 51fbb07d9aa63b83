package daemon

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestNodeStartsWithReloadedLimits(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{Announcer: node.DefaultConfig(), FS: vfs.Default}
	config.Announcer.DataDir, config.Announcer.Logger = t.TempDir(), slog.New(slog.DiscardHandler)
	config.Announcer.BootstrapFunc = func() []peer.AddrInfo { return nil }
	config.ApplyReloads = func(started *node.Config) { started.MaxConnections = 4 }
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var stats node.Stats
	config.HandleReloads = func(_ context.Context, announcer *node.Node) {
		defer stop()
		stats = announcer.Stats()
	}
	require.NoError(t, Run(ctx, config, listener, io.Discard))
	require.Equal(t, 4, stats.Network.MaxConnections)
}
