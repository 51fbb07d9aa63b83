package kubo

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func startLoopbackHost(t *testing.T, options ...libp2p.Option) host.Host {
	h, err := libp2p.New(append(options, libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func TestConnectOfKuboKeepsTheAnnouncersConnection(t *testing.T) {
	server, err := dht.New(startLoopbackHost(t), dht.Mode(dht.ModeServer))
	require.NoError(t, err)
	defer server.Close()
	// Kubo's host has a router.
	shared := shareHost(hostInput{Host: startLoopbackHost(t, libp2p.Routing(func(host.Host) (routing.PeerRouting, error) { return server, nil }))})
	config, target, key := node.DefaultConfig(), *host.InfoFromHost(server.Host()), computeKey("content")
	config.DataDir, config.Bootstrap = t.TempDir(), []peer.AddrInfo{target}
	announcer, err := startOnHost(node.Options{Host: shared}, config)
	require.NoError(t, err)
	defer announcer.Close()
	require.NoError(t, announcer.Provide(t.Context(), key))
	require.Eventually(t, func() bool { return announcer.Stats().Totals.Records > 0 }, time.Minute, 10*time.Millisecond)

	require.NoError(t, shared.Connect(t.Context(), target))
	require.NoError(t, announcer.Close())
	require.Equal(t, network.Connected, shared.Network().Connectedness(target.ID))
}
