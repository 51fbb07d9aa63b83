package scheduler_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

const interval, grace, chunkTime = 22 * time.Hour, 2 * time.Hour, 30 * time.Second

type fixture struct {
	*scheduler.Queue
	clock      *clock.Clock
	systemTime time.Time
}

func newFixture(maxSessions, streamLimit int) *fixture {
	f := &fixture{systemTime: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	f.clock = clock.New(f.systemTime)
	f.Queue = scheduler.NewQueue(f.clock, interval, grace, chunkTime)
	f.SetLimits(scheduler.Limits{MaxSessions: maxSessions, Concurrency: capacity.Concurrency{Streams: streamLimit, Records: 256}, IsLinkBusy: true})
	return f
}

func (f *fixture) advance(elapsed time.Duration) {
	f.systemTime = f.systemTime.Add(elapsed)
	f.clock.Advance(f.systemTime, elapsed)
	f.Advance(elapsed, scheduler.Backlog{FloorRecords: 1e6, NewRecords: 1e6})
}

func (f *fixture) newWork(kind scheduler.Kind, untilDeadline time.Duration) scheduler.Work {
	return scheduler.Work{Kind: kind, Deadline: f.clock.Now().Add(untilDeadline)}
}

func (f *fixture) newTransfer(value scheduler.Value) scheduler.Work {
	return scheduler.Work{Kind: scheduler.Transfer, Value: value, Deadline: f.clock.Now()}
}

func (f *fixture) newRepair(holderCount int) scheduler.Work {
	return f.newTransfer(scheduler.ComputeValue(holderCount))
}

func (f *fixture) mayContinue(session *scheduler.Session, work scheduler.Work, elapsed time.Duration) bool {
	_, maySend := f.Continue(session, work, 1e6, elapsed)
	return maySend
}

// fillSessions opens sessions for the waiting work until none is free, and counts them by kind.
func (f *fixture) fillSessions() map[scheduler.Kind]int {
	counts := map[scheduler.Kind]int{}
	for f.HasFreeSession() {
		counts[f.Open(f.Peek(true).Work, 1).Kind()]++
	}
	return counts
}

func newHandle(index int) scheduler.Handle {
	return scheduler.Handle{Index: int32(index), Position: keyspace.Position(index)}
}

func TestWorkGoesByValueAndThenByDeadline(t *testing.T) {
	f := newFixture(8, 8)
	expected := []scheduler.Work{
		f.newWork(scheduler.Priority, 0),
		f.newWork(scheduler.Discovery, -time.Minute),
		f.newWork(scheduler.Retry, 0),
		f.newWork(scheduler.Floor, -time.Second),
		f.newWork(scheduler.Address, -time.Second),
		f.newRepair(14),
		f.newRepair(13),
		f.newRepair(15),
		f.newRepair(0),
		f.newRepair(16),
		f.newRepair(18),
		f.newWork(scheduler.Probe, -time.Second),
		f.newWork(scheduler.NewKeys, time.Minute),
		f.newWork(scheduler.NewKeys, time.Hour),
		f.newRepair(19),
		f.newTransfer(scheduler.ValueExtraReplica),
		f.newTransfer(scheduler.ValueRenewal),
		f.newTransfer(scheduler.ValueBackground),
		f.newWork(scheduler.Probe, time.Second),
	}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(expected)) {
		f.Set(newHandle(index), expected[index:index+1])
	}
	for index, work := range expected {
		require.Equal(t, scheduler.Choice{Peer: newHandle(index), Work: work, IsFound: true}, f.Peek(true))
		f.Set(newHandle(index), nil)
	}
	require.Zero(t, f.Peek(true))
}

func TestOverdueProbesShareTheVisitsWithABacklogAndItsLookups(t *testing.T) {
	f := newFixture(8, 8)
	f.Advance(0, scheduler.Backlog{NewRecords: 1e6, HeldTime: time.Minute})
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Probe, -grace)})
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.NewKeys, time.Minute)})
	f.Set(newHandle(2), []scheduler.Work{f.newWork(scheduler.Discovery, 0)})
	counts := map[scheduler.Kind]int{}
	for range 6000 {
		session := f.Open(f.Peek(true).Work, 1)
		counts[session.Kind()]++
		f.Close(session)
	}
	require.InDelta(t, 3600, counts[scheduler.Probe], 100)
	require.InDelta(t, 1200, counts[scheduler.Discovery], 100)
	require.InDelta(t, 1200, counts[scheduler.NewKeys], 100)
}

