package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/oracle"
)

func TestEachFaultReportsItsOwnDip(t *testing.T) {
	report, s := newRun()
	for index, point := range report.Series {
		report.Series[index].Nodes = append(point.Nodes, point.Nodes[0])
	}
	for _, dip := range []struct{ nodeIndex, start, end, holders int }{{1, 20, 130, 0}, {0, 51, 54, 13}, {0, 161, 166, 11}} {
		for _, point := range report.Series[dip.start-1 : dip.end-1] {
			coverage := oracle.Coverage{NotFindable: 1}
			coverage.DueHolders[dip.holders] = 1
			point.Nodes[dip.nodeIndex] = NodePoint{Coverage: coverage, Suspended: true}
		}
	}
	report.Faults = []Fault{
		{Description: "pause", Nodes: []int{1}, Outage: true, Start: 10, End: 100, SuspendedUntil: 220},
		{Description: "depart during the pause", Start: 50, End: 50, SuspendedUntil: 60},
		{Description: "kill before the paused node recovers", Outage: true, Start: 110, End: 111, SuspendedUntil: 231},
		{Description: "join while both outages suspend P2", Start: 160, End: 160, SuspendedUntil: 170},
	}
	report.Evaluate(s, nil)
	for index, expected := range []Fault{{MinHolders: 0, Recovery: 30}, {MinHolders: 13, Recovery: 4}, {MinHolders: 20}, {MinHolders: 11, Recovery: 6}} {
		fault := report.Faults[index]
		require.Equal(t, expected, Fault{MinHolders: fault.MinHolders, Recovery: fault.Recovery}, fault.Description)
	}
	require.Len(t, report.Dips, 2)
}
