package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

var milestoneOverrides = []string{
	"nodes.link_bandwidth=1000",
	"traffic=[{name: archive, keys: 1000}, {name: burst, keys: 200, after: loaded, start: 10m}]",
	"milestones=[{name: loaded, findable: 0.99}, {name: end, after: loaded, at: 4h, findable: 1}]",
	"until=end", "oracle.snapshots_per_interval=440",
	"events=[{after: loaded, at: 1h, action: depart, share: 0.1}]",
	"windows=[{name: load, until: loaded}, {name: burst, after: loaded, end: 1h}]",
}

func TestPhasesStartAtMilestones(t *testing.T) {
	result := runScenario(t, loadSmallScenario(t, milestoneOverrides...), Options{})
	requirePassed(t, result)
	loadedAt, load, burst := *result.Milestones[0].Time, result.Phases[0], result.Phases[1]
	require.InDelta(t, result.Metrics[scenario.MetricFindable50], load.Progress[0][0], loadedAt/4)
	require.Equal(t, "link", load.Limit.Resource)
	require.InDelta(t, 1000*15*91/1000, load.Limit.Seconds, 1e-6)
	require.Greater(t, load.Progress[0][2], load.Limit.Seconds)
	require.InDelta(t, loadedAt, load.Progress[0][2], 180, "the next snapshot reaches the milestone")
	require.InDelta(t, loadedAt+3600, result.Faults[0].Start, 1e-6)
	require.InDelta(t, loadedAt, burst.Start, 1e-6)
	require.Greater(t, burst.Progress[0][0], 600.0)
	require.InDelta(t, loadedAt+4*3600, result.Series[len(result.Series)-1].Time, 360)
	require.EqualValues(t, 1200, result.SavedKeys)
}

func TestUnreachedMilestoneFailsTheRun(t *testing.T) {
	result := runScenario(t, loadSmallScenario(t, append(milestoneOverrides, "nodes.link_bandwidth=50", "duration=5h")...), Options{})
	require.Contains(t, result.Failures, "milestone loaded was not reached")
	require.Empty(t, result.Faults)
	require.EqualValues(t, -1, result.Phases[0].Progress[0][2])
}
