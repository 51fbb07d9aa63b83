package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

func TestLongTransferYieldsItsSessionToARetryWithinTheBudget(t *testing.T) {
	for _, hasToken := range []bool{false, true} {
		now := clock.New(time.Now())
		queue := scheduler.NewQueue(now, 22*time.Hour, 2*time.Hour, 30*time.Second)
		queue.SetLimits(scheduler.Limits{MaxSessions: 1, Concurrency: capacity.Concurrency{Streams: 8}, HasRetryToken: hasToken})
		transfer := scheduler.Work{Kind: scheduler.NewKeys, Deadline: now.Now()}
		session := queue.Open(transfer, 1000)
		queue.Set(scheduler.Handle{}, []scheduler.Work{{Kind: scheduler.Retry, Deadline: now.Now()}})
		_, maySend := queue.Continue(session, transfer, 1000, time.Minute)
		require.Equal(t, !hasToken, maySend)
	}
}

func TestRetriesLeaveTheConnectionsToWaitingTransfers(t *testing.T) {
	f := newFixture(512, 512)
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Retry, 0)})
	f.Set(newHandle(1), []scheduler.Work{f.newWork(scheduler.NewKeys, time.Minute)})
	for range 32 {
		// Late visits do not use up the share of the retries.
		f.Assign(f.Open(f.newWork(scheduler.Probe, 0), 0), scheduler.Work{Kind: scheduler.Retry}, 0)
	}
	require.Equal(t, map[scheduler.Kind]int{scheduler.Retry: 16, scheduler.NewKeys: 464}, f.fillSessions())
}

func TestRetriesTakeAQuarterOfIdleConnections(t *testing.T) {
	f := newFixture(512, 512)
	f.Set(newHandle(0), []scheduler.Work{f.newWork(scheduler.Retry, 0)})
	for f.Peek(true).IsFound {
		f.Open(f.Peek(true).Work, 0)
	}
	require.Equal(t, 128, f.CountSessions())
}
