package daemon

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

func TestUndialableBitswapServerIsReported(t *testing.T) {
	h, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	defer h.Close()
	var log strings.Builder
	config := Config{Announcer: node.DefaultConfig(), Bitswap: BitswapConfig{Enabled: true, MaxBandwidth: DefaultBitswapBandwidth}}
	config.Announcer.Logger = slog.New(slog.NewTextHandler(&log, nil))
	config.Announcer.AnnounceAddrs = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/443/tls/http")} // Never dialled.
	service, err := startRetrieval(config, h, apitest.StartAnnouncer(t, nil))
	require.NoError(t, err)
	stats := service.getStats()
	require.NoError(t, service.Close())

	require.Equal(t, "no", stats.Dialable)
	require.Len(t, stats.Warnings, 1)
	require.Equal(t, "not-dialable", stats.Warnings[0].Code)
	require.Contains(t, log.String(), "set --listen")
	require.Equal(t, config.Announcer.MaxConnections/4, config.getMaxInbound()+config.countGatewayConnections())
}
