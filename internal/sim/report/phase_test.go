package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/cputime"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

func TestPhaseReportsItsOwnResources(t *testing.T) {
	report, s := newRun()
	s.Compression = 2
	for index, point := range report.Series {
		// The node is down from 101 s to 109 s, and its CPU time then restarts from zero.
		if node := &point.Nodes[0]; index < 100 {
			node.RSSBytes, node.CPUSeconds = 300<<20, point.Time/4
		} else if index >= 109 {
			node.RSSBytes, node.CPUSeconds = 100<<20, point.Time-109
		}
	}
	report.Evaluate(s, nil)
	report.CheckWindow(s, scenario.Window{Name: "steady", Start: 10 * time.Second, End: 50 * time.Second}, nil)
	report.CheckWindow(s, scenario.Window{Name: "restart", Start: 100 * time.Second, End: 120 * time.Second}, nil)
	report.CheckWindow(s, scenario.Window{Start: 120 * time.Second, End: 220 * time.Second, Expect: map[scenario.Metric]scenario.Bound{
		scenario.MetricPeakRSS: {Max: new(float64(100 << 20))}, scenario.MetricNodeCores: {Max: new(1.0)},
	}}, nil)
	require.Equal(t, []string{"from 2m0s to 3m40s, node_cores is 2, expected at most 1"}, report.Failures)

	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Len(t, report.Phases, 2)
	require.Regexp(t, `steady +10s +50s +300 +0.5 +6250 +- +80 +6 +- +- +- +0\n`, text.String())
	require.Regexp(t, `restart +1m40s +2m0s +300 +1 +12500 `, text.String())
}

func TestPhaseReportsWhenKeysAndPeersWereDone(t *testing.T) {
	report, s := newRun()
	s.Oracle.SampleRate = 1
	setFindable(report, 1, 220, false)
	for index, point := range report.Series {
		// One more peer is complete at each second, and the last one never is.
		point.Nodes[0].Coverage.Peers, point.Nodes[0].Coverage.IncompletePeers = 100, max(1, 100-index)
	}
	report.Evaluate(s, nil)
	report.CheckWindow(s, scenario.Window{Name: "load", End: 220 * time.Second}, nil)
	require.InDeltaSlice(t, []float64{11, 19, 20.8, 21}, report.Phases[0].Progress[0][:], 1e-6)
	require.InDeltaSlice(t, []float64{51, 91, 100, -1}, report.Phases[0].PeerProgress[0][:], 1e-6)
}

func TestPhaseReportsUsageUntilMostKeysWereFindable(t *testing.T) {
	report, s := newRun()
	s.Oracle.SampleRate, s.Network.Peers, s.Network.Kind = 1e-6, 1000, swarm.KindStock
	setFindable(report, 1, 220, false)
	for index, point := range report.Series {
		node := &point.Nodes[0]
		node.Records, node.Dials, node.AnnounceBytes = 1000*point.Time, 50*point.Time, 1e6*point.Time
		node.CoreTimes, node.Claims = cputime.Times{Idle: 4}, &Claims{}
		// The node has 90% of its keys findable after 19 s.
		if index < 19 {
			node.CoreTimes, node.Claims = cputime.Times{Computing: 2, Idle: 1, Stolen: 1}, &Claims{BindingLimit: "connections"}
		}
		report.Series[index].SwarmCoreTimes = cputime.Times{Computing: 8, Idle: 1, Disk: 1}
	}
	report.Evaluate(s, nil)
	report.CheckWindow(s, scenario.Window{Name: "load", End: 220 * time.Second}, nil)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Regexp(t, `load +node 0 +19 +50 +25 +0 +25 +1000 +8 +50 +connections\n +peers +- +80 +10 +10 +0 `, text.String())
	// 100 million keys need 15 records of 5.8 µs each on 10 cores.
	require.InDelta(t, 870, report.Phases[0].Limit.Seconds, 1e-6)
}
