package kubo

import (
	"testing"

	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

// These addresses are only classified, never dialled.
var (
	publicAddr  = multiaddr.StringCast("/dnsaddr/bootstrap.example.com")
	privateAddr = multiaddr.StringCast("/ip4/10.0.0.1/tcp/4001")
)

func TestPublicPeerDoesNotWidenDialScope(t *testing.T) {
	require.Equal(t, []multiaddr.Multiaddr{publicAddr}, preferPublicAddrs([]multiaddr.Multiaddr{privateAddr, publicAddr}))
}
