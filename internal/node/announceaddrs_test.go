package node_test

import (
	"testing"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestAnnounceAddrWithOtherPeerIDIsRefused(t *testing.T) {
	const prefix = "/ip4/127.0.0.1/tcp/4001/p2p/"
	_, config := startServer(t)
	h, otherID := startHost(t), config.Bootstrap[0].ID.String()
	for addr, expected := range map[string]string{prefix + otherID: "ends in a peer ID other than", "/p2p/" + h.ID().String(): "has no host"} {
		config.AnnounceAddrs = []multiaddr.Multiaddr{multiaddr.StringCast(addr)}
		_, err := node.Open(config, node.Options{Host: h})
		require.ErrorContains(t, err, expected)
	}
	config.AnnounceAddrs = []multiaddr.Multiaddr{multiaddr.StringCast(prefix + h.ID().String()), multiaddr.StringCast(prefix + otherID + "/p2p-circuit")}
	startAnnouncer(t, node.Options{Host: h}, config)
}

// The test only validates, so it dials none of its addresses.
func TestPublicNetworkNeedsPublicAnnounceAddr(t *testing.T) {
	config, private := node.DefaultConfig(), multiaddr.StringCast("/ip4/10.0.0.5/tcp/8080/http")
	config.DataDir, config.Bootstrap = t.TempDir(), dht.GetDefaultBootstrapPeerAddrInfos()
	for _, addr := range []string{private.String(), "/ip6/::1/tcp/1", "/dns4/gateway.local/tcp/443/tls/http"} {
		config.AnnounceAddrs = []multiaddr.Multiaddr{multiaddr.StringCast(addr)}
		require.ErrorContains(t, config.Validate(), "AnnounceAddrs has no public address", addr)
	}
	config.AnnounceAddrs = []multiaddr.Multiaddr{private, multiaddr.StringCast("/dns4/gateway.example.org/tcp/443/tls/http")}
	require.NoError(t, config.Validate())

	config.AnnounceAddrs = config.AnnounceAddrs[:1]
	for _, addr := range []string{"/ip4/10.0.0.1/tcp/4001", "/dns4/peer.example.org/tcp/4001"} {
		config.Bootstrap = []peer.AddrInfo{{ID: "peer", Addrs: []multiaddr.Multiaddr{multiaddr.StringCast(addr)}}}
		require.NoError(t, config.Validate(), addr)
	}
}
