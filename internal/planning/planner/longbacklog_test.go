//go:build !race

// This simulation takes long under the race detector, and tests no concurrency.

package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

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
