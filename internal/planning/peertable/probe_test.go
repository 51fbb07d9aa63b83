package peertable_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// runChurn replaces hourlyChurn of the live peers per hour, for duration.
func (f *fixture) runChurn(hourlyChurn float64, duration time.Duration) {
	for departures := 0.0; duration > 0; duration -= time.Minute {
		f.advance(time.Minute)
		for departures += hourlyChurn * float64(len(f.Live())) / 60; departures >= 1; departures-- {
			f.failVisit(f.peers[0])
			f.peers = append(f.peers[1:], f.addCandidate(f.peers[1]))
			f.answerVisit(f.peers[len(f.peers)-1])
		}
	}
}

func TestProbePeriodFollowsChurn(t *testing.T) {
	var periods []time.Duration
	for _, hourlyChurn := range []float64{0.15, 0.05, 0} {
		f := newFixture(200)
		f.runChurn(hourlyChurn, interval)
		require.InDelta(t, hourlyChurn, f.probes.MeasureChurn()/interval.Hours(), 0.005)
		require.InDelta(t, hourlyChurn, f.probes.MeasureTurnover()/interval.Hours(), 0.005)
		require.Less(t, float64(f.probes.Period())*peertable.MaxProbeJitter, float64(grace))
		periods = append(periods, f.probes.Period())

		restored := peertable.NewProbeSchedule(interval)
		restored.Restore(f.probes.TakeCheckpoint(), 0)
		require.Equal(t, f.probes.MeasureTurnover(), restored.MeasureTurnover())
	}
	require.IsIncreasing(t, periods)
}

func TestDeparturesOfADowntimeDoNotRaiseTheTurnover(t *testing.T) {
	f := newFixture(200)
	f.runChurn(0.05, interval)
	f.probes.Restore(f.probes.TakeCheckpoint(), 12*time.Hour)
	// 45% of the peers have left meanwhile.
	f.runChurn(0.45, time.Hour)
	require.InDelta(t, 0.05, f.probes.MeasureTurnover()/interval.Hours(), 0.01)
}

func TestProbesReactToNewChurnWithinAnHour(t *testing.T) {
	f := newFixture(500)
	f.runChurn(0, interval)
	calmPeriod := f.probes.Period()
	f.runChurn(0.1, time.Hour)
	require.Less(t, f.probes.Period(), calmPeriod/2)
}

func TestSuspendDoesNotEraseChurn(t *testing.T) {
	f := newFixture(200)
	f.runChurn(0.05, interval)
	churn, due := f.probes.MeasureChurn(), f.probes.Now().Add(1)
	require.InDelta(t, f.probes.Period(), f.probes.GetTimeUntil(due), float64(time.Millisecond))
	f.advance(10 * interval)
	require.InEpsilon(t, churn, f.probes.MeasureChurn(), 0.2)
	require.Negative(t, f.probes.GetTimeUntil(due))
}

func TestOneFlappingPeerIsLittleChurn(t *testing.T) {
	f := newFixture(200)
	for range 600 {
		f.advance(time.Minute)
		f.failVisit(f.peers[0])
		f.answerVisit(f.peers[0])
	}
	require.Less(t, f.probes.MeasureChurn()/interval.Hours(), 0.01)
}

// countResends audits p once an hour for an interval, with the results of hasRecord.
func (f *fixture) countResends(p *peertable.Peer, hasRecord func(hour int) bool) (count int) {
	for hour := range int(interval.Hours()) {
		if f.advance(time.Hour); f.Audits.RecordAudit(p, hasRecord(hour)) {
			count++
		}
		f.answerVisit(p)
	}
	return count
}

func TestResendsAreBounded(t *testing.T) {
	f := newFixture(30)
	require.Zero(t, f.countResends(f.peers[0], func(int) bool { return true }))
	require.Equal(t, 1, f.countResends(f.peers[1], func(int) bool { return false }), "a peer that hides its records")
	flapCount := f.countResends(f.peers[2], func(hour int) bool { return hour%2 == 0 })
	require.Greater(t, flapCount, 1)
	require.Less(t, flapCount, 11, "a peer that drops half of its records")
	require.Positive(t, f.Audits.GetAuditFailureRate())
}

func TestEveryRestartWithoutRecordsIsRepaired(t *testing.T) {
	f := newFixture(30)
	p := f.peers[0]
	for range 20 {
		f.advance(time.Minute)
		require.False(t, f.Audits.RecordAudit(p, true))
		f.failVisit(p)
		require.True(t, f.Audits.IsAuditDue(p))
		require.True(t, f.Audits.RecordAudit(p, false))
		f.answerVisit(p)
		require.True(t, p.KeepsRecords())
	}
}

func TestLossAtALivePeerMakesAllQueriesAudits(t *testing.T) {
	f := newFixture(30)
	f.Audits.RecordAudit(f.peers[0], true)
	f.Audits.RecordAudit(f.peers[1], true)
	require.False(t, f.Audits.IsAuditDue(f.peers[1]))
	require.True(t, f.Audits.RecordAudit(f.peers[0], false))
	require.True(t, f.Audits.IsAuditDue(f.peers[1]))
}

func TestDiscardingPeersAreSupplementedOnlyWhileOthersShowRecords(t *testing.T) {
	for _, othersShowRecords := range []bool{true, false} {
		f := newFixture(60)
		live := f.sortLivePeers(0)
		for range 3 {
			for rank, p := range live {
				f.Audits.RecordAudit(p, othersShowRecords && rank >= 2)
				f.answerVisit(p)
			}
		}
		require.Equal(t, map[bool]int{true: holderCount + 2, false: holderCount}[othersShowRecords], f.countHolders(0))
		require.Equal(t, !othersShowRecords, live[0].KeepsRecords())
	}
}

func TestChurnIsMeasuredByUptime(t *testing.T) {
	f := newFixture(100)
	f.advance(interval)
	for range 200 {
		young := f.addCandidate(f.peers[0])
		f.answerVisit(young)
		f.runSurvey()
		f.advance(10 * time.Minute)
		f.failVisit(young)
		f.answerVisit(f.peers[0])
	}
	churn := f.probes.MeasureUptimeChurn()
	require.Greater(t, churn.Young, 10.0)
	require.Zero(t, churn.Mature)
	require.Greater(t, churn.MatureShare, 0.9)

	for _, p := range f.peers[1:15] {
		f.failVisit(p)
	}
	require.Greater(t, f.probes.MeasureUptimeChurn().Mature, 1.0, "departures of mature peers must show at once")
	require.Greater(t, f.Forecast.EstimateUnseenChurn(f.peers[0]).Departures, 0.1, "a mass departure also takes peers that were just seen")
}

func TestTinyNetworksHaveNoChurnByUptime(t *testing.T) {
	f := newFixture(6)
	f.advance(time.Hour)
	f.runSurvey()
	f.failVisit(f.peers[0])
	require.Zero(t, f.probes.MeasureUptimeChurn(), "it would allow a deficit where a key needs every peer")
}
