package planner_test

import (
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
