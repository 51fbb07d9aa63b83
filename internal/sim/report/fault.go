package report

import (
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/sim/oracle"
)

func (r *Report) measureFault(fault *Fault) {
	series := r.selectSeries(fault)
	fault.MinHolders = oracle.ReplicaCount
	for _, point := range series {
		if point.Time >= fault.Start && point.Time <= fault.SuspendedUntil {
			all, _ := point.sumCoverage()
			fault.MinHolders = min(fault.MinHolders, all.DueHolders.FindMinimum())
			fault.PeerRecordRate = max(fault.PeerRecordRate, point.PeerRecordRate.Max)
			fault.PeerConnections = max(fault.PeerConnections, point.PeerConnections.Max)
		}
	}
	for _, dip := range findDips(series) {
		if dip.Start <= fault.SuspendedUntil {
			fault.Recovery = max(0, dip.End-fault.End)
		}
	}
}

// selectSeries returns the snapshots with only the nodes whose coverage counts toward fault at that time.
func (r *Report) selectSeries(fault *Fault) []Point {
	series := slices.Clone(r.Series)
	for index := range series {
		series[index].Nodes = nil
	}
	for nodeIndex := range r.Series[0].Nodes {
		if !fault.Nodes.Contains(nodeIndex) {
			continue
		}
		excluded := r.listExcludedPeriods(fault, nodeIndex)
		for index, point := range r.Series {
			if !slices.ContainsFunc(excluded, func(p period) bool { return point.Time >= p.start && point.Time < p.end }) {
				series[index].Nodes = append(series[index].Nodes, point.Nodes[nodeIndex])
			}
		}
	}
	return series
}

type period struct{ start, end float64 }

// listExcludedPeriods returns the periods in which a node's coverage is due to another fault
// than fault. Two faults never exclude each other, so every dip still counts toward one.
func (r *Report) listExcludedPeriods(fault *Fault, nodeIndex int) (excluded []period) {
	recoveredAt := r.findRecoveryTime(nodeIndex, fault.End)
	for _, other := range r.Faults {
		switch {
		case !other.Nodes.Contains(nodeIndex):
		case other.Start > recoveredAt && other.SuspendedUntil > other.End:
			excluded = append(excluded, period{other.Start, r.findRecoveryTime(nodeIndex, other.SuspendedUntil)})
		case other.Outage && (other.Start < fault.Start || !fault.Outage && other.Start <= fault.End):
			excluded = append(excluded, period{other.Start, r.findRecoveryTime(nodeIndex, other.End)})
		}
	}
	return excluded
}

// findRecoveryTime returns the first snapshot from start on in which all due keys of a node were findable, or +Inf.
func (r *Report) findRecoveryTime(nodeIndex int, start float64) float64 {
	for _, point := range r.Series {
		if point.Time >= start && point.Nodes[nodeIndex].Coverage.NotFindable == 0 {
			return point.Time
		}
	}
	return math.Inf(1)
}
