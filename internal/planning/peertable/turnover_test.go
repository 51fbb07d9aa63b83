package peertable_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

func TestSteadyTurnoverIgnoresAMassDepartureAndFollowsLastingChurn(t *testing.T) {
	f := newFixture(200)
	f.runChurn(0.02, 7*time.Hour+30*time.Minute)
	f.runChurn(0.4, time.Hour)
	f.runChurn(0.02, 2*time.Hour)
	require.Greater(t, f.probes.MeasureTurnover()/interval.Hours(), 0.05)
	require.InDelta(t, 0.02, f.probes.MeasureSteadyTurnover()/interval.Hours(), 0.003)

	f.runChurn(0.05, interval)
	restored := peertable.NewProbeSchedule(interval)
	restored.Restore(f.probes.TakeCheckpoint(), 0)
	require.InDelta(t, 0.05, restored.MeasureSteadyTurnover()/interval.Hours(), 0.003)
}

func TestSteadyTurnoverIgnoresAMassDepartureInTheFirstGrace(t *testing.T) {
	f := newFixture(200)
	for _, p := range f.peers[:50] {
		f.failVisit(p)
		f.answerVisit(f.peers[199])
	}
	for range 3 * grace / time.Minute {
		f.advance(time.Minute)
		require.LessOrEqual(t, f.probes.MeasureSteadyTurnover(), capacity.ReferenceChurn)
	}
}
