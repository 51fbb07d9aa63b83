package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

func TestPacerDelaysOnlyFrequentDials(t *testing.T) {
	const minDelay, maxDelay = 500 * time.Millisecond, 10 * time.Minute
	var pacer scheduler.DialPacer
	now, dialCount := clock.Instant(0), 0
	for ; now.Sub(0) < interval; now = pacer.NotBefore() {
		pacer.RecordVisit(now, true, minDelay, maxDelay)
		delay := pacer.NotBefore().Sub(now)
		require.True(t, minDelay <= delay && delay <= maxDelay, delay)
		dialCount++
	}
	require.LessOrEqual(t, dialCount, 170, "the target for continuous ingest")

	// A stock server allows a burst of 16 connections, and then one in 5 s.
	now = now.Add(interval)
	for start, count := now, 1; count < 100; count++ {
		require.LessOrEqual(t, float64(count), 16+0.2*now.Sub(start).Seconds())
		pacer.RecordVisit(now, true, minDelay, maxDelay)
		now = pacer.NotBefore()
	}

	now = now.Add(interval)
	for range 100 {
		now = now.Add(maxDelay)
		pacer.RecordVisit(now, true, minDelay, maxDelay)
		require.Less(t, pacer.NotBefore().Sub(now), 2*time.Second)
	}
}

func TestRetryBudgetNeverGoesIntoDebt(t *testing.T) {
	var budget scheduler.RetryBudget
	require.True(t, budget.HasToken())
	for range 10_000 {
		budget.Take()
	}
	require.False(t, budget.HasToken())
	budget.Advance(grace/2, grace, 100)
	require.True(t, budget.HasToken())
}

func TestFailedRetriesStayUnderAFifthOfTheVisits(t *testing.T) {
	const answerCount = 10_000
	var budget scheduler.RetryBudget
	retryCount := 0
	for range answerCount {
		for budget.RecordAnswer(false, false); budget.HasToken(); retryCount++ {
			budget.Take()
		}
	}
	require.Greater(t, retryCount, answerCount/20)
	require.Less(t, retryCount, (answerCount+retryCount)/5)

	for _, isSessionLimited := range []bool{false, true} {
		for range 100 {
			budget.RecordAnswer(true, isSessionLimited)
			require.True(t, budget.HasToken(), "a retry that succeeds pays for the next")
			budget.Take()
		}
	}
}

func TestKeyLimitFollowsThePeersRate(t *testing.T) {
	var limit scheduler.KeyLimit
	require.Zero(t, limit.Update(1e6, time.Second, chunkTime, false), "a fast peer has no limit")
	limit = limit.Update(100_000, time.Hour, chunkTime, false)
	for _, recordTime := range []time.Duration{time.Second, time.Millisecond, time.Minute} {
		for range 5 {
			limit = limit.Update(int(limit), time.Duration(limit)*recordTime, chunkTime, false)
		}
		require.InDelta(t, float64(chunkTime/recordTime), float64(limit), 1.5)
	}
	for limit = 0; limit != 1; {
		next := limit.Update(0, time.Second, chunkTime, true)
		require.True(t, next > 0 && (limit == 0 || next < limit), "a stalled peer gets ever fewer keys")
		limit = next
	}
}
