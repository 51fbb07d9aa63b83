package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestProlongedRepairMovesToTheRiskiestPositions(t *testing.T) {
	m := startLoadedModel(t)
	p := m.planner
	neighbors := p.table.findClosest(keyspace.FullRange().Last)[:3]
	dropRecords(p, allPositions, neighbors[0])
	task := startTransfers(p)[0]
	m.runFor(70 * time.Second)
	p.ReportProgress(task, Progress{RecordCount: 1})
	require.False(t, task.cancelled)

	neighbors[1].notBefore, neighbors[2].notBefore = p.now+time.Hour, p.now+time.Hour
	dropRecords(p, lastPositions, neighbors[1:]...)
	require.Empty(t, startTransfers(p))
	p.ReportProgress(task, Progress{RecordCount: 2})
	require.True(t, task.cancelled)
	p.Finish(task, Outcome{Result: ResultPeerFailure})
	require.Equal(t, lastPositions, findTask(startTransfers(p), neighbors[0]).transfer.Urgent)
}

func TestPeersThatLackTheSameKeysSendDifferentOnesFirst(t *testing.T) {
	m := startLoadedModel(t)
	p := m.planner
	p.yieldUntil = never
	dropRecords(p, allPositions, p.table.findClosest(0)[:maxRisk]...)
	p.pausedUntil = never
	p.Poll()
	_, unfindable := p.findHighestRisk(allPositions)
	p.pausedUntil = 0
	tasks := startTransfers(p)
	require.Len(t, tasks, maxRisk)

	progress := make([]Progress, len(tasks))
	for claimCount, claiming := 0, true; claiming; {
		claiming = false
		for index, task := range tasks {
			claim := task.transfer.Urgent
			if claim.IsEmpty() {
				continue
			}
			if !unfindable.IsEmpty() {
				require.Equal(t, claim, claim.Intersect(unfindable), "a key gains a second holder before another has gained one")
			}
			claimCount, claiming, unfindable = claimCount+1, true, unfindable.Subtract(claim)
			require.LessOrEqual(t, claimCount, len(tasks)<<gapBits)
			progress[index].All = progress[index].All.Union(claim.Intersect(task.transfer.Missing))
			p.ClaimNext(task, progress[index])
		}
	}
	risk, _ := p.findHighestRisk(allPositions)
	require.Less(t, risk, urgentRisk)
}

func TestTransfersThatStartedTogetherDoNotStayInLockstep(t *testing.T) {
	m := startLoadedModel(t)
	p := m.planner
	dropRecords(p, allPositions, p.table.findClosest(0)[:3]...)
	task := startTransfers(p)[0]
	require.Empty(t, task.transfer.Urgent)
	m.runFor(70 * time.Second)
	p.ReportProgress(task, Progress{RecordCount: 1})
	require.True(t, task.preempted)
}

func TestFastPeerClaimsAllThatRemains(t *testing.T) {
	m := startLoadedModel(t)
	p := m.planner
	p.yieldUntil = never
	dropRecords(p, allPositions, p.table.findClosest(0)[:3]...)
	task := startTransfers(p)[0]
	first := task.transfer.Urgent
	require.NotEmpty(t, task.transfer.Missing.Subtract(first))
	m.advanceTo(m.now.Add(100 * time.Millisecond))
	second := p.ClaimNext(task, Progress{RecordCount: 50, All: first.Intersect(task.transfer.Missing)})
	require.Empty(t, task.transfer.Missing.Subtract(first).Subtract(second))
}
