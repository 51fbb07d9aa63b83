package report

import (
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// addressedShare is the share of the peers that has a changed address when its update counts as done.
const addressedShare = 0.99

// findArrival returns the time from span.start until getShare of a node rose to target for the last time within span,
// or else for the first time after it. It interpolates between snapshots, and returns +Inf if the series ends before.
func (r *Report) findArrival(nodeIndex int, span period, target float64, getShare func(*NodePoint) float64) float64 {
	arrival, previous := span.start, -1
	for index, point := range r.Series {
		if point.Time < span.start {
			continue
		}
		if point.Time > span.end && arrival < math.Inf(1) {
			break
		}
		if share := getShare(&point.Nodes[nodeIndex]); share < target {
			arrival, previous = math.Inf(1), index
		} else if math.IsInf(arrival, 1) {
			before := r.Series[previous]
			earlierShare := getShare(&before.Nodes[nodeIndex])
			arrival = before.Time + (point.Time-before.Time)*(target-earlierShare)/(share-earlierShare)
		}
	}
	return arrival - span.start
}

// findFindableTime returns the time from start until share of the keys that a node has at the end of the series were first findable.
func (r *Report) findFindableTime(nodeIndex int, start, share float64) float64 {
	keyCount := r.Series[len(r.Series)-1].Nodes[nodeIndex].Coverage.Holders.CountKeys()
	if keyCount == 0 {
		return 0
	}
	span := period{start, math.Max(start, r.Series[0].Time)}
	return r.findArrival(nodeIndex, span, share, func(node *NodePoint) float64 { return divideCounts(node.Coverage.CountFindable(), keyCount) })
}

// setTime sets metric unless seconds is infinite.
func (m Metrics) setTime(metric scenario.Metric, seconds float64) {
	if !math.IsInf(seconds, 1) {
		m[metric] = seconds
	}
}

// addFindableMetrics counts from start, and takes the last node.
func (r *Report) addFindableMetrics(start float64) {
	if len(r.Series) == 0 {
		return
	}
	for metric, share := range map[scenario.Metric]float64{scenario.MetricFindable50: 0.5, scenario.MetricFindable90: 0.9, scenario.MetricFindable99: 0.99} {
		var seconds float64
		for nodeIndex := range r.Series[0].Nodes {
			seconds = max(seconds, r.findFindableTime(nodeIndex, start, share))
		}
		r.Metrics.setTime(metric, seconds)
	}
}

// findFaultArrival is findArrival on the last of a fault's nodes, from the end of the fault to the start of their next one.
func (r *Report) findFaultArrival(fault *Fault, target float64, getShare func(*NodePoint) float64) (seconds float64) {
	for nodeIndex := range r.Series[0].Nodes {
		if !fault.Nodes.Contains(nodeIndex) || r.isInOtherOutage(fault, nodeIndex) {
			continue
		}
		span := period{fault.End, math.Inf(1)}
		for _, other := range r.Faults {
			if other.Start > fault.End && other.Nodes.Contains(nodeIndex) {
				span.end = min(span.end, math.Nextafter(other.Start, 0))
			}
		}
		seconds = max(seconds, r.findArrival(nodeIndex, span, target, getShare))
	}
	return seconds
}

// isInOtherOutage reports whether a node is in another outage for the whole of fault. Its recovery then counts toward that outage.
func (r *Report) isInOtherOutage(fault *Fault, nodeIndex int) bool {
	return slices.ContainsFunc(r.Faults, func(other Fault) bool {
		return other.Outage && other.Nodes.Contains(nodeIndex) && other.Start < fault.Start && other.End > fault.End
	})
}

// addRecoveryMetrics completes the faults, and takes the slowest.
func (r *Report) addRecoveryMetrics() {
	getRecoveredShare := func(node *NodePoint) float64 {
		return 1 - divideCounts(node.Coverage.Regressed, node.Coverage.Regressed+node.Coverage.CountFindable())
	}
	slowest := make(Metrics)
	measure := func(fault *Fault, metric scenario.Metric, target float64, getShare func(*NodePoint) float64) *float64 {
		seconds := r.findFaultArrival(fault, target, getShare)
		if slowest[metric] = max(slowest[metric], seconds); math.IsInf(seconds, 1) {
			return nil
		}
		return &seconds
	}
	for index := range r.Faults {
		fault := &r.Faults[index]
		fault.Recovery90 = measure(fault, scenario.MetricRecovery90, 0.9, getRecoveredShare)
		fault.Recovery99 = measure(fault, scenario.MetricRecovery99, 0.99, getRecoveredShare)
		if fault.Action == scenario.ActionChangeAddress {
			measure(fault, scenario.MetricAddressUpdate, addressedShare, func(node *NodePoint) float64 { return 1 - node.StaleAddressShare })
		}
	}
	for metric, seconds := range slowest {
		r.Metrics.setTime(metric, seconds)
	}
}
