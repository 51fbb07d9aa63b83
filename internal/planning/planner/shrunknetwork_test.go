package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestKeysOnEveryLivePeerAreFindableAfterTheNetworkShrinks(t *testing.T) {
	const liveCount = 2
	m := startModel(t, 9)
	m.provideKeys(m.generatePositions(10))
	m.runFor(time.Minute)
	require.Len(t, m.listReportedKeys(), len(m.keys))

	setBehavior(m.peers[liveCount:], unreachable)
	m.provideKeys(m.generatePositions(10))
	m.runFor(m.config.Grace)
	require.Equal(t, liveCount, m.countMinHolders(m.keys, m.now))
	var violation error
	if findableCount := len(m.listReportedKeys()); findableCount < len(m.keys) {
		violation = fmt.Errorf("%d of %d keys on every live peer are reported as findable", findableCount, len(m.keys))
	}
	expectfail.Check(t, "PLAN-23", violation)
}

func TestKeysOnThreeOfSixteenPeersAreNotFindableInAPartition(t *testing.T) {
	const reachableCount = 3
	m := startModel(t, 16)
	m.runFor(time.Minute)
	setBehavior(m.peers[reachableCount:], unreachable)
	m.provideKeys(m.generatePositions(10))
	m.runFor(time.Minute)
	require.Equal(t, reachableCount, m.countMinHolders(m.keys, m.now))
	require.Empty(t, m.listReportedKeys())
}
