package report

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// newRun returns 2 intervals of 110 s in which 10 peers get 40 records and 3 dials a second for 200 keys.
func newRun() (*Report, *scenario.Scenario) {
	report := &Report{SavedKeys: 200}
	for index := range 220 {
		elapsed := float64(index + 1)
		report.Series = append(report.Series, Point{
			Time: elapsed, LivePeers: 10, Traffic: Traffic{Records: 40 * elapsed, Dials: 3 * elapsed},
			Nodes: []NodePoint{{Coverage: oracle.Coverage{Holders: oracle.Histogram{20: 4}, DueHolders: oracle.Histogram{20: 4}}}},
		})
	}
	return report, &scenario.Scenario{Compression: 1, Interval: 110 * time.Second, RecordTTL: 240 * time.Second, Duration: 220 * time.Second, Nodes: scenario.Nodes{Count: 1}}
}

func addDip(report *Report, suspended bool) {
	for _, point := range report.Series[49:54] {
		point.Nodes[0] = NodePoint{Coverage: oracle.Coverage{DueHolders: oracle.Histogram{9: 1, 20: 3}, NotFindable: 1}, Suspended: suspended}
	}
}

func TestBudgetsAndExpectations(t *testing.T) {
	report, s := newRun()
	s.Expect = map[scenario.Metric]scenario.Bound{
		scenario.MetricRecordsPerKey: {Min: new(22.0), Max: new(22.0)},
		scenario.MetricMinTenthShare: {Min: new(0.099)},
		scenario.MetricDialsPerPeer:  {Max: new(20.0)},
		scenario.MetricRSSGrowth:     {Max: new(0.2)},
	}
	report.Evaluate(s, nil)
	require.False(t, report.Passed)
	require.Equal(t, []string{"dials_per_peer is 33, expected at most 20", "rss_growth is not measured, expected at most 0.2"}, report.Failures)
}

func TestDipFailsUnlessSuspended(t *testing.T) {
	for _, suspended := range []bool{false, true} {
		report, s := newRun()
		addDip(report, suspended)
		report.Faults = []Fault{{Start: 20, End: 20, SuspendedUntil: 30}, {Start: 48, End: 49, SuspendedUntil: 59}}
		report.Evaluate(s, nil)
		require.Equal(t, suspended, report.Passed)
		require.Equal(t, []Dip{{Start: 50, End: 55, MinHolders: 9, Depth: 0.25, Suspended: suspended}}, report.Dips)
		require.Zero(t, report.Faults[0].Recovery)
		require.Equal(t, Fault{Start: 48, End: 49, SuspendedUntil: 59, MinHolders: 9, Recovery: 6, Recovery90: new(0.0), Recovery99: new(0.0)}, report.Faults[1])
	}
}

func TestIncompleteRunFails(t *testing.T) {
	report, s := newRun()
	report.Series = report.Series[:1]
	report.Series[0].Nodes[0].Suspended = true
	report.Streams = []Stream{{Name: "archive", PlannedKeys: 2, AcknowledgedKeys: 1}}
	report.Evaluate(s, errors.New("node 0 crashed"))
	require.Equal(t, []string{
		"the run was aborted: node 0 crashed", "no key was due while P2 applied", "bulk load archive: only 1 of 2 keys were acknowledged",
	}, report.Failures)
}

func TestCompare(t *testing.T) {
	first, s := newRun()
	second, _ := newRun()
	second.SavedKeys *= 2
	first.Evaluate(s, nil)
	second.Evaluate(s, nil)
	first.Compare(second, scenario.Comparison{MaxChange: map[scenario.Metric]float64{scenario.MetricDialsPerPeer: 0.1, scenario.MetricRecordsPerKey: 0.1}})
	require.Equal(t, []string{"records_per_key changed by -50.0%, from 22 to 11, expected less than 10%"}, first.Failures)
}

func TestPlotsFromJSON(t *testing.T) {
	report, s := newRun()
	report.Faults = []Fault{{Description: "kill <all>", Start: 48, End: 49}}
	report.Evaluate(s, nil)
	var content bytes.Buffer
	require.NoError(t, report.WriteJSON(&content))
	directory := t.TempDir()
	path := filepath.Join(directory, "report.json")
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	decoded, err := ReadJSON(path)
	require.NoError(t, err)
	require.Equal(t, report, decoded)

	require.NoError(t, decoded.WritePlots(directory))
	for _, name := range []string{"coverage", "backlog", "connections"} {
		svg, err := os.ReadFile(filepath.Join(directory, name+".svg"))
		require.NoError(t, err)
		require.Contains(t, string(svg), "kill &lt;all&gt;")
	}
}
