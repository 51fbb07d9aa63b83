package planner_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

// waitUntilReported runs the model until the planner reports key as findable.
func (m *model) waitUntilReported(key modelKey) {
	for start := m.now; !m.planner.BuildKeyReport(key.position, key.sequence).Findable; m.runFor(100 * time.Millisecond) {
		require.Less(m.t, m.now.Sub(start), time.Minute)
	}
}

// runOffline runs the model for duration without a link.
func (m *model) runOffline(duration time.Duration) {
	m.isOffline = true
	m.runFor(duration)
	m.isOffline = false
}

func TestShortOutageMakesNoKeyFindableInAnyNetwork(t *testing.T) {
	for _, peerCount := range []int{8, 17, 30, 100} {
		for _, outageTime := range []time.Duration{900 * time.Millisecond, 1700 * time.Millisecond, 2500 * time.Millisecond} {
			t.Run(fmt.Sprint(peerCount, " peers for ", outageTime), func(t *testing.T) {
				m := startModel(t, peerCount)
				m.limits.MaxSessions = 3
				m.provideKeys(m.generatePositions(200))
				m.runFor(10 * time.Minute)
				key := m.provideKeys(m.generatePositions(1))[0]
				m.runOffline(outageTime)
				require.Positive(t, m.counts["failed-dials"])
				m.waitUntilReported(key)
				require.GreaterOrEqual(t, m.countMinHolders([]modelKey{key}, m.now), min(peerCount, 15))
			})
		}
	}
}

func TestShortOutageDuringTheLookupMakesNoKeyFindable(t *testing.T) {
	m := startModel(t, 2000)
	m.runFor(time.Minute)
	for range 5 {
		key := m.provideKeys(m.generatePositions(1))[0]
		m.runFor(700 * time.Millisecond)
		m.runOffline(500 * time.Millisecond)
		m.waitUntilReported(key)
		require.NoError(t, m.checkFindable([]modelKey{key}))
	}
}

func TestDepartedPeersOfAFailureSeriesAreOnlySampled(t *testing.T) {
	m := startModel(t, 100)
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	key := m.provideKeys(m.generatePositions(1))[0]
	setBehavior(m.findClosest(key.position, func(*modelPeer) bool { return true })[:12], departed)
	m.limits.MaxSessions = 4
	m.waitUntilReported(key)
	require.NoError(t, m.checkFindable([]modelKey{key}))
	require.LessOrEqual(t, m.counts["failed-dials"], 12+2)
}

func TestLastingOutageDuringADeliveryMakesNoKeyFindable(t *testing.T) {
	for _, network := range []struct{ peerCount, holderCount int }{{21, 8}, {21, 14}, {8, 7}} {
		t.Run(fmt.Sprint(network), func(t *testing.T) {
			m := startModel(t, network.peerCount)
			m.limits.MaxSessions = 1
			m.provideKeys(m.generatePositions(100))
			m.runFor(2 * time.Minute)
			key := m.provideKeys(m.generatePositions(1))[0]
			for len(m.planner.BuildKeyReport(key.position, key.sequence).Holders) < network.holderCount {
				m.runFor(100 * time.Millisecond)
			}
			m.isOffline = true
			for range 400 {
				m.runFor(100 * time.Millisecond)
				require.False(t, m.planner.BuildKeyReport(key.position, key.sequence).Findable)
			}
			require.False(t, m.planner.IsOnline())
			m.runFor(m.config.Grace)
			require.False(t, m.planner.BuildKeyReport(key.position, key.sequence).Findable)
			m.isOffline = false
			m.waitUntilReported(key)
		})
	}
}

func TestOutageInWhichOnlyCandidatesFailIsDetected(t *testing.T) {
	m := startModel(t, 3000)
	m.limits.MaxSessions = 8
	m.provideKeys(m.generatePositions(2000))
	m.runFor(5 * time.Second)
	m.isOffline = true
	m.runFor(5 * time.Second)
	require.False(t, m.planner.IsOnline())
}

func TestFailureAfterTheLastAnswerDelaysANewKeyOnlyBriefly(t *testing.T) {
	m := startModel(t, 5)
	m.limits.MaxSessions = 1
	m.provideKeys(m.generatePositions(10))
	m.runFor(time.Minute)
	key := m.provideKeys(m.generatePositions(1))[0]
	for len(m.planner.BuildKeyReport(key.position, key.sequence).Holders) < 4 {
		m.runFor(100 * time.Millisecond)
	}
	for _, p := range m.peers {
		if p.expiries[key.position].IsZero() {
			p.behavior = departed
		}
	}
	m.runFor(3 * time.Second)
	require.True(t, m.planner.BuildKeyReport(key.position, key.sequence).Findable)
}

func TestReplacedBootstrapPeerOfTheSameNetworkCausesNoResend(t *testing.T) {
	m := startModel(t, 60)
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	m.saveCheckpoint()
	m.addPeers(t, 1)
	m.peers[0], m.peers[60] = m.peers[60], m.peers[0]
	clear(m.counts)
	m.start()
	m.runFor(10 * time.Minute)
	require.Equal(t, 61, m.planner.BuildReport().LivePeers)
	require.LessOrEqual(t, m.counts["records"], len(m.keys), "only the newcomer lacks records")
	require.Len(t, m.listReportedKeys(), len(m.keys))
}

