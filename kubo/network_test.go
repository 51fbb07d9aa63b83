package kubo

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p-kad-dht/dual"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

// These addresses are only classified, never dialled.
var (
	publicAddr  = multiaddr.StringCast("/dnsaddr/bootstrap.example.com")
	privateAddr = multiaddr.StringCast("/ip4/10.0.0.1/tcp/4001")
)

// newIsolatedDHT returns a DHT without listeners or bootstrap peers.
func newIsolatedDHT(t *testing.T) *dual.DHT {
	h, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	dualDHT, err := dual.New(h)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, dualDHT.Close()) })
	return dualDHT
}

func TestSelectorPrefersWAN(t *testing.T) {
	selector := newNetworkSelector(newIsolatedDHT(t), []peer.AddrInfo{{Addrs: []multiaddr.Multiaddr{publicAddr}}})
	now := time.Now()
	for index, step := range []struct {
		elapsed            time.Duration
		wanPeers, lanPeers int
		expected           *dhtNetwork
	}{
		{time.Second, 0, 1, selector.wan},
		{time.Hour, 0, 0, selector.wan},
		{time.Second, 0, 1, selector.lan},
		{time.Hour, 0, 0, selector.lan},
		{time.Second, 1, 1, selector.wan},
		{wanTimeout - time.Second, 0, 1, selector.wan},
		{time.Second, 0, 1, selector.lan},
	} {
		selector.wan.countPeers = func() int { return step.wanPeers }
		selector.lan.countPeers = func() int { return step.lanPeers }
		now = now.Add(step.elapsed)
		require.Same(t, step.expected, selector.selectNetwork(now), "step %d", index)
	}
}

func TestSelectorStartsOnLANWithoutPublicBootstrapPeer(t *testing.T) {
	selector := newNetworkSelector(newIsolatedDHT(t), []peer.AddrInfo{{Addrs: []multiaddr.Multiaddr{privateAddr}}})
	require.Same(t, selector.lan, selector.selectNetwork(time.Now()))
}

func TestPublicPeerDoesNotWidenDialScope(t *testing.T) {
	require.Equal(t, []multiaddr.Multiaddr{publicAddr}, preferPublicAddrs([]multiaddr.Multiaddr{privateAddr, publicAddr}))
}
