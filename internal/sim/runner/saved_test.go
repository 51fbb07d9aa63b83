package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

func TestResumedRunHasDueKeysAndNeedsNoLoad(t *testing.T) {
	t.Parallel()
	overrides := []string{
		"compression=1", "duration=5m", "network={peers: 30, kind: lightweight}", "oracle={sample_keys: 100, snapshots_per_interval: 10000, due_after: 1ms}",
		"until=end", "milestones=[{name: end, findable: 1}]", "expect={simulator_lag_graces: {max: 0.5}}",
	}
	directory := t.TempDir()
	first := runScenario(t, loadScenario(t, "static", append(overrides, "traffic=[{name: archive, keys: 1000}]")...), Options{SaveDirectory: directory})
	requirePassed(t, first)

	overrides = append(overrides, "seed=9", "oracle.due_after=0s", "traffic=[{name: archive, keys: 5}, {name: removals, operation: remove, from: archive, keys: 400}]")
	second := runScenario(t, loadScenario(t, "static", overrides...), Options{ResumeDirectory: directory})
	requirePassed(t, second)
	require.EqualValues(t, 600, second.SavedKeys)
	require.Positive(t, second.Metrics[scenario.MetricDueKeys])
	require.Less(t, second.Series[len(second.Series)-1].Traffic.Records, 1000.0, "the ledger and the peers still have the records")
}
