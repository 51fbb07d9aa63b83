package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondLossAfterEveryFirstResendIsRepaired(t *testing.T) {
	for _, peerCount := range []int{1, 5, 21} {
		m := startModel(t, peerCount)
		m.provideKeys(m.generatePositions(50))
		m.runFor(10 * time.Second)
		holderCount := m.countMinHolders(m.keys, m.now)
		// No peer keeps its records for over a minute, until each has had a resend.
		for isRepaired := map[*modelPeer]bool{}; len(isRepaired) < peerCount; {
			clearRecords(m.peers)
			m.runFor(time.Minute)
			for _, p := range m.peers {
				if len(p.expiries) > 0 {
					isRepaired[p] = true
				}
			}
		}
		clearRecords(m.peers)
		m.runFor(m.config.Grace)
		require.GreaterOrEqual(t, m.countMinHolders(m.keys, m.now), min(holderCount, 15), "%d peers", peerCount)
	}
}

func TestRestartAfterNewKeysHidesNoLostRecords(t *testing.T) {
	m := startModel(t, 24)
	oldKeys := m.provideKeys(m.generatePositions(20))
	m.runFor(3 * time.Hour)
	clearRecords(m.peers[:16])
	m.provideKeys(m.generatePositions(1200))
	m.runFor(time.Minute)
	m.saveCheckpoint()
	m.start()
	m.runFor(m.config.Grace)
	require.NoError(t, m.checkFindable(oldKeys))
}

func TestAuditsContinueAfterTheOldestKeysAreRemoved(t *testing.T) {
	m := startModel(t, 24)
	m.provideKeys(m.generatePositions(20))
	m.runFor(3 * time.Hour)
	m.removeKeys(1)
	m.provideKeys(m.generatePositions(200))
	m.runFor(time.Minute)
	clearRecords(m.peers[:16])
	m.runFor(m.config.Grace)
	require.NoError(t, m.checkFindable(m.keys))
}
