package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestTransfersYieldToAStalledBulkCall(t *testing.T) {
	instance, defaults := startLimitedNode(t), node.DefaultConfig()
	require.NoError(t, instance.SetLimits(node.Limits{MaxConnections: defaults.MaxConnections, MaxDialRate: defaults.MaxDialRate}))
	keys, result := generateKeys(t, 0, 4000), make(chan error, 1)
	instance.commitGate.Lock()
	go func() { result <- instance.Provide(t.Context(), keys...) }()
	time.Sleep(1500 * time.Millisecond)
	isYielding := node.IsBackgroundWorkYielding(instance.Node)
	instance.commitGate.Unlock()
	require.NoError(t, <-result)
	require.True(t, isYielding, "transfers take no turns while the commit of a bulk call is stalled")
}
