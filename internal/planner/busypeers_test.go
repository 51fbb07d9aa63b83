package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeStaysOnlineWhileEveryLivePeerHasATransfer(t *testing.T) {
	m := startModel(t, 6)
	m.runFor(time.Minute)
	m.recordTime = 200 * time.Millisecond
	m.provideKeys(m.generatePositions(3000))
	m.runFor(time.Minute)
	require.Len(t, m.running, len(m.peers))

	for _, p := range m.peers[4:] {
		p.behavior = departed
		for range 1200 {
			m.runFor(100 * time.Millisecond)
			require.True(t, m.planner.IsOnline())
		}
	}
	require.Equal(t, 4, m.planner.BuildReport().LivePeers)

	m.isOffline = true
	m.runFor(time.Minute)
	require.False(t, m.planner.IsOnline())
}

func TestCoverageAllowsForNewcomersWhileEveryLivePeerHasATransfer(t *testing.T) {
	m := startModel(t, 6)
	m.runFor(time.Minute)
	m.provideKeys(m.generatePositions(500))
	m.runFor(time.Hour)
	m.recordTime = 25 * time.Second
	m.planner.ResendAll()
	m.runFor(15 * time.Minute)
	require.Equal(t, 1.0, m.getCoverage())

	m.addPeers(t, 1)
	m.runFor(m.config.Grace / 2)

	require.Zero(t, m.measureFindableShare())
	require.Less(t, m.getCoverage(), 0.01)
}
