package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

func TestStatsMustMatchTheOracle(t *testing.T) {
	// The grace is 10 s, which 11 snapshots span. The findable share is 0.9.
	for name, test := range map[string]struct {
		node          NodePoint
		snapshotCount int
		isViolation   bool
	}{
		"overestimate":              {NodePoint{Claims: &Claims{EstimatedCoverage: 0.95}}, 11, true},
		"short overestimate":        {NodePoint{Claims: &Claims{EstimatedCoverage: 0.95}}, 10, false},
		"within sampling error":     {NodePoint{Claims: &Claims{EstimatedCoverage: 0.93}}, 11, false},
		"keeping up":                {NodePoint{Claims: &Claims{KeepingUp: true}}, 11, true},
		"unknown":                   {NodePoint{Claims: &Claims{EstimatedCoverage: -1, Online: true}}, 1, true},
		"unknown with few dials":    {NodePoint{Claims: &Claims{EstimatedCoverage: -1, Online: true}, Utilization: utilization.Utilization{Dials: 0.9}}, 11, false},
		"empty during a remove":     {NodePoint{Claims: &Claims{EstimatedCoverage: -1, Online: true, HasNoKeys: true}}, 1, false},
		"empty with saved keys":     {NodePoint{Claims: &Claims{EstimatedCoverage: -1, Online: true, HasNoKeys: true}}, 11, true},
		"unknown in an outage":      {NodePoint{Claims: &Claims{EstimatedCoverage: -1}, InOutage: true}, 11, false},
		"offline without an outage": {NodePoint{Claims: &Claims{EstimatedCoverage: -1}}, 11, true},
	} {
		report, s := newRun()
		holders := oracle.Histogram{0: 100, 20: 900}
		test.node.Coverage = oracle.Coverage{Holders: holders, DueHolders: holders, NotFindable: 100}
		for _, point := range report.Series[50:][:test.snapshotCount] {
			point.Nodes[0] = test.node
		}
		report.Evaluate(s, nil)
		require.Equal(t, test.isViolation, report.Promises.P6.Violations > 0, name)
	}
}

func TestExceptionsApplyOnlyWhereAllowed(t *testing.T) {
	const dipIndex = 150
	for name, test := range map[string]struct {
		overloadIndex, chanceCount int
		allowExceptions            bool
		expectedClass              string
	}{
		"recent overload":  {100, 0, true, classOverload},
		"old overload":     {10, 0, true, classDefect},
		"later overload":   {151, 0, true, classDefect},
		"chance":           {10, 1, true, classChance},
		"written scenario": {100, 1, false, classDefect},
	} {
		report, s := newRun()
		s.Oracle.AllowExceptions = test.allowExceptions
		report.Series[dipIndex].Nodes[0].Coverage = oracle.Coverage{DueHolders: oracle.Histogram{14: 1}, NotFindable: 1, NotFindableByChance: test.chanceCount}
		report.Series[test.overloadIndex].Nodes[0].Utilization.Bytes = 0.81
		report.Evaluate(s, nil)
		require.Equal(t, test.expectedClass, report.Classify(), name)

		var summary Summary
		summary.AddRun(name, report, 0)
		require.Equal(t, test.expectedClass == classOverload, summary.IsPassed(), name)
	}
}

func TestFloorAppliesOnlyWhereThePlainSweepHoldsIt(t *testing.T) {
	for plainViolations := range uint64(2) {
		report, s := newRun()
		report.Series[150].Nodes[0].Coverage.BelowFloor = 1
		report.Evaluate(s, nil)
		report.AddPlainSweep(history.Result{Violations: plainViolations})
		require.Equal(t, plainViolations > 0, report.Passed)
	}
}

func TestWindowCoversOnlyItsSnapshots(t *testing.T) {
	report, s := newRun()
	addDip(report, false)
	report.Evaluate(s, nil)
	bounds := map[scenario.Metric]scenario.Bound{scenario.MetricMinHolders: {Min: new(20.0)}, scenario.MetricDialsPerPeer: {Max: new(34.0)}}
	report.CheckWindow(s, scenario.Window{End: 44 * time.Second, Expect: bounds}, nil)
	report.CheckWindow(s, scenario.Window{Start: 44 * time.Second, End: 55 * time.Second, Expect: bounds}, nil)
	require.Equal(t, []Expectation{
		{"from 0s to 44s, min_holders is 20, expected at least 20", true}, {"from 0s to 44s, dials_per_peer is 33, expected at most 34", true},
		{"from 44s to 55s, min_holders is 9, expected at least 20", false}, {"from 44s to 55s, dials_per_peer is 33, expected at most 34", true},
	}, report.Expectations)
	require.Equal(t, scenario.MetricMinHolders, report.ClosestBound.Metric)
	require.InDelta(t, -0.55, report.ClosestBound.Share, 1e-9)
}

func TestOverloadDoesNotExcuseTheUnadjustedShare(t *testing.T) {
	for _, overloadIndex := range []int{100, 10} {
		report, s := newRun()
		s.Oracle.AllowExceptions = true
		report.Series[150].Nodes[0].Coverage = oracle.Coverage{DueHolders: oracle.Histogram{15: 1e6}, UnadjustedPossible: 1e6}
		report.Series[overloadIndex].Nodes[0].Utilization.Dials = 0.81
		report.Evaluate(s, nil)
		require.Len(t, report.Failures, 1)
		require.Contains(t, report.Failures[0], "the unadjusted share")
	}
}