func TestVisitCarriesAllRecordsUnlessTheLinkIsBusy(t *testing.T) {
	for _, isLinkBusy := range []bool{false, true} {
		f := newFixture(1, 1)
		f.SetLimits(scheduler.Limits{MaxSessions: 1, Concurrency: capacity.Concurrency{Streams: 1}, IsLinkSaturated: true, IsLinkBusy: isLinkBusy})
		repair := f.newRepair(14)
		f.Set(newHandle(0), []scheduler.Work{repair})
		session := f.Open(repair, 1e6)
		require.True(t, f.Peek(true).IsBacklogged)
		minValue, maySend := f.Continue(session, repair, 1e6, 0)
		require.True(t, maySend)
		require.Equal(t, isLinkBusy, minValue > 0)
		require.Equal(t, !isLinkBusy, f.mayContinue(session, f.newWork(scheduler.NewKeys, time.Minute), 0))
	}
}

func TestRepairsCannotStarveTheSweep(t *testing.T) {
	for kind, untilDeadline := range map[scheduler.Kind]time.Duration{scheduler.Floor: grace, scheduler.NewKeys: 0} {
		f := newFixture(8, 8)
		f.Set(newHandle(0), []scheduler.Work{f.newWork(kind, untilDeadline)})
		f.Set(newHandle(1), []scheduler.Work{f.newRepair(15)})
		require.Equal(t, scheduler.Transfer, f.Peek(true).Work.Kind)
		for range 30 {
			f.advance(grace / 120)
		}
		require.Equal(t, kind, f.Peek(true).Work.Kind)
	}
}

func TestPriorityKeysGetABoundedShareOfVisits(t *testing.T) {
	const visitCount = 10_000
	f, priorityCount := newFixture(1, 1), 0
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Priority, 0)})
	f.Set(newHandle(1), []scheduler.Work{f.newRepair(18)})
	for range visitCount {
		work := f.Peek(true).Work
		if f.Close(f.Open(work, 1)); work.Kind == scheduler.Priority {
			priorityCount++
		}
	}
	require.Greater(t, priorityCount, visitCount/10)
	require.Less(t, priorityCount, visitCount/2)
}

func TestRetriesLeaveSessionsForOtherWork(t *testing.T) {
	f := newFixture(16, 8)
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Retry, 0)})
	require.False(t, f.Peek(false).IsFound)
	for choice := f.Peek(true); choice.IsFound; choice = f.Peek(true) {
		f.Open(choice.Work, 0)
		require.LessOrEqual(t, f.CountSessions(), 8)
	}
	require.Positive(t, f.CountSessions())

	// Late visits become retries.
	for f.HasFreeSession() {
		f.Assign(f.Open(f.newWork(scheduler.Probe, 0), 0), scheduler.Work{Kind: scheduler.Retry}, 0)
	}
	require.False(t, f.AreRetriesBlocking(false))
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.Probe, 0)})
	require.True(t, f.AreRetriesBlocking(false))
}

func TestLinkBudgetBindsOnlyWorkOfASimilarOrLowerValue(t *testing.T) {
	f := newFixture(8, 1)
	renewal, repair := f.newTransfer(scheduler.ValueRenewal), f.newRepair(18)
	renewalSession := f.Open(renewal, 1e6)
	f.Set(newHandle(0), []scheduler.Work{renewal})
	require.Equal(t, scheduler.Choice{IsBacklogged: true}, f.Peek(true))
	require.True(t, f.mayContinue(renewalSession, renewal, 2*chunkTime))

	f.Set(newHandle(1), []scheduler.Work{repair})
	require.Equal(t, repair, f.Peek(true).Work)
	repairSession := f.Open(repair, 1e6)
	require.Equal(t, 2, f.CountStreams())
	require.False(t, f.mayContinue(renewalSession, renewal, 3*chunkTime), "the renewal ends after its chunk")
	require.True(t, f.mayContinue(repairSession, repair, 3*chunkTime))

	f.Close(renewalSession)
	f.Close(repairSession)
	require.Zero(t, f.CountStreams())
	require.Zero(t, f.CountSessions())
}

func TestTransferYieldsItsSessionUnlessDialsAreScarce(t *testing.T) {
	for _, areDialsScarce := range []bool{false, true} {
		f := newFixture(1, 8)
		f.SetLimits(scheduler.Limits{MaxSessions: 1, Concurrency: capacity.Concurrency{Streams: 8}, AreDialsScarce: areDialsScarce})
		renewal := f.newTransfer(scheduler.ValueRenewal)
		session := f.Open(renewal, 1e6)
		f.Set(newHandle(1), []scheduler.Work{f.newRepair(17)})
		require.True(t, f.mayContinue(session, renewal, 0), "a visit gets its first chunk")
		require.Equal(t, areDialsScarce, f.mayContinue(session, renewal, 2*chunkTime))
	}
}

