package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestKeysAreNotFindableInAPartitionFromHalfOfThePeers(t *testing.T) {
	m := startModel(t, 60)
	setBehavior(m.peers[30:], unreachable)
	m.provideKeys(m.generatePositions(100))
	m.runFor(20 * time.Minute)
	reportedKeys := m.listReportedKeys()
	// checkFindable counts only reachable peers. No time passes, so these peers receive no record.
	setBehavior(m.peers, "")
	expectfail.Check(t, "PLAN-2", m.checkFindable(reportedKeys))
}

func TestWaitDuringAPartialOutageMakesNoLaterKeyFindable(t *testing.T) {
	m := startModel(t, 100)
	setBehavior(m.peers[40:], unreachable)
	m.provideKeys(m.generatePositions(200))
	m.runFor(3 * time.Second)
	m.waitUntilReported(m.provideKeys(m.generatePositions(1))[0])
	setBehavior(m.peers, "")
	m.runFor(3 * time.Second)
	keys := m.provideKeys(m.generatePositions(5))
	for _, key := range keys {
		m.waitUntilReported(key)
	}
	require.NoError(t, m.checkFindable(keys))
}
