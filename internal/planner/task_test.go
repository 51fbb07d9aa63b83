package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startAnnouncedModel returns a model of 200 peers that hold all of 1,000 keys.
func startAnnouncedModel(t *testing.T) *model {
	m := newModel(t)
	for range 200 {
		m.peers = append(m.peers, m.generatePeer())
	}
	m.start()
	m.provideKeys(1000)
	m.runFor(time.Minute)
	clear(m.counts)
	return m
}

// startNextTask runs the model until a task of class starts, and returns that task admitted and unanswered.
func startNextTask(m *model, class class) (held *Task) {
	for held == nil {
		actions := m.planner.Poll()
		for _, task := range actions.Start {
			m.planner.Admit(task, true)
			if key, audit, _ := m.chooseQueryKey(task); held != nil || task.class != class {
				m.planner.Finish(task, m.visitPeer(task, key, audit))
			} else {
				held = task
			}
		}
		if len(actions.Start) == 0 {
			m.advanceTo(actions.WakeAt)
		}
	}
	return held
}

func TestLatePeerIsReplacedBeforeItsTimeout(t *testing.T) {
	m := startAnnouncedModel(t)
	task := startNextTask(m, classProbe)
	m.runFor(time.Minute)
	require.Zero(t, m.counts["missing records"])
	m.runFor(5 * time.Minute)
	require.Positive(t, m.counts["missing records"])
	require.True(t, m.planner.Answer(task, Reply{}).IsEmpty(), "the late peer keeps its ledger")
	require.Len(t, m.planner.table.live, 200)
}

func TestSlowTransferGetsSubstituteAndDelaysNoOtherPeer(t *testing.T) {
	m := startAnnouncedModel(t)
	task := startNextTask(m, classSweep)
	require.False(t, m.planner.Answer(task, Reply{}).IsEmpty())
	m.runFor(time.Hour)
	require.Equal(t, classSlow, task.class)
	require.Positive(t, m.counts["missing records"])
	require.Equal(t, 1, m.planner.BuildReport().BacklogPeers)
}

func TestSlotCancelsOnlyTransfersThatPredateRemove(t *testing.T) {
	for _, removed := range []bool{false, true} {
		m := startAnnouncedModel(t)
		task := startNextTask(m, classSweep)
		m.planner.Answer(task, Reply{})
		m.runFor(time.Second)
		m.planner.UpdateKeys(m.sequence, nil, removed)
		m.runFor(m.config.Interval)
		require.Equal(t, removed, task.cancelled)
	}
}

func TestLocalFailureIsNotBlamedOnPeer(t *testing.T) {
	m := startAnnouncedModel(t)
	m.planner.Finish(startNextTask(m, classSweep), Outcome{Result: ResultLocalFailure})
	m.runFor(time.Minute)
	require.Zero(t, m.counts["missing records"])
	require.Zero(t, m.planner.BuildReport().BacklogPeers)
}

func TestHangingPeerDoesNotHoldTheOnlySession(t *testing.T) {
	m := startAnnouncedModel(t)
	m.planner.config.MaxTasks = 1
	task := startNextTask(m, classProbe)
	m.runFor(5 * time.Minute)
	require.True(t, task.cancelled)
}

func TestUnansweredVisitEndsWithinTheGrace(t *testing.T) {
	m := startAnnouncedModel(t)
	task := startNextTask(m, classProbe)
	m.runFor(m.config.Grace / 5)
	require.False(t, task.cancelled)
	m.runFor(m.config.Grace / 5)
	require.True(t, task.cancelled)
}

func TestRecordsThatSeemExpiredAfterClockStepAreRenewed(t *testing.T) {
	m := startAnnouncedModel(t)
	m.clockOffset = 2 * m.config.RecordTTL
	m.advanceTo(m.now)
	m.planner.ReportClockStep()
	m.runFor(5 * time.Minute)
	require.Zero(t, m.counts["missing records"])
	require.Equal(t, HolderCount*len(m.keys), m.counts["renewed records"])
}

func TestTransientFailureDoesNotWaitBehindMassDeparture(t *testing.T) {
	m := startAnnouncedModel(t)
	for _, target := range m.peers[80:] {
		target.behavior = "unreachable"
	}
	m.runFor(time.Hour)
	task := startNextTask(m, classProbe)
	m.planner.Finish(task, Outcome{Result: ResultPeerFailure})
	require.Greater(t, m.planner.ready[classRetry].Len(), 30)
	m.runFor(8 * time.Minute)
	require.Equal(t, statusLive, task.state.status)
}

func TestLongTransfersDoNotStarveProbes(t *testing.T) {
	m := startAnnouncedModel(t)
	m.planner.config.MaxTasks = 8
	m.advanceTo(m.now.Add(m.config.Interval / 2))
	m.provideKeys(1000)
	// Probes end at once, and transfers never do.
	probeCount := 0
	for tasks := m.planner.Poll().Start; len(tasks) > 0; tasks = m.planner.Poll().Start {
		for _, task := range tasks {
			m.planner.Admit(task, true)
			if m.planner.Answer(task, Reply{}).IsEmpty() {
				m.planner.Finish(task, Outcome{})
				probeCount++
			}
		}
	}
	require.GreaterOrEqual(t, probeCount, len(m.peers)-8)
}

func TestNodeIsOfflineOnlyAfterItsCanariesFail(t *testing.T) {
	m := startAnnouncedModel(t)
	m.offline = true
	for _, state := range m.planner.table.sorted[:outageFailureCount] {
		m.planner.markFailed(state)
	}
	require.True(t, m.planner.IsOnline())
	m.runFor(time.Minute)
	require.False(t, m.planner.IsOnline())
}
