package nodehost

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExternalConnectionsCountAgainstTheCap(t *testing.T) {
	g := newGate(512, func(int) Shares { return Shares{MaxInbound: 112, ExternalConnections: 16} })
	require.Equal(t, 384, g.SetMaxConnections(512))
	require.Equal(t, 496, g.sockets.Usage().Limit)
	require.Equal(t, 1, g.SetMaxConnections(4), "announcing keeps a connection under a lowered cap")
}
