package nodehost

import (
	"testing"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

// The cap is tested through a pool, in package connpool.

var loopbackAddrs = []multiaddr.Multiaddr{
	multiaddr.StringCast("/ip4/127.0.0.1/tcp/0"), multiaddr.StringCast("/ip4/127.0.0.1/udp/0/quic-v1"),
}

func startHost(t *testing.T, listenAddrs ...multiaddr.Multiaddr) (host.Host, error) {
	identity, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(t, err)
	h, err := New(Config{Identity: identity, ListenAddrs: listenAddrs, MaxConnections: 4})
	if err == nil {
		t.Cleanup(func() { require.NoError(t, h.Close()) })
	}
	return h, err
}

func TestOccupiedListenAddressIsAnError(t *testing.T) {
	first, err := startHost(t, loopbackAddrs...)
	require.NoError(t, err)
	require.Len(t, first.Addrs(), 2)
	for _, occupied := range first.Addrs() {
		_, err := startHost(t, loopbackAddrs[0], occupied)
		require.ErrorContains(t, err, occupied.String())
	}
}

func TestHostDoesNotDialOutsideTheCap(t *testing.T) {
	first, err := startHost(t, loopbackAddrs...)
	require.NoError(t, err)
	second, err := startHost(t)
	require.NoError(t, err)
	second.Peerstore().AddAddrs(first.ID(), first.Addrs(), peerstore.PermanentAddrTTL)
	require.ErrorIs(t, second.Connect(t.Context(), *host.InfoFromHost(first)), errUnmanagedDial)
}
