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
	f.SetLimits(scheduler.Limits{MaxSessions: maxSessions, Concurrency: capacity.Concurrency{Streams: streamLimit, Records: 256}})
	return f
}

func (f *fixture) advance(elapsed time.Duration) {
	f.systemTime = f.systemTime.Add(elapsed)
	f.clock.Advance(f.systemTime, elapsed)
	f.Advance(elapsed, 1e6, 1e6)
}

func (f *fixture) newWork(kind scheduler.Kind, deficit int, untilDeadline time.Duration) scheduler.Work {
	return scheduler.Work{Kind: kind, Deficit: deficit, Deadline: f.clock.Now().Add(untilDeadline)}
}

func newHandle(index int) scheduler.Handle {
	return scheduler.Handle{Index: int32(index), Position: keyspace.Position(index)}
}

func TestWorkGoesByRankAndThenByDeadline(t *testing.T) {
	f := newFixture(8, 8)
	expected := []scheduler.Work{
		f.newWork(scheduler.Priority, 0, 0),
		f.newWork(scheduler.Discovery, 0, -time.Minute),
		f.newWork(scheduler.Retry, 0, 0),
		f.newWork(scheduler.Repair, scheduler.MaxDeficit, 0),
		f.newWork(scheduler.Repair, 1, -time.Hour),
		f.newWork(scheduler.Repair, 1, 0),
		f.newWork(scheduler.Probe, 0, -time.Second),
		f.newWork(scheduler.NewKeys, 0, time.Minute),
		f.newWork(scheduler.Renewal, 0, time.Hour),
		f.newWork(scheduler.Probe, 0, time.Second),
		f.newWork(scheduler.Background, 0, time.Minute),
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

func TestRepairsCannotStarveTheSweep(t *testing.T) {
	for _, kind := range []scheduler.Kind{scheduler.Renewal, scheduler.NewKeys, scheduler.Background} {
		f := newFixture(8, 8)
		f.Set(newHandle(0), []scheduler.Work{f.newWork(kind, 0, 0)})
		f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.Repair, scheduler.MaxDeficit, 0)})
		require.Equal(t, scheduler.Repair, f.Peek(true).Work.Kind)
		for range 60 {
			f.advance(grace / 120)
		}
		require.Equal(t, kind, f.Peek(true).Work.Kind)
	}
}

func TestPriorityKeysGetABoundedShareOfVisits(t *testing.T) {
	const visitCount = 10_000
	f, priorityCount := newFixture(1, 1), 0
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Priority, 0, 0)})
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.Repair, 1, 0)})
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
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Retry, 0, 0)})
	require.False(t, f.Peek(false).IsFound)
	for choice := f.Peek(true); choice.IsFound; choice = f.Peek(true) {
		f.Open(choice.Work, 0)
		require.LessOrEqual(t, f.CountSessions(), 8)
	}
	require.Positive(t, f.CountSessions())

	// Late visits become retries.
	for f.HasFreeSession() {
		f.Assign(f.Open(f.newWork(scheduler.Probe, 0, 0), 0), scheduler.Work{Kind: scheduler.Retry}, 0)
	}
	require.False(t, f.AreRetriesBlocking(false))
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.Probe, 0, 0)})
	require.True(t, f.AreRetriesBlocking(false))
}

func TestConcurrencyBindsOnlyWorkOfTheSameOrALaterRank(t *testing.T) {
	f := newFixture(8, 1)
	renewal, repair := f.newWork(scheduler.Renewal, 0, time.Hour), f.newWork(scheduler.Repair, 2, 0)
	renewalSession := f.Open(renewal, 1e6)
	f.Set(newHandle(0), []scheduler.Work{renewal})
	require.Equal(t, scheduler.Choice{IsBacklogged: true}, f.Peek(true))
	require.True(t, f.Continue(renewalSession, renewal, 1e6, 2*chunkTime))

	f.Set(newHandle(1), []scheduler.Work{repair})
	require.Equal(t, repair, f.Peek(true).Work)
	repairSession := f.Open(repair, 1e6)
	require.Equal(t, 2, f.CountStreams())
	require.False(t, f.Continue(renewalSession, renewal, 1e6, 3*chunkTime), "the renewal ends after its chunk")
	require.True(t, f.Continue(repairSession, repair, 1e6, 3*chunkTime))

	f.Close(renewalSession)
	f.Close(repairSession)
	require.Zero(t, f.CountStreams())
	require.Zero(t, f.CountSessions())
}

