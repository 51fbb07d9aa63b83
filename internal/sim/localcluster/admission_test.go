package localcluster_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/sizing"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

func TestTwoMembersAdmitWhatOneCanSustain(t *testing.T) {
	t.Parallel()
	const bandwidth = 1_000_000
	c := startCluster(t, startBucket(t), 2, startLookupPeer(t), "--max-bandwidth=1MB", "--providers="+localcluster.FormatProviders(t.TempDir(), 4, nil, "main"))
	config := node.DefaultConfig()
	// The lookup peer is the whole network.
	expected := sizing.ComputePlan(sizing.Fleet{
		KeyCount: 1, NodeCount: 1, PeerCount: 1, RecordSize: 91, Interval: config.Interval, Grace: config.Grace(), MaxDialRate: config.MaxDialRate, MaxBandwidth: bandwidth,
	}).CapacityKeys
	var stats node.Stats
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		require.NoError(t, json.Unmarshal([]byte(c.runCommand(0, "", "stats", "--json", "--api", c.ListAPIAddresses()[0])), &stats))
		if expected*9/10 < stats.CapacityKeys && stats.CapacityKeys < expected*11/10 {
			return
		}
	}
	t.Fatalf("capacity_keys is %d, expected about %d", stats.CapacityKeys, expected)
}
