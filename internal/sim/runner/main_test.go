package runner

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/scenarios"
)

func TestMain(m *testing.M) {
	ExitIfChild()
	m.Run()
}

func loadScenario(t *testing.T, name string, overrides ...string) *scenario.Scenario {
	s, err := scenarios.Load(name, overrides...)
	require.NoError(t, err)
	return s
}

func runScenario(t *testing.T, s *scenario.Scenario, options Options) *report.Report {
	options.Directory, options.Progress = t.TempDir(), io.Discard
	result, err := Run(t.Context(), s, options)
	require.NoError(t, err)
	return result
}

func requirePassed(t *testing.T, result *report.Report) {
	t.Helper()
	var text strings.Builder
	require.NoError(t, result.WriteText(&text))
	require.True(t, result.Passed, text.String())
}
