package report

import (
	"strings"

	"github.com/keysweep/keysweep/internal/sim/cputime"
	"github.com/keysweep/keysweep/internal/sim/profiler"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

// Phase is the metrics of a named window.
type Phase struct {
	Name    string  `json:"name"`
	Start   float64 `json:"start"`
	End     float64 `json:"end"`
	Metrics Metrics `json:"metrics"`
	// Limit is the least time for the phase's work on its busiest node.
	Limit utilization.Limit `json:"limit"`
	// Progress has an entry for each node.
	Progress []Progress `json:"progress"`
	// PeerProgress is the same for the peers, which are done once they hold all of their sampled keys.
	PeerProgress []Progress `json:"peer_progress"`
	// Usage has an entry for each node.
	Usage []NodeUsage `json:"usage"`
	// SwarmCoreTimes covers the whole phase.
	SwarmCoreTimes cputime.Times `json:"swarm_core_times,omitzero"`
	// Profile sums the samples of all nodes.
	Profile profiler.Summary `json:"profile,omitzero"`
}

const phaseHeading = "Phase\tstart\tend\tpeak RSS, MiB\tcores\tCPU per record, µs\tkeys/s\trecords/s\tdials/s\tcall p99, s\tmax\tfindable p99, s\tregressed keys"

func (p Phase) formatRow() string {
	cells := []string{p.Name, formatTime(p.Start), formatTime(p.End)}
	for _, metric := range []scenario.Metric{
		scenario.MetricPeakRSS, scenario.MetricNodeCores, scenario.MetricCPUPerRecord, scenario.MetricIngestRate, scenario.MetricRecordRate,
		scenario.MetricDialRate, scenario.MetricCallLatency, scenario.MetricMaxCallLatency, scenario.MetricFindableLatency, scenario.MetricRegressedKeys,
	} {
		switch value, isSet := p.Metrics[metric]; {
		case !isSet:
			cells = append(cells, "-")
		case metric == scenario.MetricPeakRSS:
			cells = append(cells, formatValue(value/(1<<20)))
		default:
			cells = append(cells, formatValue(value))
		}
	}
	return strings.Join(cells, "\t")
}

// addResourceMetrics takes its means from the first snapshot to the last, because CPU time is known only at snapshots.
func (r *Report) addResourceMetrics(s *scenario.Scenario) {
	if len(r.Series) == 0 {
		return
	}
	var cpuSeconds float64
	for nodeIndex := range s.Nodes.Count {
		var previous float64
		for _, point := range r.Series {
			// A node that is down, or runs in virtual time, has no process to measure.
			if node := point.Nodes[nodeIndex]; node.RSSBytes > 0 {
				r.Metrics.raiseMetric(scenario.MetricPeakRSS, float64(node.RSSBytes))
				if previous > 0 {
					// The count restarts after the node's machine has lost power.
					cpuSeconds += max(0, node.CPUSeconds-previous)
				}
				previous = node.CPUSeconds
			}
		}
	}
	first, last := r.Series[0], r.Series[len(r.Series)-1]
	traffic := last.Traffic.AddScaled(first.Traffic, -1)
	nodeSeconds := (last.Time - first.Time) / s.Compression * float64(s.Nodes.Count)
	r.Metrics.setRatio(scenario.MetricRecordRate, traffic.Records, nodeSeconds)
	r.Metrics.setRatio(scenario.MetricDialRate, traffic.Dials, nodeSeconds)
	if cpuSeconds > 0 {
		r.Metrics.setRatio(scenario.MetricNodeCores, cpuSeconds, nodeSeconds)
		r.Metrics.setRatio(scenario.MetricCPUPerRecord, cpuSeconds*1e6, traffic.Records)
	}
}
