package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

func TestReducedHoldersLeaveOutOnlyTheFarthestPeerThatLacksAKey(t *testing.T) {
	m := startModel(t, 100)
	m.limits.ReducesHolders = true
	keys := m.provideKeys(m.generatePositions(300))
	m.runFor(2 * time.Hour)
	require.Equal(t, capacity.ReducedHolderCount, m.planner.BuildReport().Policy.HolderCount)
	// listLackingRanks returns the ranks of the closest peers that lack key.
	listLackingRanks := func(key modelKey) (ranks []int) {
		for rank, p := range m.findClosest(key.position, func(p *modelPeer) bool { return p.behavior == "" }) {
			if !m.now.Before(p.expiries[key.position]) {
				ranks = append(ranks, rank)
			}
		}
		return ranks
	}

	for step := range 8 {
		if step%2 == 0 {
			m.addPeers(t, 1)
		} else {
			m.peers[step].behavior = departed
		}
		before := make([][]int, len(keys))
		for index, key := range keys {
			before[index] = listLackingRanks(key)
		}
		m.runFor(30 * time.Minute)
		for index, key := range keys {
			require.Equal(t, before[index][max(0, len(before[index])-1):], append(before[index][:0:0], listLackingRanks(key)...), "step %d", step)
		}
	}
	require.Equal(t, capacity.ReducedHolderCount, m.countMinHolders(keys, m.now))
	report := m.planner.BuildReport()
	require.Zero(t, report.BacklogRecords)

	m.limits.ReducesHolders = false
	m.runFor(5 * time.Minute)
	require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(keys, m.now))
	require.Greater(t, m.planner.BuildReport().ProbePeriod, 2*report.ProbePeriod)
}

func TestLongBacklogLeavesKeysAt19HoldersOnlyIfVisitsAllowFrequentProbes(t *testing.T) {
	const peerCount = 400
	// measureCompleteShare returns the share of the keys that are findable after an hour, and have all holders half an hour later.
	measureCompleteShare := func(dialsPerPeer float64) float64 {
		m := startModel(t, peerCount)
		m.limits.MaxSessions, m.limits.DialRate, m.recordTime = 8, dialsPerPeer*peerCount/m.config.Interval.Seconds(), time.Second
		keys := m.provideKeys(m.generatePositions(5000))
		m.runFor(time.Hour)
		findable := slices.DeleteFunc(keys, func(key modelKey) bool { return m.countMinHolders([]modelKey{key}, m.now) < keyspace.FindableCount })
		require.Greater(t, len(findable), 500)
		m.runFor(30 * time.Minute)
		completeCount := 0
		for _, key := range findable {
			if m.countMinHolders([]modelKey{key}, m.now) == keyspace.ReplicaCount {
				completeCount++
			}
		}
		return float64(completeCount) / float64(len(findable))
	}
	require.Greater(t, measureCompleteShare(100), 0.95)
	require.Less(t, measureCompleteShare(1000), 0.9)
}
