package planner_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

// TestTranscripts runs the files in testdata. Each "run" prints the fewest holders that any key has afterwards, or any of the
// keys that were last provided if it has the argument "last-keys". Its arguments dials, failed-dials and records bound
// its traffic, as N or MIN..MAX, and it prints each count that is out of bounds. With -v it logs all counts.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		datadriven.RunTest(t, path, (&transcript{model: newModel(t)}).runCommand)
	})
}

type transcript struct {
	*model
	lastProvided []modelKey
	lastRemoved  []keyspace.Position
}

// selectPeers returns the peers under prefix, or else the first count normal peers after the bootstrap peer.
func (m *transcript) selectPeers(prefix string, count int) []*modelPeer {
	if prefix == "" {
		return slices.DeleteFunc(slices.Clone(m.peers[1:]), func(p *modelPeer) bool { return p.behavior != "" })[:count]
	}
	return slices.DeleteFunc(slices.Clone(m.peers), func(p *modelPeer) bool { return keyspace.NewPrefix(p.position, uint8(len(prefix))).String() != prefix })
}

func (m *transcript) runCommand(t *testing.T, data *datadriven.TestData) string {
	var count int
	var duration time.Duration
	var prefix, behavior string
	data.MaybeScanArgs(t, "count", &count)
	data.MaybeScanArgs(t, "duration", &duration)
	data.MaybeScanArgs(t, "prefix", &prefix)
	data.MaybeScanArgs(t, "behavior", &behavior)
	switch data.Cmd {
	case "join":
		m.addPeers(t, count)
	case "set-behavior":
		for _, target := range m.selectPeers(prefix, count) {
			target.behavior = behavior
		}
	case "set-record-time":
		m.recordTime = duration
	case "lose-records":
		for _, target := range m.selectPeers(prefix, count) {
			clear(target.expiries)
		}
	case "start":
		m.start()
	case "checkpoint":
		m.saveCheckpoint()
	case "provide":
		if m.lastProvided = m.provideKeys(m.generatePositions(count)); data.HasArg("priority") {
			m.prioritizeKeys(m.lastProvided)
		}
	case "remove":
		m.lastRemoved = m.removeKeys(len(m.keys) / count)
	case "restore":
		m.lastProvided = m.provideKeys(m.lastRemoved)
	case "go-offline", "go-online":
		m.isOffline = data.Cmd == "go-offline"
	case "change-address":
		m.addrsDigest++
		m.planner.UpdateAddrs(m.addrsDigest)
	case "pause":
		m.pause(duration)
	case "step-clock":
		m.clockOffset += duration
	case "run":
		m.runFor(duration)
		return m.formatRun(t, data)
	case "report":
		return formatReport(m.planner.BuildReport())
	default:
		t.Fatalf("unknown command %q", data.Cmd)
	}
	return ""
}

func (m *transcript) formatRun(t *testing.T, data *datadriven.TestData) string {
	var output strings.Builder
	for _, name := range []string{"dials", "failed-dials", "records"} {
		var bounds string
		if !data.MaybeScanArgs(t, name, &bounds) {
			continue
		}
		var limits []int
		for text := range strings.SplitSeq(bounds, "..") {
			limit, err := strconv.Atoi(text)
			require.NoError(t, err)
			limits = append(limits, limit)
		}
		if count := m.counts[name]; count < limits[0] || count > limits[len(limits)-1] {
			fmt.Fprintf(&output, "%s: %d\n", name, count)
		}
	}
	t.Logf("%s: %v", data.Pos, m.counts)
	clear(m.counts)
	keys := m.keys
	if data.HasArg("last-keys") {
		keys = m.lastProvided
	}
	fmt.Fprintf(&output, "fewest holders: %d\n", m.countMinHolders(keys, m.now))
	return output.String()
}

func formatReport(report planner.Report) string {
	coverage, keyCount, isOverdue := 0.0, 0.0, false
	for _, region := range report.Regions {
		coverage, keyCount, isOverdue = coverage+region.Coverage*float64(region.Keys), keyCount+float64(region.Keys), isOverdue || region.Overdue
	}
	if !report.Online {
		return fmt.Sprintf("offline\noverdue: %t\n", isOverdue)
	}
	return fmt.Sprintf("live peers: %d\nregions: %d\noverdue: %t\ncoverage: %.2f\n", report.LivePeers, len(report.Regions), isOverdue, coverage/keyCount)
}
