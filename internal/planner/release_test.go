package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestWindowFollowsDeliveryRate(t *testing.T) {
	const target = 5 * time.Minute
	for name, test := range map[string]struct {
		elapsed, queryTime, transferTime time.Duration
		keyCount, expectedSize           int64
	}{
		"early delivery raises it":            {elapsed: time.Minute, keyCount: 1000, expectedSize: 5000},
		"growth is bounded":                   {elapsed: time.Millisecond, keyCount: 1000, expectedSize: 1000 * maxWindowGrowth},
		"small early delivery keeps it":       {elapsed: time.Minute, keyCount: 1, expectedSize: 1000},
		"late delivery lowers it":             {elapsed: 2 * target, keyCount: 1000, expectedSize: 500},
		"lateness from round trips raises it": {elapsed: 2 * target, queryTime: 3, transferTime: 5, keyCount: 1000, expectedSize: 2000},
	} {
		window := deliveryWindow{size: 1000}
		d := window.start(test.keyCount, true, time.Hour)
		d.queryTime, d.transferTime = test.queryTime, test.transferTime
		window.finish(d, time.Hour+test.elapsed, target)
		require.Equal(t, test.expectedSize, window.size, name)
	}
}

func TestSmallReleaseThatWaitedForVisitsKeepsTheWindow(t *testing.T) {
	for brief, expectedSize := range map[bool]int64{true: 1000, false: 1} {
		window := deliveryWindow{size: 1000}
		d := window.start(12, false, 0)
		d.brief, d.queryTime, d.transferTime = brief, 4, 1
		window.finish(d, time.Hour, 5*time.Minute)
		require.Equal(t, expectedSize, window.size)
	}
}

func TestQueuedFirstKeysAreSentAfterTheirReleaseTimedOut(t *testing.T) {
	m := startAnnouncedModel(t)
	p := m.planner
	p.releases.pending = []release{{position: m.keys[0].position, sequence: 1, delivery: delivery{startedAt: p.now}}}
	p.pausedUntil = p.now + time.Hour
	dropRecords(p, allPositions, p.table.sorted...)
	p.Poll()
	require.Equal(t, len(m.peers), p.ready[classNewKeys].Len())
	p.releases.pending = nil
	for _, state := range p.table.sorted {
		require.True(t, p.planTransfer(state).first)
	}
}

// startStuckBacklog provides keys far beyond the window, and starts transfers of them that never end.
func startStuckBacklog(t *testing.T) *model {
	m := startAnnouncedModel(t)
	m.planner.window.size = 0
	m.provideKeys(10_000)
	m.planner.config.MaxTasks = 480
	for tasks := m.planner.Poll().Start; len(tasks) > 0; tasks = m.planner.Poll().Start {
		for _, task := range tasks {
			m.planner.Admit(task, true)
			m.planner.Answer(task, Reply{})
		}
	}
	return m
}

func TestRepairOmitsHeldKeys(t *testing.T) {
	m := startStuckBacklog(t)
	newcomer := m.generatePeer()
	m.peers = append(m.peers, newcomer)
	m.planner.addPeer(newcomer.info)
	m.runFor(time.Minute)
	var counts [2]int
	for key := range newcomer.expiries {
		counts[key.sequence-1]++
	}
	require.Positive(t, counts[0])
	require.Less(t, counts[1], counts[0], "ten times as many keys are new, and most of those are held")
}

func TestBacklogShowsInLoadAndReport(t *testing.T) {
	m := startStuckBacklog(t)
	m.runFor(10 * time.Minute)
	require.True(t, m.planner.GetLoad().Backlogged)
	report := m.planner.BuildReport()
	require.InEpsilon(t, 10_000*HolderCount, report.BacklogRecords, 0.05)
	require.Equal(t, len(m.peers), report.BacklogPeers)
	require.GreaterOrEqual(t, report.BacklogAge, 10*time.Minute)
}

func TestProlongedRepairLowersOtherShares(t *testing.T) {
	m := startStuckBacklog(t)
	state := m.planner.addPeer(m.generatePeer().info)
	task := startNextTask(m, classDiscovery)
	require.Same(t, state, task.state)
	require.False(t, m.planner.Answer(task, Reply{}).IsEmpty())
	shares := func() []int { return []int{m.planner.getShare(classNewKeys), m.planner.getShare(classSweep)} }
	require.GreaterOrEqual(t, slices.Min(shares()), maxBulkTransfers)
	m.runFor(2 * time.Minute)
	require.Less(t, slices.Max(shares()), len(m.peers)/8)
}

func TestBulkLoadIsPacedWhileSlowPeersEndangerKeys(t *testing.T) {
	for slowCount, expectedHeld := range map[int]bool{urgentRisk: false, criticalRisk: true} {
		m := startLoadedModel(t)
		p := m.planner
		p.window.size, p.pausedUntil = 1e6, p.now+time.Hour
		for _, state := range p.table.findClosest(keyspace.FullRange().Last)[:slowCount] {
			state.slow = true
			dropRecords(p, lastPositions, state)
		}
		p.config.MaxTasks = 480
		p.Poll()
		m.provideKeys(10_000)
		m.runFor(time.Minute)
		require.Equal(t, expectedHeld, p.backlog.held.getTotal() > 0)
	}
}
