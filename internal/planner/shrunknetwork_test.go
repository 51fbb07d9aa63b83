package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startShrunkModel returns a model of 9 peers, a minute after all but liveCount took on behavior and further keys arrived.
func startShrunkModel(t *testing.T, liveCount int, behavior string) *model {
	m := startModel(t, 9)
	m.provideKeys(m.generatePositions(10))
	m.runFor(time.Minute)
	require.Len(t, m.listReportedKeys(), len(m.keys))

	setBehavior(m.peers[liveCount:], behavior)
	m.provideKeys(m.generatePositions(10))
	m.runFor(time.Minute)
	require.Equal(t, liveCount, m.countMinHolders(m.keys, m.now))
	return m
}

func TestKeysOnEveryLivePeerAreFindableAfterTheNetworkShrinks(t *testing.T) {
	for _, liveCount := range []int{1, 2} {
		m := startShrunkModel(t, liveCount, stopped)
		require.Len(t, m.listReportedKeys(), len(m.keys))
		m.runFor(m.config.Grace)
		require.Len(t, m.listReportedKeys(), len(m.keys))
		require.False(t, m.planner.BuildReport().IsPartitioned)
	}
}

func TestPeersThatOnlyTheNodeHasLostAreAPartitionInASmallNetwork(t *testing.T) {
	m := startShrunkModel(t, 2, unreachable)
	require.Empty(t, m.listReportedKeys())
}
