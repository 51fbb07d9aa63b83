package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestPriorityKeyIsRepairedBehindReleasedKeys(t *testing.T) {
	m := startModel(t, 40)
	// The least release window holds all keys, whose records take 9 h.
	m.limits.MaxSessions, m.recordTime = 4, 16*time.Second
	m.provideKeys(m.generatePositions(400))
	keys := m.provideKeys([]keyspace.Position{0xffff0000})
	m.runFor(10 * time.Minute)
	m.prioritizeKeys(keys)
	m.runFor(15 * time.Minute)
	require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(keys, m.now))

	setBehavior(m.findClosest(keys[0].position, func(*modelPeer) bool { return true })[:12], departed)
	m.runFor(m.config.Grace)
	var violation error
	if holderCount := m.countMinHolders(keys, m.now); holderCount < keyspace.FindableCount {
		violation = fmt.Errorf("the key has %d holders one grace after 12 have left", holderCount)
	}
	expectfail.Check(t, "PLAN-71", violation)
}

func TestSmallCallsDuringTheFirstDiscoveryDoNotStopTheLoad(t *testing.T) {
	countRecords := func(callKeyCount int) int {
		m := startModel(t, 1000)
		m.isDialRateEnforced, m.limits.DialRate = true, 2
		m.provideKeys(m.generatePositions(10_000))
		for range 12 {
			m.prioritizeKeys(m.provideKeys(m.generatePositions(callKeyCount)))
			m.runFor(20 * time.Second)
		}
		return m.counts["records"]
	}
	var violation error
	if alone, besideCalls := countRecords(0), countRecords(1); 2*besideCalls < alone {
		violation = fmt.Errorf("the first 4 minutes have %d records beside small calls, and %d without them", besideCalls, alone)
	}
	expectfail.Check(t, "PLAN-72", violation)
}