func TestCatchUpTakesFromRepairsOnlyItsPace(t *testing.T) {
	// Each step has time for 100 records, of which a backlog of a million needs 28.
	const step, stepRecords, stepCount, timeLeft = time.Second, 100, 10_000, 10 * time.Hour
	f, renewalCount := newFixture(1, 1), 0
	f.Set(newHandle(1), []scheduler.Work{f.newRepair(15)})
	for range stepCount {
		f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Floor, timeLeft)})
		if f.advance(step); f.Peek(true).Work.Kind == scheduler.Floor {
			f.FloorPace.Credit(stepRecords)
			renewalCount++
		}
	}
	neededCount := 1e6 * stepCount * step.Seconds() / timeLeft.Seconds() / stepRecords
	require.Greater(t, float64(renewalCount), neededCount)
	require.Less(t, float64(renewalCount), 2*neededCount)
}

func TestFloorTakesNothingWhileItsDeadlineIsFar(t *testing.T) {
	f := newFixture(8, 8)
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Floor, interval)})
	f.advance(interval / 4)
	require.False(t, f.Peek(true).IsFound)
	f.advance(interval / 2)
	require.True(t, f.Peek(true).IsFound)
}

func TestVisitOnAFullLinkCarriesOnlyRecordsNearItsBestValue(t *testing.T) {
	f := newFixture(8, 1)
	repair := f.newRepair(12)
	session := f.Open(repair, 1e6)
	minValue, _ := f.Continue(session, repair, 1e6, 0)
	require.Zero(t, minValue, "no other transfer waits")

	f.Set(newHandle(0), []scheduler.Work{repair})
	require.True(t, f.Peek(true).IsBacklogged)
	minValue, _ = f.Continue(session, repair, 1e6, 0)
	require.Equal(t, scheduler.CarriedShare*repair.Value, minValue)
	require.False(t, f.mayContinue(session, f.newRepair(17), 0))
}

func TestNoKindOfWorkTakesAllConnections(t *testing.T) {
	f := newFixture(0, 0)
	slowRepair, probe, newKeys := f.newRepair(15), f.newWork(scheduler.Probe, -time.Minute), f.newWork(scheduler.NewKeys, time.Minute)
	slowRepair.Kind = scheduler.SlowTransfer
	for name, test := range map[string]struct {
		first, second scheduler.Work
		expectedCount int
	}{
		"probes":     {probe, newKeys, 48},
		"repairs":    {f.newRepair(15), probe, 48},
		"slow peers": {slowRepair, newKeys, 32},
	} {
		f = newFixture(64, 64)
		f.Set(newHandle(0), []scheduler.Work{test.first})
		require.Equal(t, map[scheduler.Kind]int{test.first.Kind: 64}, f.fillSessions(), "%s alone", name)

		f = newFixture(64, 64)
		f.Set(newHandle(0), []scheduler.Work{test.first})
		f.Set(newHandle(1), []scheduler.Work{test.second})
		require.Equal(t, map[scheduler.Kind]int{test.first.Kind: test.expectedCount, test.second.Kind: 64 - test.expectedCount}, f.fillSessions(), name)
	}
}

func TestDiscoveryLeavesHalfOfTheDialsToTransfers(t *testing.T) {
	const visitCount = 10_000
	f, transferCount := newFixture(1, 1), 0
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Discovery, 0)})
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.NewKeys, 0)})
	for range visitCount {
		work := f.Peek(true).Work
		if f.Close(f.Open(work, 1)); work.Kind == scheduler.NewKeys {
			transferCount++
		}
	}
	require.InDelta(t, visitCount/2, transferCount, visitCount/100)
}

func TestAddressRecordDoesNotWaitForTheLink(t *testing.T) {
	f := newFixture(8, 1)
	f.Open(f.newRepair(15), 1e6)
	f.Set(newHandle(0), []scheduler.Work{f.newRepair(15)})
	require.False(t, f.Peek(true).IsFound)
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.Address, 0)})
	require.Equal(t, scheduler.Address, f.Peek(true).Work.Kind)
}

func TestCostlyProbesAreBoundedAndWaitForRepairs(t *testing.T) {
	f := newFixture(64, 1)
	f.SetLimits(scheduler.Limits{MaxSessions: 64, Concurrency: capacity.Concurrency{Streams: 1, Records: 8}, AreProbesCostly: true})
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Probe, -time.Minute)})
	session := f.Open(f.newRepair(18), 100)
	require.False(t, f.Peek(true).IsFound)
	for f.Close(session); f.HasFreeSession(); f.Open(f.Peek(true).Work, 0) {
		require.True(t, f.Peek(true).IsFound)
	}
	require.Equal(t, 4, f.CountSessions())
}
