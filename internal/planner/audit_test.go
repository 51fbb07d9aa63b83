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
