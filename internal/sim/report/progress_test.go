package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// setFindable gives the snapshots from start to end 100 keys, of which 5 more are findable at each second.
func setFindable(report *Report, start, end int, wereFindable bool) {
	for index := start; index <= end; index++ {
		lacking := max(0, 100-5*(index-start))
		coverage := oracle.Coverage{Holders: oracle.Histogram{0: lacking, 20: 100 - lacking}, Pending: lacking}
		if wereFindable {
			coverage.Regressed = lacking
		}
		report.Series[index-1].Nodes[0] = NodePoint{Coverage: coverage, AnnounceBytes: 600 * float64(index)}
	}
}

func TestTimesUntilKeysAreFindable(t *testing.T) {
	report, s := newRun()
	s.Nodes.LinkBandwidth = 1000
	setFindable(report, 1, 99, false)
	setFindable(report, 100, 149, true)
	setFindable(report, 150, 220, false)
	report.Faults = []Fault{{Start: 90, End: 95}}
	report.Evaluate(s, nil)
	for metric, expected := range map[scenario.Metric]float64{
		scenario.MetricFindable50: 11, scenario.MetricFindable90: 19, scenario.MetricFindable99: 20.8,
		scenario.MetricRecovery90: 23, scenario.MetricRecovery99: 24.8, scenario.MetricLinkUse: 0.6,
	} {
		require.InDelta(t, expected, report.Metrics[metric], 1e-9, metric)
	}

	setFindable(report, 201, 220, true)
	report.Faults = append(report.Faults, Fault{Start: 200, End: 200})
	report.Evaluate(s, nil)
	require.InDelta(t, 24.8, *report.Faults[0].Recovery99, 1e-9, "a later fault has its own dip")
	require.InDelta(t, 19, *report.Faults[1].Recovery90, 1e-9)
	require.NotContains(t, report.Metrics, scenario.MetricRecovery99, "the last fault never recovered")
}

func TestClaimsAreComparedWithTheTruth(t *testing.T) {
	report, s := newRun()
	s.Mode, s.Network.Peers, s.Nodes.MaxConnections, s.Nodes.MaxDialRate = scenario.ModeVirtual, 1000, 500, 200
	// 0.8 of this link carries 21 records of 91 bytes for 880 keys in the interval, less the queries.
	s.Nodes.LinkBandwidth = 19_110
	for index, point := range report.Series {
		point.Nodes[0].Claims = &Claims{CapacityKeys: -1, KeepingUp: index >= 22}
	}
	report.Series[30].Nodes[0].Claims.CapacityKeys, report.Series[31].Nodes[0].Claims.CapacityKeys = 408, 1632
	for _, point := range report.Series[100:111] {
		point.Nodes[0].Coverage.Pending, point.Nodes[0].Coverage.Late = 1, 1
	}
	report.Evaluate(s, nil)
	for metric, expected := range map[scenario.Metric]float64{
		scenario.MetricMinCapacityRatio: 0.5, scenario.MetricMaxCapacityRatio: 2, scenario.MetricFalseKeepingUp: 0.05, scenario.MetricFalseAlarm: 0.1,
	} {
		require.InEpsilon(t, expected, report.Metrics[metric], 0.01, metric)
	}
}

func TestRecoveryLeavesOutANodeThatIsPausedThroughoutTheFault(t *testing.T) {
	report, s := newRun()
	setFindable(report, 100, 220, true)
	for _, point := range report.Series[20:99] {
		point.Nodes[0] = report.Series[99].Nodes[0]
	}
	report.Faults = []Fault{{Outage: true, Start: 10, End: 100}, {Start: 50, End: 50}}
	report.Evaluate(s, nil)
	require.InDelta(t, 18, *report.Faults[0].Recovery90, 1e-9)
	require.Zero(t, *report.Faults[1].Recovery90)
}
