package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/keysweep/keysweep/internal/sim/cputime"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// NodeUsage is what a node and its cores did from the start of a phase until 90% of its work was done, or until the end if it had none or did not get there.
type NodeUsage struct {
	// Seconds is the real length of that period, from snapshot to snapshot.
	Seconds       float64       `json:"seconds"`
	Records       float64       `json:"records"`
	AnnounceBytes float64       `json:"announce_bytes"`
	Dials         float64       `json:"dials"`
	CoreTimes     cputime.Times `json:"core_times"`
	// BindingLimit is the limit that the node's stats named most often.
	BindingLimit string `json:"binding_limit"`
}

// measureUsage sets the usage of the nodes and of the peers' machines in phase, which must have its progress.
func (r *Report) measureUsage(s *scenario.Scenario, phase *Phase) {
	for _, point := range r.Series {
		if point.Time > phase.Start && point.Time <= phase.End {
			phase.SwarmCoreTimes = phase.SwarmCoreTimes.Add(point.SwarmCoreTimes)
		}
	}
	for nodeIndex, progress := range phase.Progress {
		end := phase.End
		if seconds := progress[ninetyPercentIndex]; seconds > 0 {
			end = phase.Start + seconds*s.Compression
		}
		phase.Usage = append(phase.Usage, r.measureNodeUsage(s, nodeIndex, period{phase.Start, end}))
	}
}

// countSwarmCores returns the mean number of cores that the swarm processes had in phase, or 0 in virtual time.
func (r *Report) countSwarmCores(s *scenario.Scenario, phase *Phase) float64 {
	var coreSeconds, seconds float64
	for index := 1; index < len(r.Series); index++ {
		if point := r.Series[index]; point.Time > phase.Start && point.Time <= phase.End {
			coreSeconds, seconds = coreSeconds+point.SwarmCoreTimes.Sum(), seconds+(point.Time-r.Series[index-1].Time)/s.Compression
		}
	}
	if seconds == 0 {
		return 0
	}
	return coreSeconds / seconds
}

// measureNodeUsage covers the intervals between snapshots that overlap span.
func (r *Report) measureNodeUsage(s *scenario.Scenario, nodeIndex int, span period) (usage NodeUsage) {
	limitCounts := make(map[string]int)
	var before NodePoint
	var beforeTime float64
	for _, point := range r.Series {
		node := point.Nodes[nodeIndex]
		if point.Time > span.start && beforeTime < span.end {
			usage.Seconds += (point.Time - beforeTime) / s.Compression
			usage.Records += node.Records - before.Records
			usage.AnnounceBytes += node.AnnounceBytes - before.AnnounceBytes
			usage.Dials += node.Dials - before.Dials
			usage.CoreTimes = usage.CoreTimes.Add(node.CoreTimes)
			if node.Claims != nil {
				limitCounts[node.Claims.BindingLimit]++
			}
		}
		before, beforeTime = node, point.Time
	}
	for _, limit := range slices.Sorted(maps.Keys(limitCounts)) {
		if limitCounts[limit] > limitCounts[usage.BindingLimit] {
			usage.BindingLimit = limit
		}
	}
	return usage
}

// writeUsage writes the usage of the nodes that are first, median and last at 90% of each phase's work, and that of the peers' machines.
func (r *Report) writeUsage(table io.Writer) {
	var rows []string
	for _, phase := range r.Phases {
		if phase.SwarmCoreTimes.Sum() == 0 {
			continue // Virtual time has no machines.
		}
		label, nodeIndexes := phase.Name, make([]int, len(phase.Usage))
		for index := range nodeIndexes {
			nodeIndexes[index] = index
		}
		slices.SortStableFunc(nodeIndexes, func(a, b int) int { return cmp.Compare(phase.Usage[a].Seconds, phase.Usage[b].Seconds) })
		for _, rank := range slices.Compact([]int{0, (len(nodeIndexes) - 1) / 2, len(nodeIndexes) - 1}) {
			usage := phase.Usage[nodeIndexes[rank]]
			rows, label = append(rows, fmt.Sprintf("%s\tnode %d\t%.0f\t%s\t%.0f\t%.0f\t%.0f\t%s", label, nodeIndexes[rank], usage.Seconds, formatCoreTimes(usage.CoreTimes),
				usage.Records/usage.Seconds, usage.AnnounceBytes*8e-6/usage.Seconds, usage.Dials/usage.Seconds, cmp.Or(usage.BindingLimit, "-"))), ""
		}
		rows = append(rows, fmt.Sprintf("\tpeers\t-\t%s\t-\t-\t-\t-", formatCoreTimes(phase.SwarmCoreTimes)))
	}
	writeSection(table, "Until 90% of its keys were findable\tcores of\treal s\tcomputing, %\tidle\ton disk\tstolen\trecords/s\tMbit/s\tdials/s\treported limit", rows)
}

func formatCoreTimes(times cputime.Times) string {
	return strings.Join(formatRows([]float64{times.Computing, times.Idle, times.Disk, times.Stolen}, func(seconds float64) string {
		if times.Sum() == 0 {
			return "-"
		}
		return fmt.Sprintf("%.0f", 100*seconds/times.Sum())
	}), "\t")
}
