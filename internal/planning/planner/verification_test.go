package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

// startSmallModelWithDepartures returns a model of 10 peers, and a key that was provided after 2 of them left.
func startSmallModelWithDepartures(t *testing.T) (*model, modelKey) {
	m := startModel(t, 10)
	m.provideKeys(m.generatePositions(20))
	m.runFor(10 * time.Minute)
	setBehavior(m.peers[8:], departed)
	key := m.provideKeys(m.generatePositions(1))[0]
	m.runFor(20 * time.Second)
	require.Equal(t, 8, m.countMinHolders([]modelKey{key}, m.now))
	return m, key
}

// runVerification polls the report of key for up to 30 s, and returns the number of failed dials if it becomes findable.
// The visits to the two departed peers fail at once, and all others are passed to startVisit.
func (m *model) runVerification(key modelKey, startVisit func(*planner.Task)) (failedCount int, isFindable bool) {
	for range 300 {
		if m.planner.BuildKeyReport(key.position, key.sequence).Findable {
			return failedCount, true
		}
		for _, task := range m.planner.Poll().Start {
			if m.planner.Admit(task, false); m.byID[task.Peer.ID].behavior == departed {
				failedCount++
				m.planner.Finish(task, planner.ResultPeerFailure)
			} else {
				startVisit(task)
			}
		}
		m.tick.HasReceived = !m.isOffline
		m.advanceTo(m.now.Add(100 * time.Millisecond))
		for len(m.events) > 0 && !m.events[0].at.After(m.now) {
			first := m.events[0]
			m.events = m.events[1:]
			first.apply()
		}
	}
	return failedCount, false
}

// scheduleAnswer makes the peer of task answer after delay, and calls afterAnswer.
func (m *model) scheduleAnswer(task *planner.Task, delay time.Duration, afterAnswer func()) {
	m.scheduleEvent(delay, func() {
		m.planner.Answer(task, planner.Reply{Closer: m.answerQuery(m.t, m.byID[task.Peer.ID], 0)})
		afterAnswer()
	})
}

func TestSlowPeersDoNotBlockAVerification(t *testing.T) {
	for _, slowCount := range []int{1, 8} {
		m, key := startSmallModelWithDepartures(t)
		isSlow := map[*modelPeer]bool{}
		failedCount, isFindable := m.runVerification(key, func(task *planner.Task) {
			target, delay := m.byID[task.Peer.ID], roundTripTime
			if len(isSlow) < slowCount || isSlow[target] {
				isSlow[target], delay = true, 2*time.Second
			}
			m.scheduleAnswer(task, delay, func() { m.planner.Finish(task, planner.ResultComplete) })
		})
		require.True(t, isFindable, "slowCount is %d", slowCount)
		require.LessOrEqual(t, failedCount, 6, "slowCount is %d", slowCount)
	}
}

func TestRunningTransfersAreTheControlOfAVerification(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		m, key := startSmallModelWithDepartures(t)
		m.planner.ResendAll(func() {})
		for _, task := range m.planner.Poll().Start {
			m.planner.Admit(task, false)
			m.planner.Answer(task, planner.Reply{Closer: m.answerQuery(t, m.byID[task.Peer.ID], 0)})
		}
		m.isOffline = isOffline
		failedCount, isFindable := m.runVerification(key, func(*planner.Task) { t.Fatal("every live peer has a transfer") })
		require.Equal(t, !isOffline, isFindable)
		require.LessOrEqual(t, failedCount, 8, "isOffline is %v", isOffline)
	}
}

func TestVerifiedFailuresCountAgainForLaterKeys(t *testing.T) {
	m := startModel(t, 40)
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	for _, group := range [][]*modelPeer{m.peers[1:17], m.peers[17:33]} {
		setBehavior(group, unreachable)
		m.waitUntilReported(m.provideKeys(m.generatePositions(20))[0])
		setBehavior(group, "")
	}
	m.runFor(20 * time.Second)
	keys := m.provideKeys(m.generatePositions(20))
	for _, key := range keys {
		m.waitUntilReported(key)
		require.NoError(t, m.checkFindable([]modelKey{key}))
	}
}

func TestVerificationAtALowDialRateTakesFewDials(t *testing.T) {
	const departedCount = 14
	m := startModel(t, 40)
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	m.limits.DialRate, m.isDialRateEnforced = 1, true
	setBehavior(m.peers[len(m.peers)-departedCount:], departed)
	m.provideKeys(m.generatePositions(20))
	for range 180 {
		m.runFor(time.Second)
		m.listReportedKeys()
	}
	var violation error
	if retryCount := m.counts["failed-dials"] - departedCount; retryCount > departedCount/2 {
		violation = fmt.Errorf("%d retries have failed at 1 dial a second", retryCount)
	}
	expectfail.Check(t, "PLAN-49", violation)
}

func TestVerificationAtALowDialRateWaitsForDeliveries(t *testing.T) {
	measureDeliveryTime := func(isPolled bool) time.Duration {
		m := startModel(t, 40)
		m.provideKeys(m.generatePositions(200))
		m.runFor(10 * time.Minute)
		m.limits.DialRate, m.isDialRateEnforced = 1, true
		setBehavior(m.peers[26:], departed)
		keys, start := m.provideKeys(m.generatePositions(20)), m.now
		for ; m.checkFindable(keys) != nil; m.runFor(time.Second) {
			require.Less(t, m.now.Sub(start), 10*time.Minute)
			if isPolled {
				m.listReportedKeys()
			}
		}
		return m.now.Sub(start)
	}
	require.Less(t, measureDeliveryTime(true), measureDeliveryTime(false)*3/2)
}

func TestSteadyIngestDelaysAVerificationByAtMostAMinute(t *testing.T) {
	m, key := startSmallModelWithDepartures(t)
	m.limits.DialRate, m.isDialRateEnforced = 1, true
	m.provideKeys(m.generatePositions(20))
	m.runFor(2 * time.Second)
	start := m.now
	for ; !m.planner.BuildKeyReport(key.position, key.sequence).NeedsPoll; m.runFor(time.Second) {
		require.LessOrEqual(t, m.now.Sub(start), time.Minute)
		m.prioritizeKeys(m.provideKeys(m.generatePositions(20)))
	}
	require.Greater(t, m.now.Sub(start), 10*time.Second)
}

func TestPeersThatWereUnreachableAtTheStartCountAgainstLaterKeys(t *testing.T) {
	m := startModel(t, 100)
	setBehavior(m.peers[40:], unreachable)
	m.provideKeys(m.generatePositions(200))
	m.runFor(8 * time.Second)
	setBehavior(m.peers, "")
	m.runFor(3 * time.Second)
	for _, key := range m.provideKeys(m.generatePositions(5)) {
		m.waitUntilReported(key)
		require.NoError(t, m.checkFindable([]modelKey{key}))
	}
}

func TestFirstReportOfAKeyAmongUndialablePeersIsFindable(t *testing.T) {
	m := startModel(t, 200)
	setBehavior(m.peers[140:], unreachable)
	m.provideKeys(m.generatePositions(50))
	m.runFor(time.Minute)
	require.NoError(t, m.checkFindable(m.keys))
	var violation error
	if findableCount := len(m.listReportedKeys()); findableCount < len(m.keys) {
		violation = fmt.Errorf("the first report of %d of %d findable keys says so", findableCount, len(m.keys))
	}
	expectfail.Check(t, "PLAN-49", violation)
}
