package daemon

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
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
	config.AttachResources = func(resources *node.Resources) {
		require.NoError(t, resources.SetLimits(node.Limits{MaxConnections: 4, MaxDialRate: 1}))
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	result := make(chan error)
	go func() { result <- Run(ctx, config, listener, io.Discard) }()
	response, err := http.Get("http://" + listener.Addr().String() + "/v1/stats")
	require.NoError(t, err)
	defer response.Body.Close()
	var stats node.Stats
	require.NoError(t, json.NewDecoder(response.Body).Decode(&stats))
	stop()
	require.NoError(t, <-result)
	require.Equal(t, 4, stats.Network.MaxConnections)
}
