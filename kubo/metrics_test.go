package kubo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestProvideCountDoesNotFallWhenNetworkGrows(t *testing.T) {
	counter := provideCounter{}
	newStats := func(recordCount uint64, peerCount int) node.Stats {
		return node.Stats{Totals: node.TotalStats{Records: recordCount}, Network: node.NetworkStats{LivePeers: peerCount}}
	}
	require.Zero(t, counter.update(lanProtocol, newStats(0, 0)))
	require.EqualValues(t, 5, counter.update(lanProtocol, newStats(10, 2)))
	require.EqualValues(t, 7, counter.update(lanProtocol, newStats(10+2*21, 1000)))
	require.EqualValues(t, 1, counter.update("/ipfs/kad/1.0.0", newStats(21, 1000)))
}
