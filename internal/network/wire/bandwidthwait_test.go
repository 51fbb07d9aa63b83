package wire

import (
	"testing"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
)

func TestQueryReportsItsWaitForBandwidth(t *testing.T) {
	server := startMock(t, &mockServer{})
	for maxBandwidth, expected := range map[int64][]bool{0: nil, 1 << 20: {true, false}} {
		n := newNetwork(t, server, func(config *Config) { config.MaxBandwidth = maxBandwidth })
		var observed []bool
		hooks := transport.Hooks{ObserveWait: func(isWaiting bool) { observed = append(observed, isWaiting) }}
		opened, err := n.Open(t.Context(), *host.InfoFromHost(server), hooks)
		require.NoError(t, err)
		_, err = opened.FindNode(t.Context(), makeKey(multihash.SHA2_256, 0))
		opened.Close()
		require.NoError(t, err)
		require.Equal(t, expected, observed)
	}
}
