package report

import (
	"time"

	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

// owesRecords reports whether the node is up, and over maxUnfindableShare of its saved keys are not findable.
func (n *NodePoint) owesRecords() bool {
	return !n.InOutage && divideCounts(n.Coverage.Pending+n.Coverage.NotFindable, n.Coverage.Holders.CountKeys()) > maxUnfindableShare
}

// measureOwedRate returns the bytes of records per real second that a node sent between snapshots at which it owed records, or 0.
func (r *Report) measureOwedRate(s *scenario.Scenario, nodeIndex int) float64 {
	var byteCount, seconds float64
	for index := 1; index < len(r.Series); index++ {
		before, after := &r.Series[index-1], &r.Series[index]
		if before.Nodes[nodeIndex].owesRecords() && after.Nodes[nodeIndex].owesRecords() {
			byteCount += after.Nodes[nodeIndex].AnnounceBytes - before.Nodes[nodeIndex].AnnounceBytes
			seconds += (after.Time - before.Time) / s.Compression
		}
	}
	if seconds == 0 {
		return 0
	}
	return byteCount / seconds
}

// addLinkMetrics compares each node's use of its link, and its capacity_keys, with the scenario's limits.
func (r *Report) addLinkMetrics(s *scenario.Scenario) {
	for nodeIndex := range s.Nodes.Count {
		bandwidth, owedRate := s.SumLimits().GetBandwidth(), r.measureOwedRate(s, nodeIndex)
		if bandwidth == 0 {
			// The machine or the peers are the limit.
			bandwidth = owedRate
		} else if owedRate > 0 {
			r.Metrics.lowerMetric(scenario.MetricLinkUse, owedRate/bandwidth)
		}
		for _, point := range r.Series {
			claims := point.Nodes[nodeIndex].Claims
			if claims == nil || claims.CapacityKeys < 0 || bandwidth == 0 {
				continue
			}
			if capacity := utilization.ComputeCapacity(s, time.Duration(point.Time*float64(time.Second)), bandwidth); capacity > 0 {
				r.Metrics.lowerMetric(scenario.MetricMinCapacityRatio, float64(claims.CapacityKeys)/capacity)
				r.Metrics.raiseMetric(scenario.MetricMaxCapacityRatio, float64(claims.CapacityKeys)/capacity)
			}
		}
	}
}
