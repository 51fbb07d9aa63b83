package utilization

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/scenarios"
)

func loadScenario(t *testing.T, name string) *scenario.Scenario {
	s, err := scenarios.Load("virtual/" + name)
	require.NoError(t, err)
	return s
}

func TestSteadyUtilizationMatchesTheScenariosDescriptions(t *testing.T) {
	require.InDelta(t, 1.0/3, ComputeSteady(loadScenario(t, "low-connection-cap"), 0, 210_000).Connections, 0.02)
	require.InDelta(t, 3/4.5, ComputeSteady(loadScenario(t, "trickle-starves-bulk"), 0, 69_000).Dials, 0.02)
	require.InDelta(t, Overloaded, ComputeSteady(loadScenario(t, "fewest-dials"), 0, 30_000).Dials, 0.01)
	require.InDelta(t, 42.0/1200, ComputeSteady(loadScenario(t, "low-dial-rate"), 0, 1_000_000).FillTime, 0.001)
}

func TestRefusalNeedsUtilization(t *testing.T) {
	// At 75,000 bytes/s, 141,000 keys take half a grace.
	s, clock := loadScenario(t, "small-calls-during-load"), scenario.Clock{Start: time.Unix(0, 0), Compression: 1}
	newCall := func(at time.Duration, keyCount uint64, outcome history.Outcome) history.Call {
		return history.Call{Operation: history.Provide, Outcome: outcome, Keys: []history.Span{{Count: keyCount}}, InvokedAt: clock.ToWall(at), ReturnedAt: clock.ToWall(at)}
	}
	for name, test := range map[string]struct {
		refusal            history.Call
		expectedViolations uint64
	}{
		"behind a long backlog":     {newCall(10*time.Minute, 1, history.Refused), 0},
		"behind a short backlog":    {newCall(40*time.Minute, 1, history.Refused), 1},
		"a backlog of its own":      {newCall(2*time.Hour, 80_000, history.Refused), 0},
		"during errors of the disk": {newCall(150*time.Minute, 1, history.Refused), 0},
	} {
		tracker := NewTracker(s, clock, nil)
		samples, result := tracker.Replay(&history.History{
			Calls:      []history.Call{newCall(0, 141_000, history.Acknowledged), test.refusal},
			Samples:    []history.Sample{{Time: clock.Start}, {Time: clock.ToWall(3 * time.Hour)}},
			DiskFaults: history.Windows{{Start: clock.ToWall(140 * time.Minute), End: clock.ToWall(160 * time.Minute)}},
			FormatTime: clock.Format,
		})
		require.Equal(t, test.expectedViolations, result.Violations, name)
		require.InDelta(t, 1, samples[0].Backlog, 0.01, name)
		require.Zero(t, samples[1].Backlog, name)
	}
}

func TestClosedLoopLoadExcusesRefusalsOnlyNearTheLimit(t *testing.T) {
	// At 75,000 bytes/s, the link carries 2,300 keys a minute.
	s, clock := loadScenario(t, "small-calls-during-load"), scenario.Clock{Start: time.Unix(0, 0), Compression: 1}
	for keysPerMinute, expectedViolations := range map[uint64]uint64{2000: 0, 1300: 1} {
		h := &history.History{FormatTime: clock.Format, Samples: []history.Sample{{Time: clock.ToWall(4 * time.Hour)}}}
		for minute := range 241 {
			at := clock.ToWall(time.Duration(minute) * time.Minute)
			h.Calls = append(h.Calls, history.Call{
				Operation: history.Provide, Outcome: history.Acknowledged, Keys: []history.Span{{Count: keysPerMinute}}, InvokedAt: at, ReturnedAt: at,
			})
		}
		h.Calls[240].Outcome = history.Refused
		tracker := NewTracker(s, clock, nil)
		samples, result := tracker.Replay(h)
		require.Equal(t, expectedViolations, result.Violations, "%d keys a minute", keysPerMinute)
		require.Less(t, samples[0].Backlog, 0.1, "a load that fits the link must not excuse P2")
	}
}
