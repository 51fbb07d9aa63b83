package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongOutageCountsAsNoChurn(t *testing.T) {
	for _, outageTime := range []time.Duration{3 * time.Minute, time.Hour} {
		m := startModel(t, 80)
		m.provideKeys(m.generatePositions(200))
		m.runFor(time.Hour)
		m.provideKeys(m.generatePositions(1))
		m.runOffline(outageTime)
		require.False(t, m.planner.IsOnline())
		require.Less(t, m.planner.BuildReport().Churn, 0.1, "during %v", outageTime)
		m.runFor(time.Minute)
		require.Zero(t, m.planner.BuildReport().FailedPeers)
		require.Less(t, m.planner.BuildReport().Churn, 0.1, "after %v", outageTime)

		setBehavior(m.peers[70:], departed)
		m.runFor(m.config.Grace)
		require.Greater(t, m.planner.BuildReport().Churn, 0.5, "departures after %v", outageTime)
	}
}
