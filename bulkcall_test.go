package keysweep_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestTransfersYieldToAStalledBulkCall(t *testing.T) {
	node, defaults := startLimitedNode(t), keysweep.DefaultConfig()
	require.NoError(t, node.SetLimits(keysweep.Limits{MaxConnections: defaults.MaxConnections, MaxDialRate: defaults.MaxDialRate}))
	keys, result := generateKeys(t, 0, 4000), make(chan error, 1)
	node.commitGate.Lock()
	go func() { result <- node.Provide(t.Context(), keys...) }()
	time.Sleep(1500 * time.Millisecond)
	var violation error
	if !keysweep.IsBackgroundWorkYielding(node.Announcer) {
		violation = errors.New("transfers take no turns while the commit of a bulk call is stalled")
	}
	node.commitGate.Unlock()
	require.NoError(t, <-result)
	expectfail.Check(t, "KB20", violation)
}