func TestTransferYieldsItsSessionUnlessDialsAreScarce(t *testing.T) {
	for _, areDialsScarce := range []bool{false, true} {
		f := newFixture(1, 8)
		f.SetLimits(scheduler.Limits{MaxSessions: 1, Concurrency: capacity.Concurrency{Streams: 8}, AreDialsScarce: areDialsScarce})
		renewal := f.newWork(scheduler.Renewal, 0, time.Hour)
		session := f.Open(renewal, 1e6)
		f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.Repair, 2, 0)})
		require.True(t, f.Continue(session, renewal, 1e6, 0), "a visit gets its first chunk")
		require.Equal(t, areDialsScarce, f.Continue(session, renewal, 1e6, 2*chunkTime))
	}
}

func TestCatchUpTakesFromRepairsOnlyItsPace(t *testing.T) {
	// Each step has time for 100 records, of which a sweep of a million needs 13.
	const step, stepRecords, stepCount = time.Second, 100, 20_000
	f, renewalCount := newFixture(1, 1), 0
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Renewal, 0, -grace)})
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.Repair, 1, 0)})
	for range stepCount {
		if f.advance(step); f.Peek(true).Work.Kind == scheduler.Renewal {
			f.CreditRenewal(stepRecords)
			renewalCount++
		}
	}
	neededCount := 1e6 * stepCount * step.Seconds() / interval.Seconds() / stepRecords
	require.Greater(t, float64(renewalCount), neededCount)
	require.Less(t, float64(renewalCount), 2*neededCount)
}

func TestRenewalGoesFirstWhileItCanStillMeetTheFloor(t *testing.T) {
	f := newFixture(8, 8)
	repair := f.newWork(scheduler.Repair, scheduler.MaxDeficit, 0)
	require.False(t, f.IsBefore(f.newWork(scheduler.Renewal, 0, -time.Minute), repair))
	require.True(t, f.IsBefore(f.newWork(scheduler.Renewal, 0, -grace/2), repair))
	require.False(t, f.IsBefore(f.newWork(scheduler.Renewal, 0, -2*grace), repair), "the catch-up after an outage only keeps the pace")
}

func TestSweepLeadStartsThePaceBeforeTheDeadline(t *testing.T) {
	for sweepLead, expected := range map[time.Duration]scheduler.Kind{0: scheduler.Repair, interval: scheduler.Background} {
		f := newFixture(8, 8)
		f.SetLimits(scheduler.Limits{MaxSessions: 8, Concurrency: capacity.Concurrency{Streams: 8}, SweepLead: sweepLead})
		f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Background, 0, interval/2)})
		f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.Repair, 1, 0)})
		f.advance(grace / 2)
		require.Equal(t, expected, f.Peek(true).Work.Kind)
	}
}

func TestOverdueProbesLeaveSessionsForTheSweep(t *testing.T) {
	f := newFixture(64, 64)
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Probe, 0, -time.Minute)})
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.NewKeys, 0, time.Minute)})
	for f.HasFreeSession() {
		f.Open(f.Peek(true).Work, 1)
	}
	require.Equal(t, 8, f.CountStreams())
}

func TestCostlyProbesAreBoundedAndWaitForRepairs(t *testing.T) {
	f := newFixture(64, 1)
	f.SetLimits(scheduler.Limits{MaxSessions: 64, Concurrency: capacity.Concurrency{Streams: 1, Records: 8}, AreProbesCostly: true})
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Probe, 0, -time.Minute)})
	session := f.Open(f.newWork(scheduler.Repair, 1, 0), 100)
	require.False(t, f.Peek(true).IsFound)
	for f.Close(session); f.HasFreeSession(); f.Open(f.Peek(true).Work, 0) {
		require.True(t, f.Peek(true).IsFound)
	}
	require.Equal(t, 4, f.CountSessions())
}
