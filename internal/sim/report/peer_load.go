package report

import (
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// The values of PeerLoadWindow.Phase.
const (
	PhaseSteady  = "steady state"
	PhaseRestart = "simultaneous restart"
)

// PeerLoadWindow has the distributions of each peer's peak load during one
// grace. A peak grows with the length of its window, so all have the same.
type PeerLoadWindow struct {
	Start float64 `json:"start"`
	End   float64 `json:"end"`
	// Phase is set on the windows that the text report shows.
	Phase string `json:"phase,omitempty"`
	// Newcomers covers peers in their first grace, when every node must fill them. Established covers all others.
	Newcomers   PeerPeaks `json:"newcomers"`
	Established PeerPeaks `json:"established"`
}

// PeerPeaks covers the peers that had a connection. The rate is per real second.
type PeerPeaks struct {
	RecordRate  Distribution `json:"record_rate"`
	Connections Distribution `json:"connections"`
}

// labelPeerLoad marks each window in which all nodes start again and, as the steady
// state, the last window before those that begins at least a grace after any fault's start or end.
func (r *Report) labelPeerLoad(s *scenario.Scenario) {
	var steady *PeerLoadWindow
	hasRestarted := false
	for index := range r.PeerLoad {
		window := &r.PeerLoad[index]
		isRecent := func(time float64) bool { return time >= window.Start-s.GetGrace().Seconds() && time < window.End }
		restartsAllNodes := func(event scenario.Event) bool {
			end := (event.At + event.Duration).Seconds()
			return (event.Action == scenario.ActionKill || event.Action == scenario.ActionStop) && len(event.Nodes) == 0 && end >= window.Start && end < window.End
		}
		switch {
		case s.Nodes.Count > 1 && slices.ContainsFunc(s.ListOccurrences(), restartsAllNodes):
			window.Phase, hasRestarted = PhaseRestart, true
		case index > 0 && !hasRestarted && !slices.ContainsFunc(r.Faults, func(f Fault) bool { return isRecent(f.Start) || isRecent(f.End) }):
			steady = window
		}
	}
	if steady != nil {
		steady.Phase = PhaseSteady
	}
}

func (r *Report) formatPeerLoad() (rows []string) {
	for _, window := range r.PeerLoad {
		if window.Phase != "" {
			label := fmt.Sprintf("%s from %s", window.Phase, formatTime(window.Start))
			rows = append(rows, window.Established.formatRow(label+", established"), window.Newcomers.formatRow(label+", newcomers"))
		}
	}
	return rows
}

func (p PeerPeaks) formatRow(label string) string {
	return fmt.Sprintf("%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f", label, p.RecordRate.Count,
		p.RecordRate.Median, p.RecordRate.P99, p.RecordRate.Max, p.Connections.Median, p.Connections.P99, p.Connections.Max)
}
