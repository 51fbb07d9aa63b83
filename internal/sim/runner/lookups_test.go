package runner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

func TestClientsGetTheGatewayAddressAfterRestartsAndAStop(t *testing.T) {
	small := []string{"network.peers=40", "traffic.0.keys=200", "clients.lookups=4", "oracle.snapshots_per_interval=22", "windows=[]"}
	for name, minShare := range map[string]float64{"virtual/gateway-restarts": 0.8, "virtual/gateway-stop": 1} {
		s := loadScenario(t, name, small...)
		s.Expect = nil
		result := runScenario(t, s, Options{})
		requirePassed(t, result)
		require.GreaterOrEqual(t, result.Metrics[scenario.MetricLookupAddrShare], minShare, name)
	}
}

func TestClientsReportWhatPeersWithhold(t *testing.T) {
	runWithClass := func(class string, lookupCount int) map[scenario.Metric]float64 {
		s := loadScenario(t, "virtual/gateway-restarts", "duration=8h", "network.peers=40", "traffic.0.keys=50", "network.classes=[{share: 1, "+class+"}]", fmt.Sprint("clients.lookups=", lookupCount))
		return runScenario(t, s, Options{}).Metrics
	}
	require.Zero(t, runWithClass("censors: true", 10)[scenario.MetricLookupFoundShare])
	// Each client has a random identity. With 10 lookups a snapshot, the share of addresses has a standard deviation of 0.04.
	old := runWithClass("ignores_record_addresses: true", 100)
	require.Equal(t, 1.0, old[scenario.MetricLookupFoundShare])
	require.Less(t, old[scenario.MetricLookupAddrShare], 0.9)
	require.Equal(t, 1.0, old[scenario.MetricLookupReachableShare])
}
