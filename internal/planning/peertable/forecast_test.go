package peertable_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

func TestOnlyVisitsReplaceTheAssumedChurn(t *testing.T) {
	f := newFixture(100)
	f.advance(8 * time.Hour)
	require.Greater(t, f.Forecast.EstimateUnseenChurn(f.peers[0]).Departures, 0.3)
	for _, p := range f.peers[1:] {
		f.advance(time.Minute)
		f.Audits.RecordAudit(p, true)
		f.answerVisit(p)
	}
	unseen := f.Forecast.EstimateUnseenChurn(f.peers[0])
	require.Less(t, unseen.Departures+unseen.Losses, 0.05)
}

func TestLostRecordsCountAsUnseenChurn(t *testing.T) {
	estimateChurn := func(losingCount int) float64 {
		f := newFixture(100)
		f.advance(8 * time.Hour)
		for index, p := range f.peers[1:] {
			f.Audits.RecordAudit(p, index < 99-losingCount)
			f.answerVisit(p)
		}
		return f.Forecast.EstimateUnseenChurn(f.peers[0]).Losses
	}
	require.InDelta(t, 0.25, estimateChurn(20)-estimateChurn(0), 0.05)
}

func TestReturnChanceFollowsTheRetries(t *testing.T) {
	f := newFixture(100)
	var unreached []*peertable.Peer
	for range 30 {
		p := f.addCandidate(f.peers[len(unreached)])
		f.failVisit(p)
		f.advance(time.Second)
		f.answerVisit(f.peers[99], p.Info())
		unreached = append(unreached, p)
	}
	f.advance(time.Hour)
	require.Contains(t, f.FindNeighbors(unreached[0].Position(), false).Unreached, unreached[0])
	require.Zero(t, f.Forecast.EstimateReturnChance(unreached[0], false), "undialable routing entries displace no holder")
	require.Positive(t, f.Forecast.EstimateReturnChance(unreached[0], true))
	for _, p := range unreached[1:] {
		f.answerVisit(p)
	}
	require.Greater(t, f.Forecast.EstimateReturnChance(unreached[0], false), 0.9)
}

func TestPeersThatRepliesStillNameAreRetriedFirst(t *testing.T) {
	f := newFixture(100)
	departed, partitioned := f.peers[1], f.addCandidate(f.peers[0])
	for _, p := range []*peertable.Peer{departed, departed, partitioned, partitioned} {
		f.failVisit(p)
		f.answerVisit(f.peers[0], p.Info())
	}
	f.advance(2 * grace)
	f.answerVisit(f.peers[0], partitioned.Info())
	f.runSurvey()
	departedDeadline, _ := f.PlanRetry(departed)
	partitionedDeadline, _ := f.PlanRetry(partitioned)
	require.Less(t, partitionedDeadline, departedDeadline)
}

func TestSteadyChurnDoesNotStarveTheRetriesOfNamedPeers(t *testing.T) {
	f := newFixture(100)
	for index, partitioned := range []*peertable.Peer{f.peers[1], f.addCandidate(f.peers[0])} {
		departed := f.peers[2+index]
		f.failVisit(partitioned)
		f.advance(grace + grace/2)
		f.failVisit(departed)
		f.advance(grace / 2)
		f.answerVisit(f.peers[0], partitioned.Info())
		departedDeadline, _ := f.PlanRetry(departed)
		partitionedDeadline, _ := f.PlanRetry(partitioned)
		require.Less(t, partitionedDeadline, departedDeadline)
	}
}

func TestResendsAreLimitedLessWhereKeysDependOnThePeer(t *testing.T) {
	for peerCount, expectedCount := range map[int]int{100: 4, 10: 12} {
		f, resendCount := newFixture(peerCount), 0
		for range 12 {
			if f.Audits.RecordAudit(f.peers[0], true); f.Audits.RecordAudit(f.peers[0], false) {
				resendCount++
			}
		}
		require.Equal(t, expectedCount, resendCount, "%d peers", peerCount)
	}
}

func TestPeerThatFailsMostAuditsIsNoHolderAndGetsNoResend(t *testing.T) {
	f, resendCount := newFixture(100), 0
	for _, p := range f.peers {
		f.Audits.RecordAudit(p, true)
	}
	small := f.peers[0]
	for index := range 200 {
		f.advance(time.Hour)
		if f.Audits.RecordAudit(small, index%10 == 9) {
			resendCount++
		}
		if f.answerVisit(small); index >= 4 {
			require.False(t, small.KeepsRecords() || small.IsReliable(), "audit %d", index)
		}
	}
	require.LessOrEqual(t, resendCount, 3)

	for range 4 {
		f.Audits.RecordAudit(small, true)
	}
	f.answerVisit(small)
	require.True(t, small.KeepsRecords() && small.IsReliable())
	require.True(t, f.Audits.RecordAudit(small, false))
}

func TestNeighborsAreTheClosestLivePeers(t *testing.T) {
	f := newFixture(300)
	for index := range 100 {
		position := keyspace.Locate([]byte{byte(index)})
		require.Equal(t, f.FindClosest(position, keyspace.ReplicaCount), f.FindNeighbors(position, false).Closest)
	}
}

func TestDepartureAlarmSeparatesAMassDepartureFromChurn(t *testing.T) {
	const peerCount, churnChance = 500, 0.024
	f, random, visitIndex := newFixture(peerCount), rand.New(rand.NewPCG(1, 1)), 0
	countVisitsUntilAlarm := func(failureChance float64, limit int) (visitCount int) {
		for ; visitCount < limit && !f.Forecast.TakeDepartureAlarm(); visitCount++ {
			f.advance(29 * time.Minute / peerCount)
			visitIndex++
			p := f.peers[visitIndex%peerCount]
			if random.Float64() < failureChance {
				// The answer that follows stands for the peer's replacement.
				f.failVisit(p)
			}
			f.answerVisit(p)
		}
		return visitCount
	}
	require.Equal(t, 3_000_000, countVisitsUntilAlarm(churnChance, 3_000_000))
	require.Less(t, countVisitsUntilAlarm(churnChance+0.125, 1000), 400)
}

func TestLateFailuresOfABurstOfProbesRaiseNoAlarm(t *testing.T) {
	const peerCount, departedCount = 5000, 120
	f := newFixture(peerCount)
	f.advance(29 * time.Minute)
	for _, p := range f.peers[:departedCount] {
		f.monitor.StartVisit(p)
	}
	for _, p := range f.peers[2*departedCount:] {
		f.answerVisit(p)
	}
	for index, p := range f.peers[:departedCount] {
		f.monitor.EndVisit(p, true)
		f.answerVisit(f.peers[departedCount+index])
		require.False(t, f.Forecast.TakeDepartureAlarm())
	}
}

func TestPeerThatStoresNothingCountsAsOneLoss(t *testing.T) {
	estimateLosses := func(repeatCount int) float64 {
		f := newFixture(100)
		f.advance(time.Hour)
		for index, p := range f.peers[1:] {
			f.Audits.RecordAudit(p, index < 98)
		}
		for range repeatCount {
			f.Audits.RecordFailedCheck(f.peers[99])
		}
		return f.Forecast.EstimateUnseenChurn(f.peers[0]).Losses
	}
	require.InEpsilon(t, estimateLosses(0), estimateLosses(1), 0.05)
}
