package node_test

import (
	"testing"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestConnectionThatHostAskedForOutlivesTheAnnouncer(t *testing.T) {
	requested, config := startServer(t)
	other := startSecondaryServer(t, &config)
	announcer, key := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 1)[0]
	require.NoError(t, announcer.Provide(t.Context(), key))
	waitUntil(t, func() bool { return hasRecord(requested, key) && hasRecord(other, key) })

	shared := announcer.Host()
	require.NoError(t, shared.Connect(t.Context(), *host.InfoFromHost(requested.Host())))
	require.NoError(t, announcer.Close())

	require.Equal(t, []peer.ID{requested.PeerID()}, shared.Network().Peers())
	require.NoError(t, shared.Connect(t.Context(), *host.InfoFromHost(other.Host())))
}
