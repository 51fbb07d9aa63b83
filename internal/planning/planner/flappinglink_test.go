package planner_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// checkReportAfterOutages provides a key before each of 20 outages, and returns an error if a key is wrongly reported as findable 10 s after the last.
func checkReportAfterOutages(t *testing.T, maxSessions int, offlineTime, onlineTime time.Duration) error {
	m := startModel(t, 80)
	m.limits.MaxSessions = maxSessions
	m.provideKeys(m.generatePositions(20))
	m.runFor(time.Minute)
	require.NoError(t, m.checkFindable(m.keys))
	for range 20 {
		m.provideKeys(m.generatePositions(1))
		m.runOffline(offlineTime)
		m.runFor(onlineTime)
	}
	m.runFor(10 * time.Second)
	if err := m.checkFindable(m.listReportedKeys()); err != nil {
		return fmt.Errorf("reported as findable at offlineTime %v and onlineTime %v: %w", offlineTime, onlineTime, err)
	}
	return nil
}

func TestLinkThatKeepsFlappingMakesNoKeyFindable(t *testing.T) {
	require.NoError(t, checkReportAfterOutages(t, 8, 0, 600*time.Millisecond))
	// Only some periods show the bug, and any change to the retries' timing can change which.
	var violation error
	for _, maxSessions := range []int{8, 32} {
		for _, offlineTime := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond} {
			for _, onlineTime := range []time.Duration{100 * time.Millisecond, 350 * time.Millisecond, 600 * time.Millisecond} {
				violation = errors.Join(violation, checkReportAfterOutages(t, maxSessions, offlineTime, onlineTime))
			}
		}
	}
	require.NoError(t, violation)
}

// runFlappingLink provides a key before each of 25 outages of random durations, and calls afterStep whenever the link changes.
func (m *model) runFlappingLink(random *rand.Rand, afterStep func()) {
	maxOfflineTime, maxOnlineTime := 100+random.IntN(1500), 100+random.IntN(1500)
	for range 25 {
		m.provideKeys(m.generatePositions(1))
		m.runOffline(time.Duration(50+random.IntN(maxOfflineTime)) * time.Millisecond)
		afterStep()
		m.runFor(time.Duration(50+random.IntN(maxOnlineTime)) * time.Millisecond)
		afterStep()
	}
}

func TestLinkThatFlapsDuringLookupsMakesNoKeyFindable(t *testing.T) {
	for seed := range uint64(4) {
		m := startModel(t, 300)
		m.limits.MaxSessions = 2 << (seed % 2)
		m.runFor(2 * time.Minute)
		checkReport := func() { require.NoError(t, m.checkFindable(m.listReportedKeys()), "seed %d", seed) }
		m.runFlappingLink(rand.New(rand.NewPCG(seed, 0)), checkReport)
		for range 30 {
			m.runFor(5 * time.Second)
			checkReport()
		}
		require.Len(t, m.listReportedKeys(), len(m.keys), "seed %d", seed)
	}
}

func TestFailuresThatAreNotVerifiedCountAfterARestart(t *testing.T) {
	m := startModel(t, 80)
	m.limits.MaxSessions = 4
	m.provideKeys(m.generatePositions(20))
	m.runFor(time.Minute)
	key := m.provideKeys(m.generatePositions(1))[0]
	closest := m.findClosest(key.position, func(*modelPeer) bool { return true })
	setBehavior(closest[:12], unreachable)
	m.runFor(20 * time.Second)
	setBehavior(closest, "")
	m.restart()
	m.waitUntilReported(key)
	require.NoError(t, m.checkFindable([]modelKey{key}))
}

func TestWaitForKeysAmongUndialablePeersCostsFewDials(t *testing.T) {
	const undialableCount = 240
	m := startModel(t, 400)
	setBehavior(m.peers[len(m.peers)-undialableCount:], unreachable)
	m.provideKeys(m.generatePositions(100))
	m.runFor(20 * time.Second)
	clear(m.counts)
	for range 20 {
		m.listReportedKeys()
		m.runFor(500 * time.Millisecond)
	}
	require.Len(t, m.listReportedKeys(), len(m.keys))
	require.Less(t, m.counts["failed-dials"], undialableCount/10)
}

func TestVerificationOfAFailureIsNotCancelled(t *testing.T) {
	m := startModel(t, 80)
	m.limits.MaxSessions = 1
	m.provideKeys(m.generatePositions(20))
	m.runFor(5 * time.Minute)
	key := m.provideKeys(m.generatePositions(1))[0]
	for index, p := range m.findClosest(key.position, func(*modelPeer) bool { return true })[:16] {
		if index%2 == 0 {
			p.behavior = unreachable
		}
	}
	m.runFor(30 * time.Second)
	require.True(t, m.planner.BuildKeyReport(key.position, key.sequence).NeedsPoll)
	sample := m.planner.Poll().Start[0]
	m.planner.Admit(sample, true)
	// The sample may need several dial timeouts to reach its last address, while other work waits.
	m.provideKeys(m.generatePositions(100))
	for range 10 {
		m.advanceTo(m.now.Add(3 * time.Second))
		require.Empty(t, m.planner.Poll().Cancel)
	}
}

func TestFailuresThatOnlySamplesVerifiedCountAgainAfterAnOutage(t *testing.T) {
	m := startModel(t, 100)
	m.limits.MaxSessions = 4
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	key := m.provideKeys(m.generatePositions(1))[0]
	closest := m.findClosest(key.position, func(*modelPeer) bool { return true })
	setBehavior(closest[:12], departed)
	m.waitUntilReported(key)

	m.provideKeys([]keyspace.Position{^key.position})
	m.runOffline(time.Second)
	m.runFor(10 * time.Second)
	require.False(t, m.planner.BuildKeyReport(key.position, key.sequence).Findable)
	m.waitUntilReported(key)
}
