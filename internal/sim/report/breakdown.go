package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

// progressShares are the shares of a phase's work at which Progress takes the time.
var progressShares = [...]float64{0.5, 0.9, 0.99, 1}

// ninetyPercentIndex is the index of 0.9 in progressShares.
const ninetyPercentIndex = 1

// Progress is the real seconds from the start of a phase until a node had done half, 90%, 99% and all of its work, or -1 if it did not.
// Its work is the keys that it saved in the phase, and those that were not findable at its low point.
type Progress [len(progressShares)]float64

// measureProgress sets the limit and the progress of phase, whose snapshots are those of part.
func (r *Report) measureProgress(s *scenario.Scenario, phase *Phase, part *Report) {
	if len(part.Series) == 0 {
		return
	}
	mustVisitAll := slices.ContainsFunc(r.Faults, func(f Fault) bool {
		return !f.Action.TargetsNodes() && f.End >= phase.Start && f.Start < phase.End
	})
	// before is the last snapshot that precedes the phase, if any.
	before := slices.IndexFunc(r.Series, func(point Point) bool { return point.Time > phase.Start }) - 1
	var allNewKeys float64
	for nodeIndex, last := range part.Series[len(part.Series)-1].Nodes {
		keyCount := last.Coverage.Holders.CountKeys()
		newKeyCount := keyCount
		if before >= 0 {
			newKeyCount = max(0, keyCount-r.Series[before].Nodes[nodeIndex].Coverage.Holders.CountKeys())
		}
		work := utilization.Work{NewKeys: float64(newKeyCount) / s.GetSwarmConfig().SampleRate, MustVisitAll: mustVisitAll}
		allNewKeys += work.NewKeys
		limit := utilization.ComputeLimit(s, time.Duration(phase.Start*float64(time.Second)), work, last.Cores)
		if limit.Seconds > phase.Limit.Seconds {
			phase.Limit = limit
		}

		countFindable := func(node *NodePoint) int { return node.Coverage.CountFindable() }
		phase.Progress = append(phase.Progress, part.findProgress(s, phase, nodeIndex, keyCount, keyCount-newKeyCount, countFindable))
		// Peers that no sampled key has yet are not done.
		countComplete := func(node *NodePoint) int { return node.Coverage.Peers - node.Coverage.IncompletePeers }
		phase.PeerProgress = append(phase.PeerProgress, part.findProgress(s, phase, nodeIndex, last.Coverage.Peers, last.Coverage.Peers, countComplete))
	}
	if limit := utilization.ComputeSwarmLimit(s, allNewKeys, r.countSwarmCores(s, phase)); limit.Seconds > phase.Limit.Seconds {
		phase.Limit = limit
	}
}

// findProgress returns when countDone of a node rose from its low point, or from maxDoneBefore if that is less, toward total.
func (r *Report) findProgress(s *scenario.Scenario, phase *Phase, nodeIndex, total, maxDoneBefore int, countDone func(*NodePoint) int) (progress Progress) {
	lowPoint := slices.MinFunc(r.Series, func(a, b Point) int {
		return cmp.Compare(countDone(&a.Nodes[nodeIndex]), countDone(&b.Nodes[nodeIndex]))
	})
	doneBefore := min(maxDoneBefore, countDone(&lowPoint.Nodes[nodeIndex]))
	getDoneShare := func(node *NodePoint) float64 { return 1 - divideCounts(total-countDone(node), total-doneBefore) }
	for index, share := range progressShares {
		if progress[index] = r.findArrival(nodeIndex, period{phase.Start, lowPoint.Time}, share, getDoneShare) / s.Compression; math.IsInf(progress[index], 1) {
			progress[index] = -1
		}
	}
	return progress
}

// writeBreakdown writes where the time of each phase went.
func (r *Report) writeBreakdown(table io.Writer) {
	var progressRows, peerRows []string
	for _, phase := range r.Phases {
		progressRows = append(progressRows, phase.formatProgress(phase.Progress)...)
		peerRows = append(peerRows, phase.formatProgress(phase.PeerProgress)...)
	}
	writeSection(table, "Real seconds until its keys were findable\tlimit\tset by\tnodes\thalf\t90%\t99%\tall", progressRows)
	writeSection(table, "Real seconds until its peers had all of their keys\tlimit\tset by\tnodes\thalf\t90%\t99%\tall", peerRows)
	r.writeUsage(table)
	names := strings.Join(formatRows(r.Phases, func(p Phase) string { return p.Name }), "\t")
	writeSection(table, "CPU by component, %\t"+names, formatColumns(r.Phases, func(p Phase) (map[string]float64, float64) {
		var total float64
		for _, seconds := range p.Profile.CPUSeconds {
			total += seconds
		}
		return p.Profile.CPUSeconds, total / 100
	}))
	writeSection(table, "Mean visits of a node that wait for\t"+names, formatColumns(r.Phases, func(p Phase) (map[string]float64, float64) {
		return p.Profile.Visits, float64(p.Profile.VisitSampleCount)
	}))
}

// formatProgress returns one row for a single node, and else the times by which the first, half, 90% and the last of the nodes were that far.
func (p Phase) formatProgress(nodes []Progress) (rows []string) {
	type quantile struct {
		name  string
		share float64
	}
	quantiles := []quantile{{"first", 0}, {"half", 0.5}, {"90%", 0.9}, {"all", 1}}
	switch len(nodes) {
	case 0:
		return nil
	case 1:
		quantiles = quantiles[len(quantiles)-1:]
	}
	label := fmt.Sprintf("%s\t%.0f\t%s", p.Name, p.Limit.Seconds, cmp.Or(p.Limit.Resource, "-"))
	for _, q := range quantiles {
		cells := []string{label, q.name}
		for index := range progressShares {
			var times []float64
			for _, progress := range nodes {
				if progress[index] >= 0 {
					times = append(times, progress[index])
				}
			}
			slices.Sort(times)
			cell := "never"
			if rank := max(1, int(math.Ceil(q.share*float64(len(nodes))))); rank <= len(times) {
				cell = fmt.Sprintf("%.0f", times[rank-1])
			}
			cells = append(cells, cell)
		}
		rows, label = append(rows, strings.Join(cells, "\t")), "\t\t"
	}
	return rows
}

// formatColumns returns a row for each name in the values of any phase, largest first, with each phase's value over its divisor.
func formatColumns(phases []Phase, getValues func(Phase) (values map[string]float64, divisor float64)) []string {
	totals := make(map[string]float64)
	for _, phase := range phases {
		values, _ := getValues(phase)
		for name, value := range values {
			totals[name] += value
		}
	}
	names := slices.SortedFunc(maps.Keys(totals), func(a, b string) int { return cmp.Or(cmp.Compare(totals[b], totals[a]), cmp.Compare(a, b)) })
	return formatRows(names, func(name string) string {
		return name + "\t" + strings.Join(formatRows(phases, func(phase Phase) string {
			if values, divisor := getValues(phase); divisor > 0 {
				return fmt.Sprintf("%.0f", values[name]/divisor)
			}
			return "-"
		}), "\t")
	})
}
