package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
)

func TestLoadAllowsForPeersThatAreNotVisitedYet(t *testing.T) {
	m := startModel(t, 40)
	m.runFor(500 * time.Millisecond)
	require.Equal(t, 1, m.planner.BuildReport().LivePeers)
	require.GreaterOrEqual(t, m.planner.GetLoad().PeerCount, keyspace.ReplicaCount)
}

func TestOutageChangesNeitherThePeerCountNorTheTurnover(t *testing.T) {
	m := startModel(t, 5)
	m.runFor(time.Minute)
	expected := m.planner.GetLoad().Model
	m.isOffline = true
	m.provideKeys(m.generatePositions(1))
	m.runFor(time.Minute)
	require.False(t, m.planner.IsOnline())
	require.Equal(t, expected, m.planner.GetLoad().Model)
}

func TestBacklogOfReleasedKeysOutlastsARestart(t *testing.T) {
	m := startMeasuredModel(t, 24)
	m.recordTime = time.Second
	m.provideKeys(m.generatePositions(1000))
	m.runFor(time.Minute)
	expected := m.planner.BuildReport().BacklogRecords
	m.restart()
	m.runFor(10 * time.Second)
	require.InEpsilon(t, expected, m.planner.BuildReport().BacklogRecords, 0.1)
}

func TestRepeatedPriorityKeysTakeNoQueueSlots(t *testing.T) {
	m := startModel(t, 24)
	keys := m.provideKeys(m.generatePositions(100))
	m.prioritizeKeys(keys)
	m.prioritizeKeys(keys)
	require.Equal(t, backlog.MaxLaneKeys-100, m.planner.GetLoad().FreePriorityQueueSlots)
	m.runFor(15 * time.Minute)
	m.prioritizeKeys(keys)
	require.Equal(t, backlog.MaxLaneKeys, m.planner.GetLoad().FreePriorityQueueSlots)
}

func TestOldBacklogIsReportedAlsoAfterARestart(t *testing.T) {
	m := startMeasuredModel(t, 24)
	m.recordTime = 10 * time.Second
	m.provideKeys(m.generatePositions(1000))
	m.runFor(14 * time.Minute)
	require.False(t, m.planner.BuildReport().IsBacklogOld)
	m.runFor(2 * time.Minute)
	require.True(t, m.planner.BuildReport().IsBacklogOld, "most keys have waited for an eighth of the grace")
	m.runFor(56 * time.Minute)
	for range 2 {
		report := m.planner.BuildReport()
		require.True(t, report.IsBacklogOld)
		require.InDelta(t, 72, report.BacklogAge.Minutes(), 2)
		m.restart()
		m.runFor(10 * time.Second)
	}
}

func TestChurnAndUndialablePeersOutlastARestart(t *testing.T) {
	m := startModel(t, 200)
	setBehavior(m.peers[180:], unreachable)
	m.provideKeys(m.generatePositions(500))
	m.runFor(10 * time.Minute)
	setBehavior(m.peers[170:180], departed)
	m.runFor(time.Hour)
	before := m.planner.BuildReport()
	require.Equal(t, 30, before.FailedPeers)
	m.restart()
	after := m.planner.BuildReport()
	require.Equal(t, before.FailedPeers, after.FailedPeers)
	require.InEpsilon(t, before.Churn, after.Churn, 0.01)

	setBehavior(m.peers[180:], "")
	m.runFor(time.Hour)
	require.Equal(t, 190, m.planner.BuildReport().LivePeers, "the restart has ended the cause")
}
