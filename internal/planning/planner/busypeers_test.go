package planner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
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
	m.planner.ResendAll(func() {})
	m.runFor(15 * time.Minute)
	require.Equal(t, 1.0, m.getCoverage())

	m.addPeers(t, 1)
	m.runFor(m.config.Grace / 2)

	require.Zero(t, m.measureFindableShare())
	require.Less(t, m.getCoverage(), 0.01)
}

func TestOutageDuringTransfersIsReportedWithinAShortGrace(t *testing.T) {
	m := newModel(t)
	m.config.Interval, m.config.Grace = 110*time.Second, 10*time.Second
	m.addPeers(t, 6)
	m.start()
	m.runFor(5 * time.Second)
	// Each chunk ends as late as one that times out on the wire.
	m.recordTime = 20 * time.Second
	m.provideKeys(m.generatePositions(100))
	m.runFor(2 * time.Second)
	require.Len(t, m.running, len(m.peers))

	m.isOffline = true
	m.runFor(m.config.Grace)

	var violation error
	if m.planner.IsOnline() {
		violation = errors.New("the node is online after a grace without a link")
	}
	m.runFor(m.recordTime)
	require.False(t, m.planner.IsOnline())
	expectfail.Check(t, "PLAN-62", violation)
}
