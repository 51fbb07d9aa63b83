package daemon

import (
	"testing"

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
