package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestRestartedNodeReportsNoCoverageWhileUnverified(t *testing.T) {
	server, config := startServer(t)
	nodeHost, key := startHost(t), generateKeys(t, 0, 1)[0]
	first := startAnnouncer(t, node.Options{Host: nodeHost}, config)
	require.NoError(t, first.Provide(t.Context(), key))
	waitUntil(t, func() bool { return first.Stats().EstimatedCoverage > 0 })
	require.NoError(t, first.Close())

	require.NoError(t, server.Host().Close())
	restarted := startAnnouncer(t, node.Options{Host: nodeHost, Witness: node.WitnessOptions{Identity: nodeHost.Peerstore().PrivKey(nodeHost.ID())}}, config)
	for range 10 {
		stats := restarted.Stats()
		require.Equal(t, node.LimitUnverified, stats.BindingLimit)
		require.EqualValues(t, -1, stats.EstimatedCoverage)
		time.Sleep(10 * time.Millisecond)
	}
}
