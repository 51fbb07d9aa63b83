//go:build !race

// These simulations take minutes under the race detector, and test no concurrency.

package runner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// checkShare returns an error unless metric is 1 in a run of s that has at least 10 lookups.
func checkShare(t *testing.T, s *scenario.Scenario, metric scenario.Metric) error {
	s.Expect = nil
	metrics := runScenario(t, s, Options{}).Metrics
	require.GreaterOrEqual(t, metrics[scenario.MetricLookups], 10.0)
	if metrics[metric] < 1 {
		return fmt.Errorf("%s is %.2f", metric, metrics[metric])
	}
	return nil
}

func TestEveryLookupPassesCensorsInASmallNetwork(t *testing.T) {
	s := loadScenario(t, "virtual/censoring-peers", "duration=3h", "network.peers=50", "network.churn=0", "network.classes.0.share=0.5",
		"traffic.0.keys=5", "traffic.1.keys=2", "clients.lookups=10", "oracle.sample_keys=7", "windows=[]")
	expectfail.Check(t, "KB25", checkShare(t, s, scenario.MetricLookupFoundShare))
}

func TestOldServersReturnTheGatewayAddress(t *testing.T) {
	s := loadScenario(t, "virtual/gateway-restarts", "duration=8h", "network.peers=40", "traffic.0.keys=50", "clients.lookups=20",
		"network.classes=[{share: 1, ignores_record_addresses: true}]")
	expectfail.Check(t, "KB47", checkShare(t, s, scenario.MetricLookupAddrShare))
}
