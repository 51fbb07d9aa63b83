package planner

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// TestTranscripts runs the files in testdata. Each "run" prints the traffic
// that it caused and the fewest holders that any key has afterwards.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		m := newModel(t)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string { return runCommand(t, m, data) })
	})
}

func runCommand(t *testing.T, m *model, data *datadriven.TestData) string {
	var count int
	var duration time.Duration
	var prefix, behavior string
	data.MaybeScanArgs(t, "count", &count)
	data.MaybeScanArgs(t, "duration", &duration)
	data.MaybeScanArgs(t, "prefix", &prefix)
	data.MaybeScanArgs(t, "behavior", &behavior)
	// selected is the peers under prefix, or else the first count normal peers after the bootstrap peer.
	selected := slices.DeleteFunc(slices.Clone(m.peers), func(candidate *modelPeer) bool {
		return keyspace.NewPrefix(candidate.position, uint8(len(prefix))).String() != prefix || prefix == "" && (candidate == m.peers[0] || candidate.behavior != "")
	})
	if prefix == "" {
		selected = selected[:min(count, len(selected))]
	}

	switch data.Cmd {
	case "join":
		for range count {
			m.peers = append(m.peers, m.generatePeer())
		}
	case "set-behavior":
		for _, target := range selected {
			target.behavior = behavior
		}
	case "lose-records":
		for _, target := range selected {
			clear(target.expiries)
		}
	case "start":
		m.start()
	case "checkpoint":
		m.saveCheckpoint()
	case "provide":
		m.provideKeys(count)
	case "go-offline", "go-online":
		m.offline = data.Cmd == "go-offline"
	case "change-address":
		m.addrsDigest++
		m.planner.UpdateAddrs(m.addrsDigest)
	case "pause":
		m.now = m.now.Add(duration)
	case "step-clock":
		m.clockOffset += duration
	case "run":
		m.runFor(duration)
		return formatTraffic(m)
	case "report":
		return formatReport(m.planner.BuildReport())
	default:
		t.Fatalf("unknown command %q", data.Cmd)
	}
	return ""
}

func formatTraffic(m *model) string {
	var output strings.Builder
	for _, name := range slices.Sorted(maps.Keys(m.counts)) {
		fmt.Fprintf(&output, "%s: %d\n", name, m.counts[name])
	}
	clear(m.counts)
	fmt.Fprintf(&output, "fewest holders: %d\n", m.countMinHolders(m.keys))
	return output.String()
}

func formatReport(report Report) string {
	coverage, overdueCount := 0.0, 0
	for _, region := range report.Regions {
		coverage += region.Coverage / float64(len(report.Regions))
		if region.Overdue {
			overdueCount++
		}
	}
	return fmt.Sprintf("online: %t\nlive peers: %d\nregions: %d, %d overdue\ncoverage: %.2f\nprobe period: %v\n",
		report.Online, report.LivePeers, len(report.Regions), overdueCount, coverage, report.ProbePeriod.Round(time.Minute))
}
