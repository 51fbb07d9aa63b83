package runner

import (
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
	runWithClass := func(class string) map[scenario.Metric]float64 {
		s := loadScenario(t, "virtual/gateway-restarts", "duration=8h", "network.peers=40", "traffic.0.keys=50", "network.classes=[{share: 1, "+class+"}]")
		return runScenario(t, s, Options{}).Metrics
	}
	require.Zero(t, runWithClass("censors: true")[scenario.MetricLookupFoundShare])
	old := runWithClass("ignores_record_addresses: true")
	require.Equal(t, 1.0, old[scenario.MetricLookupFoundShare])
	require.Less(t, old[scenario.MetricLookupAddrShare], 0.9)
	require.Equal(t, 1.0, old[scenario.MetricLookupReachableShare])
}
