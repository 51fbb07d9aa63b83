package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// newGigabitModel returns a node with 1 Gbit/s among 60,000 peers at 5% hourly churn.
func newGigabitModel(interval time.Duration) capacity.Model {
	model, turnover := newModel(), 0.05*interval.Hours()
	model.Interval, model.PeerCount, model.RecordSize, model.MaxBandwidth = interval, 60_000, 91, 125_000_000
	model.Turnover, model.SteadyTurnover, model.AllowsReducedHolders, model.HandshakeSize = turnover, turnover, true, 3500
	return model
}

func TestCapacityCountsOnReducedHolders(t *testing.T) {
	for interval, expected := range map[time.Duration]int64{22 * time.Hour: 2.5e9, 44 * time.Hour: 3.3e9} {
		model := newGigabitModel(interval)
		limit, _ := model.ComputeCapacity()
		require.Greater(t, limit, expected)
		require.True(t, model.ShouldReduceHolders(limit))

		model.HolderCount = capacity.ReducedHolderCount
		reducedLimit, _ := model.ComputeCapacity()
		require.Equal(t, limit, reducedLimit)

		model.AllowsReducedHolders = false
		unreducedLimit, _ := model.ComputeCapacity()
		require.Less(t, unreducedLimit, limit*9/10)
	}
}

func TestHoldersAreReducedOnlyWhereThatIsNeededAndSafe(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*capacity.Model)
		keyCount int64
		expected bool
	}{
		"a full link":                  {func(*capacity.Model) {}, 2.4e9, true},
		"a link with room":             {func(*capacity.Model) {}, 2.1e9, false},
		"a link that was full":         {func(m *capacity.Model) { m.HolderCount = capacity.ReducedHolderCount }, 2.1e9, true},
		"a link that has become empty": {func(m *capacity.Model) { m.HolderCount = capacity.ReducedHolderCount }, 1.8e9, false},
		"a calm network":               {func(m *capacity.Model) { m.Turnover, m.SteadyTurnover = 0, 0 }, 2.4e9, false},
		"the preference":               {func(m *capacity.Model) { m.PrefersReducedHolders, m.MaxBandwidth = true, 0 }, 1000, true},
		"too few visits":               {func(m *capacity.Model) { m.PrefersReducedHolders, m.AllowsReducedHolders = true, false }, 2.4e9, false},
		"slow peers":                   {func(m *capacity.Model) { m.PrefersReducedHolders, m.MeanRecordSeconds = true, 0.0003 }, 2.4e9, false},
		"a small network":              {func(m *capacity.Model) { m.PeerCount = 150 }, 2.4e9, false},
		"many small shards":            {func(m *capacity.Model) { m.PeerCount, m.OtherPeerCount = 150, 1500 }, 2.4e9, true},
		"handshakes that cost more":    {func(m *capacity.Model) { m.MaxBandwidth = 1_000_000 }, 2e7, false},
	} {
		model := newGigabitModel(interval)
		test.change(&model)
		require.Equal(t, test.expected, model.ShouldReduceHolders(test.keyCount), name)
	}
}

func TestPolicyReducesHoldersOnlyWithVisitsForTheProbes(t *testing.T) {
	conditions := capacity.Conditions{Churn: capacity.ReferenceChurn, DialBudget: 264, SessionBudget: 900, PeerCount: 60_000, ReducesHolders: true}
	reduced := capacity.ChoosePolicy(conditions, capacity.Policy{})
	require.Equal(t, capacity.ReducedHolderCount, reduced.HolderCount)
	for name, change := range map[string]func(*capacity.Conditions){
		"dials":       func(c *capacity.Conditions) { c.DialBudget = 120 },
		"connections": func(c *capacity.Conditions) { c.SessionBudget = 300 },
		"churn":       func(c *capacity.Conditions) { c.SteadyChurn = 2.5 * capacity.ReferenceChurn },
		"peers":       func(c *capacity.Conditions) { c.PeerCount = 30 },
	} {
		changed := conditions
		change(&changed)
		require.Equal(t, capacity.DefaultHolderCount, capacity.ChoosePolicy(changed, reduced).HolderCount, name)
	}
}

func TestRecoveryRaisesTheProbesIfTheVisitsAllowIt(t *testing.T) {
	conditions := capacity.Conditions{Churn: capacity.ReferenceChurn, DialBudget: 264, SessionBudget: 900, PeerCount: 60_000}
	require.InDelta(t, 1, capacity.ChoosePolicy(conditions, capacity.Policy{}).ProbeFactor, 0)
	conditions.IsRecovering = true
	require.Greater(t, capacity.ChoosePolicy(conditions, capacity.Policy{}).ProbeFactor, 2.0)
	conditions.DialBudget = 120
	require.InDelta(t, 1, capacity.ChoosePolicy(conditions, capacity.Policy{}).ProbeFactor, 0)
}

func TestSaturatedNodeAssumesTheReferenceChurnUntilItIsMeasured(t *testing.T) {
	measured := newGigabitModel(interval)
	measured.AllowsReducedHolders = false
	expected, _ := measured.ComputeCapacity()
	started := measured
	started.Turnover, started.SteadyTurnover, started.IsTurnoverUnknown = 0, 0, true
	idleLimit, _ := started.ComputeCapacity()
	require.Greater(t, idleLimit, expected*12/10, "the network may be calm")

	started.Link = newLimit(1.3e6, 1.37e6)
	saturatedLimit, _ := started.ComputeCapacity()
	require.Equal(t, expected, saturatedLimit)
}

func TestNodeIsBehindIfManyNewKeysNeedAQuarterOfAnHour(t *testing.T) {
	load := capacity.Load{Model: newModel(), KeyCount: 100_000}
	load.Link = newLimit(1000, 1000)
	require.False(t, load.AddKeys(30_000).IsBehind())
	require.True(t, load.AddKeys(50_000).IsBehind())
	require.Nil(t, load.AddKeys(50_000).CheckBacklog())

	load.KeyCount = 3_000_000
	require.False(t, load.AddKeys(20_000).IsBehind(), "under 1%% of the keys wait")
}
