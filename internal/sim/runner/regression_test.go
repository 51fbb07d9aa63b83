package runner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRegressedKeysFailWhileP2IsSuspended(t *testing.T) {
	s := loadSmallScenario(t, "duration=7h", "network={peers: 100, churn: 0.2}", "traffic=[{name: archive, keys: 200}]",
		"events=[{at: 4h, action: kill, duration: 2h50m}]",
		"windows=[{start: 0s, end: 4h, expect: {regressed_keys: {max: 0}}}, {start: 4h, end: 7h, expect: {regressed_keys: {max: 0}}}]")
	result := runScenario(t, s, Options{})
	require.Zero(t, result.Promises.P2.Violations)
	require.Len(t, result.Failures, 1)
	require.Contains(t, result.Failures[0], "from 4h0m0s to 7h0m0s, regressed_keys is")
}