func TestVisitsThatSpanAPauseBlameNoPeer(t *testing.T) {
	m := startModel(t, 100)
	m.limits.MaxSessions = 4
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	key := m.provideKeys(m.generatePositions(1))[0]
	m.runFor(100 * time.Millisecond)
	require.Len(t, m.running, 4)

	m.tick.Delay = 6 * time.Second
	m.pause(16 * time.Second)
	for task := range m.running {
		m.running[task] = true
	}
	m.waitUntilReported(key)
	require.Equal(t, 4, m.counts["failed-dials"])
	require.Zero(t, m.planner.BuildReport().FailedPeers)
}

func TestWaitForBandwidthMakesNoAnswerLate(t *testing.T) {
	m := startModel(t, 60)
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	m.planner.ResendAll(func() {})
	m.limits.MaxSessions = 1
	m.advanceTo(m.now)
	task := m.planner.Poll().Start[0]
	m.planner.Admit(task, true)
	countFailedPeersAfter := func(duration time.Duration) int {
		m.advanceTo(m.now.Add(duration))
		m.planner.Poll()
		return m.planner.BuildReport().FailedPeers
	}
	m.planner.SetThrottled(task, true)
	require.Zero(t, countFailedPeersAfter(10*time.Minute))
	m.planner.SetThrottled(task, false)
	require.Zero(t, countFailedPeersAfter(100*time.Millisecond))
	require.Equal(t, 1, countFailedPeersAfter(10*time.Minute))
}

func TestFlappingLinkMakesNoKeyFindable(t *testing.T) {
	for seed := range uint64(11) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func() time.Duration { return time.Duration(100+random.IntN(800)) * time.Millisecond }
		m := startModel(t, 80)
		m.limits.MaxSessions = 32
		m.provideKeys(m.generatePositions(20))
		m.runFor(time.Minute)
		m.provideKeys(m.generatePositions(1))
		for range 3 {
			m.runOffline(drawDuration())
			m.runFor(drawDuration())
		}
		m.runFor(10 * time.Second)
		assert.LessOrEqual(t, m.planner.BuildReport().FailedPeers, keyspace.ReplicaCount-keyspace.FindableCount, "seed %d", seed)
	}
}

func TestFewFailuresAfterAShortOutageAreRetriedAtOnce(t *testing.T) {
	m := startModel(t, 80)
	m.limits.MaxSessions = 4
	m.provideKeys(m.generatePositions(20))
	m.runFor(time.Minute)
	for _, outageTime := range []time.Duration{time.Second, 500 * time.Millisecond} {
		m.provideKeys(m.generatePositions(1))
		m.runOffline(outageTime)
		require.Positive(t, m.planner.BuildReport().FailedPeers)
		m.runFor(20 * time.Second)
		require.Zero(t, m.planner.BuildReport().FailedPeers)
	}
}

func TestShortOutagesCountAsNoChurn(t *testing.T) {
	m := startModel(t, 80)
	m.limits.MaxSessions = 12
	m.provideKeys(m.generatePositions(200))
	m.runFor(time.Minute)
	for _, outageTime := range []time.Duration{500 * time.Millisecond, 5 * time.Second, 500 * time.Millisecond} {
		m.provideKeys(m.generatePositions(1))
		m.runOffline(outageTime)
		require.GreaterOrEqual(t, m.planner.BuildReport().FailedPeers, 12)
		m.runFor(20 * time.Second)
	}
	require.Less(t, m.planner.BuildReport().Churn, 0.1)
	require.Greater(t, m.getCoverage(), 0.95)
}

func TestWaitForBandwidthDelaysOutageDetectionOnlyUntilItEnds(t *testing.T) {
	m := startModel(t, 60)
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	m.planner.ResendAll(func() {})
	m.advanceTo(m.now)
	started := m.planner.Poll().Start
	m.planner.Admit(started[0], true)
	m.planner.SetThrottled(started[0], true)
	for _, task := range started[1:] {
		m.planner.Finish(task, planner.ResultPeerFailure)
	}
	m.runOffline(10 * time.Second)
	m.planner.SetThrottled(started[0], false)
	m.runOffline(3 * time.Second)
	require.False(t, m.planner.IsOnline())
}

func TestOfflineNodeForgetsNoPeer(t *testing.T) {
	m := startModel(t, 60)
	m.provideKeys(m.generatePositions(20))
	m.runFor(time.Minute)
	m.runOffline(2 * m.config.Interval)
	report := m.planner.BuildReport()
	require.Equal(t, 60, report.LivePeers+report.FailedPeers)
}

func TestUnreachableScopeIsNoOutageOfTheNode(t *testing.T) {
	for _, hasBootstrapPeer := range []bool{true, false} {
		// The node knows the peers around its own ID, which are outside the scope.
		m := startModel(t, 1000)
		m.runFor(time.Minute)
		m.config.Scope = keyspace.NewPrefix(^keyspace.Locate([]byte(m.config.Self)), 2)
		m.restart()
		m.provideKeys(slices.DeleteFunc(m.generatePositions(2000), func(position keyspace.Position) bool { return !m.config.Scope.Contains(position) }))
		m.runFor(10 * time.Minute)
		require.NoError(t, m.checkFindable(m.keys))

		for index, p := range m.peers {
			if index == 0 && !hasBootstrapPeer || index > 0 && m.config.Scope.Contains(p.position) {
				p.behavior = unreachable
			}
		}
		for range 1800 {
			m.runFor(time.Second)
			require.True(t, m.planner.IsOnline(), "hasBootstrapPeer is %v", hasBootstrapPeer)
		}
		require.Greater(t, m.planner.BuildReport().FailedPeers, 100)
	}
}
