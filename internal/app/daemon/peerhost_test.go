package daemon

import (
	"sync/atomic"
	"testing"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

// The resource manager only does accounting: this test opens no socket.
func TestPeerLimitsConnectionsOnlyPerPublicAddress(t *testing.T) {
	for address, expectedCount := range map[string]int{"/ip4/127.0.0.1": 20, "/ip4/10.0.0.1": 20, "/ip6/fd00::1": 20, "/ip4/192.0.2.1": 8} {
		resources, err := newPeerResourceManager()
		require.NoError(t, err)
		admittedCount := 0
		for range 20 {
			if _, err := resources.OpenConnection(network.DirInbound, false, multiaddr.StringCast(address+"/tcp/1")); err == nil {
				admittedCount++
			}
		}
		require.Equal(t, expectedCount, admittedCount, address)
		require.NoError(t, resources.Close())
	}
}

func TestPeerAcceptsNoConnectionBeforeItServesItsProtocols(t *testing.T) {
	identity, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(t, err)
	var isServing atomic.Bool
	peerHost, err := newPeerHost(identity, PeerConfig{ListenAddrs: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")}}, &isServing)
	require.NoError(t, err)
	defer peerHost.Close()
	client, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	defer client.Close()

	ctx := network.WithForceDirectDial(t.Context(), "skip backoff")
	require.Error(t, client.Connect(ctx, *host.InfoFromHost(peerHost)))
	isServing.Store(true)
	require.NoError(t, client.Connect(ctx, *host.InfoFromHost(peerHost)))
}
