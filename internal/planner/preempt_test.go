package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// startLoadedModel returns a model of 200 peers that hold all of 11,000 keys, on a node with little throughput.
func startLoadedModel(t *testing.T) *model {
	m := startAnnouncedModel(t)
	m.provideKeys(10_000)
	m.runFor(time.Minute)
	m.planner.window.size, m.planner.gain = 0, concurrencyGain{}
	return m
}

// startTransfers starts every task that can start, and returns those with a transfer, which do not end.
func startTransfers(p *Planner) (running []*Task) {
	for tasks := p.Poll().Start; len(tasks) > 0; tasks = p.Poll().Start {
		for _, task := range tasks {
			p.Admit(task, true)
			if p.Answer(task, Reply{}).IsEmpty() {
				p.Finish(task, Outcome{})
			} else {
				running = append(running, task)
			}
		}
	}
	return running
}

func makeRecordsDue(p *Planner, states ...*peerState) {
	for _, state := range states {
		state.ledger.markDue(state.assignment, never)
		p.markChanged(state)
	}
}

func dropRecords(p *Planner, positions keyspace.Set, states ...*peerState) {
	for _, state := range states {
		state.ledger.subtract(positions)
		p.markChanged(state)
	}
}

var allPositions = keyspace.FullRange().Set()

// lastPositions is few enough for the peers that are closest to its end to be assigned all of it.
var lastPositions = keyspace.NewPrefix(keyspace.FullRange().Last, 8).Range().Set()

func findTask(tasks []*Task, state *peerState) *Task {
	return tasks[slices.IndexFunc(tasks, func(task *Task) bool { return task.state == state })]
}

func TestExcessRenewalsArePreemptedWithoutBlame(t *testing.T) {
	m := startLoadedModel(t)
	p := m.planner
	makeRecordsDue(p, p.table.sorted[1:]...)
	dropRecords(p, allPositions, p.table.sorted[0])
	startTransfers(p)
	m.advanceTo(m.now.Add(2 * time.Minute))
	cancelled := p.Poll().Cancel
	require.Greater(t, len(cancelled), 4*p.running[classSweep])
	p.Finish(cancelled[0], Outcome{Result: ResultPeerFailure})
	require.Zero(t, cancelled[0].state.stalledCount)
}

func TestPauseDuringAQueryDoesNotDelayReviews(t *testing.T) {
	m := startAnnouncedModel(t)
	expected := m.planner.getReviewPeriod()
	task := startNextTask(m, classProbe)
	m.advanceTo(m.now.Add(50 * time.Hour))
	require.Equal(t, expected, m.planner.Answer(task, Reply{}).ReportPeriod)
}

func TestSlowRenewalYieldsAgainOnceItTakesAFairShare(t *testing.T) {
	for recordCount, expectedSlow := range map[int]bool{100: true, 1000: false} {
		m := startLoadedModel(t)
		p := m.planner
		makeRecordsDue(p, p.table.sorted[100])
		dropRecords(p, allPositions, p.table.sorted[0])
		renewal := findTask(startTransfers(p), p.table.sorted[100])
		p.markSlow(renewal)
		m.advanceTo(m.now.Add(100 * time.Second))
		p.yieldUntil, p.gain = never, concurrencyGain{saturatedShare: 1, peakRate: 20}
		p.ReportProgress(renewal, Progress{RecordCount: recordCount})
		require.Equal(t, expectedSlow, renewal.state.slow)
		require.Equal(t, !expectedSlow, renewal.IsPreempted())
	}
}

func TestRenewalStopsForRepairsAndResumesFromItsProgress(t *testing.T) {
	m := startLoadedModel(t)
	p := m.planner
	renewed := p.table.sorted[100]
	makeRecordsDue(p, renewed)
	dropRecords(p, allPositions, p.table.sorted[0], p.table.sorted[50], p.table.sorted[150])
	tasks := startTransfers(p)
	renewal := findTask(tasks, renewed)
	m.runFor(70 * time.Second)
	require.False(t, renewal.cancelled, "a transfer stops only at an acknowledgement")

	progress := Progress{RecordCount: 500, All: renewal.transfer.Due.Intersect(keyspace.Range{Last: renewed.position}.Set())}
	p.ReportProgress(renewal, progress)
	require.True(t, renewal.cancelled)
	p.Finish(renewal, Outcome{ResultPeerFailure, progress})
	require.Empty(t, startTransfers(p))

	for _, task := range tasks {
		if task != renewal {
			p.Finish(task, Outcome{Progress: Progress{All: task.transfer.Missing}})
		}
	}
	require.Equal(t, renewal.transfer.Due.Subtract(progress.All), findTask(startTransfers(p), renewed).transfer.Due)
}

func TestRiskiestRepairOvertakesOlderOnes(t *testing.T) {
	m := startLoadedModel(t)
	p := m.planner
	p.pausedUntil = p.now + time.Minute
	dropRecords(p, allPositions, p.table.sorted[0], p.table.sorted[100])
	m.runFor(30 * time.Second)
	neighbors := p.table.findClosest(keyspace.FullRange().Last)[:3]
	dropRecords(p, lastPositions, neighbors...)
	p.Poll()
	first, _ := p.ready[classRepair].getFirst()
	require.Contains(t, neighbors, first)
	require.Equal(t, 3, first.risk)
}

func TestSaturatedNodeRunsFewRepairsAtOnce(t *testing.T) {
	for saturatedShare, expected := range map[float64]int{0: 20, 1: 4} {
		p := startLoadedModel(t).planner
		p.yieldUntil, p.gain.saturatedShare = never, saturatedShare
		dropRecords(p, allPositions, p.table.sorted[:20]...)
		require.Len(t, startTransfers(p), expected)
	}
}

func TestSaturatedNodeDoesNotBlameItsPeers(t *testing.T) {
	m := startLoadedModel(t)
	p := m.planner
	dropRecords(p, allPositions, p.table.sorted[0], p.table.sorted[100], p.table.sorted[199])
	tasks := startTransfers(p)
	p.pausedUntil = p.now + time.Hour
	for minute := 1; minute <= 40; minute++ {
		m.runFor(time.Minute)
		for index, rate := range []int{20, 20, 1} {
			p.CountRecords(uint64(rate))
			p.ReportProgress(tasks[index], Progress{RecordCount: rate * minute})
		}
	}
	require.Equal(t, []bool{false, false, true}, []bool{tasks[0].slow, tasks[1].slow, tasks[2].slow})
}
