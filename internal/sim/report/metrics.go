package report

import (
	"slices"

	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// minBalancedKeys is the mean keys of a member below which chance dominates their balance.
const minBalancedKeys = 1000

// Metrics holds the measured values. A metric that the run gives no data for stays unset, so an expectation on it fails.
type Metrics map[scenario.Metric]float64

func (m Metrics) raiseMetric(metric scenario.Metric, value float64) {
	if current, isSet := m[metric]; !isSet || value > current {
		m[metric] = value
	}
}

func (m Metrics) lowerMetric(metric scenario.Metric, value float64) {
	if current, isSet := m[metric]; !isSet || value < current {
		m[metric] = value
	}
}

func (m Metrics) setRatio(metric scenario.Metric, numerator, denominator float64) {
	if denominator > 0 {
		m[metric] = numerator / denominator
	}
}

func (r *Report) addCoverageMetrics(s *scenario.Scenario) {
	grace := s.GetGrace().Seconds()
	var total oracle.Coverage
	for _, point := range r.Series {
		all, judged := point.sumCoverage()
		total.Add(judged)
		r.FinalHolders = all.Holders
		if all.Holders.CountKeys() > 0 {
			r.Metrics.lowerMetric(scenario.MetricMinFindableShare, all.GetFindableShare())
			r.Metrics.raiseMetric(scenario.MetricRegressedKeys, float64(all.Regressed))
		}
		r.Metrics[scenario.MetricFinalIncompleteKeys] = float64(all.Incomplete)
		r.Metrics.raiseMetric(scenario.MetricDueKeys, float64(judged.DueHolders.CountKeys()))
	}
	if dueCount := total.DueHolders.CountKeys(); dueCount > 0 {
		r.Metrics[scenario.MetricMinHolders] = float64(total.DueHolders.FindMinimum())
		r.Metrics[scenario.MetricNotFindableShare] = divideCounts(total.NotFindable, dueCount)
		r.Metrics[scenario.MetricShareAt15] = divideCounts(total.DueHolders[15], dueCount)
		r.Metrics[scenario.MetricShareAt16] = divideCounts(total.DueHolders[16], dueCount)
		r.Metrics[scenario.MetricShareUpTo17] = divideCounts(total.DueHolders.CountAtMost(17), dueCount)
		r.Metrics[scenario.MetricUnadjustedShare] = divideCounts(dueCount-total.UnadjustedFindable, dueCount)
		r.Metrics[scenario.MetricUnadjustedGap] = divideCounts(total.UnadjustedPossible-total.UnadjustedFindable, dueCount)
		r.Metrics[scenario.MetricSlotDelay] = max(0, total.MaxQuorumAge.Seconds()*s.Compression-s.Interval.Seconds()) / grace
	}
	for _, fault := range r.Faults {
		r.Metrics.raiseMetric(scenario.MetricRecovery, fault.Recovery/grace)
	}
}

// addBudgetMetrics covers the complete intervals after the first.
func (r *Report) addBudgetMetrics(s *scenario.Scenario) {
	if len(r.Intervals) < 2 {
		return
	}
	var mean Traffic
	for _, interval := range r.Intervals[1:] {
		mean = mean.AddScaled(interval.Traffic, 1/float64(len(r.Intervals)-1))
		for _, share := range interval.RecordShares {
			r.Metrics.lowerMetric(scenario.MetricMinTenthShare, share)
			r.Metrics.raiseMetric(scenario.MetricMaxTenthShare, share)
		}
	}
	r.addTrafficMetrics(s, mean, s.Interval.Seconds())
}

// addTrafficMetrics divides mean, the traffic of one interval, by the saved keys and by the mean live peers from start on.
func (r *Report) addTrafficMetrics(s *scenario.Scenario, mean Traffic, start float64) {
	peerSum, pointCount := 0, 0
	for _, point := range r.Series {
		if point.Time >= start {
			peerSum, pointCount = peerSum+point.LivePeers, pointCount+1
		}
	}
	pairCount := divideCounts(peerSum*s.Nodes.Count, pointCount)
	r.Metrics.setRatio(scenario.MetricRecordsPerKey, mean.Records, float64(r.SavedKeys))
	r.Metrics.setRatio(scenario.MetricBytesPerKey, mean.Bytes, float64(r.SavedKeys))
	r.Metrics.setRatio(scenario.MetricAnnounceBytesPerKey, mean.AnnounceBytes, float64(r.SavedKeys))
	r.Metrics.setRatio(scenario.MetricDialsPerPeer, mean.Dials, pairCount)
	r.Metrics.setRatio(scenario.MetricQueriesPerPeer, mean.Queries, pairCount)
	r.Metrics.setRatio(scenario.MetricStreamsPerPeer, mean.Streams, pairCount)
	r.Metrics.setRatio(scenario.MetricMessagesPerPeer, mean.Messages, pairCount)
}

func (r *Report) addLoadMetrics(s *scenario.Scenario) {
	var previousTime float64
	for _, point := range r.Series {
		r.Metrics.raiseMetric(scenario.MetricPeerRecordRate, point.PeerRecordRate.Max)
		r.Metrics.raiseMetric(scenario.MetricPeerConnections, point.PeerConnections.Max)
		// Creating a mass of peers, or noticing a lost machine, delays churn on any hardware. Both suspend P2 for every node.
		if slices.ContainsFunc(point.Nodes, func(node NodePoint) bool { return !node.Suspended }) {
			lag := max(point.Lag.Event, point.Lag.Churn, point.Lag.Peers)
			r.Metrics.raiseMetric(scenario.MetricSimulatorLag, lag*s.Compression/s.GetGrace().Seconds())
			r.Metrics.raiseMetric(scenario.MetricSnapshotGap, (point.Time-previousTime)/s.GetGrace().Seconds())
		}
		previousTime = point.Time
		r.Metrics[scenario.MetricSwarmCPU] += point.SwarmCPUUtilization / float64(len(r.Series))
		r.Metrics.setRatio(scenario.MetricRetryDialShare, point.Traffic.RetryDials, point.Traffic.Dials)
		for _, node := range point.Nodes {
			r.Metrics.raiseMetric(scenario.MetricPeakConnections, float64(node.PeakConnections))
			r.Metrics.raiseMetric(scenario.MetricPeakDialRate, node.PeakDialRate)
		}
	}
}

func (r *Report) addStatsMetrics() {
	var answerCount, keepingUpCount, falseKeepingUpCount, falseAlarmCount float64
	for _, point := range r.Series {
		for _, node := range point.Nodes {
			r.Metrics.raiseMetric(scenario.MetricUtilization, node.Utilization.GetMax())
			if node.Claims == nil {
				continue
			}
			answerCount++
			if node.Claims.KeepingUp {
				keepingUpCount++
			}
			if node.Claims.KeepingUp && node.isBehind() {
				falseKeepingUpCount++
			} else if !node.Claims.KeepingUp && node.isHealthy() {
				falseAlarmCount++
			}
			if node.Claims.MaxLockHoldSeconds > 0 {
				r.Metrics.raiseMetric(scenario.MetricLockHold, node.Claims.MaxLockHoldSeconds)
			}
			r.Metrics.raiseMetric(scenario.MetricReportedFailedPeers, float64(node.Claims.FailedPeers))
			r.Metrics.raiseMetric(scenario.MetricReportedChurn, node.Claims.ChurnPerHour)
		}
	}
	r.Metrics.setRatio(scenario.MetricKeepingUpShare, keepingUpCount, answerCount)
	r.Metrics.setRatio(scenario.MetricFalseKeepingUp, falseKeepingUpCount, answerCount)
	r.Metrics.setRatio(scenario.MetricFalseAlarm, falseAlarmCount, answerCount)
}

func (r *Report) addProcessMetrics(s *scenario.Scenario, nodeIndex int) {
	var peakRSSByThird [3]float64
	for _, point := range r.Series {
		if node := point.Nodes[nodeIndex]; node.RSSBytes > 0 {
			r.Metrics.raiseMetric(scenario.MetricNodeCPU, node.CPUSeconds)
			third := min(2, int(3*point.Time/s.Duration.Seconds()))
			peakRSSByThird[third] = max(peakRSSByThird[third], float64(node.RSSBytes))
		}
	}
	if peakRSSByThird[1] > 0 && peakRSSByThird[2] > 0 {
		r.Metrics.raiseMetric(scenario.MetricRSSGrowth, peakRSSByThird[2]/peakRSSByThird[1]-1)
	}
}

func (r *Report) addRegionMetrics() {
	var initial, peak, final float64
	for _, point := range r.Series {
		final = float64(point.Nodes[0].ReportedRegions)
		peak = max(peak, final)
		if len(r.Faults) > 0 && point.Time < r.Faults[0].Start {
			initial = final
		}
	}
	if initial > 0 {
		r.Metrics.setRatio(scenario.MetricRegionSplitRatio, peak, initial)
		r.Metrics.setRatio(scenario.MetricRegionMergeRatio, peak, final)
	}
}

func (r *Report) addStreamMetrics() {
	r.Metrics[scenario.MetricSavedKeys] = float64(r.SavedKeys)
	var offered, refused uint64
	for _, stream := range r.Streams {
		r.Metrics[scenario.MetricFailedKeys] += float64(stream.FailedKeys)
		r.Metrics.raiseMetric(scenario.MetricIngestRate, stream.IngestRate)
		if !stream.OpenLoop {
			continue
		}
		offered, refused = offered+stream.PlannedKeys, refused+stream.RefusedKeys
		r.Metrics.raiseMetric(scenario.MetricCallLatency, stream.CallLatency.P99)
		r.Metrics.raiseMetric(scenario.MetricMaxCallLatency, stream.CallLatency.Max)
		if stream.FindableLatency.Count > 0 {
			r.Metrics.raiseMetric(scenario.MetricFindableLatency, stream.FindableLatency.P99)
		}
	}
	r.Metrics.setRatio(scenario.MetricRefusedShare, float64(refused), float64(offered))
}

// addClusterMetrics covers the snapshots in which a cluster was settled.
func (r *Report) addClusterMetrics() {
	for _, point := range r.Series {
		var memberCount, keyCount, maxKeyCount int64
		for _, member := range point.Nodes[0].Members {
			if member.IsSettled {
				memberCount, keyCount, maxKeyCount = memberCount+1, keyCount+member.OwnedKeys, max(maxKeyCount, member.OwnedKeys)
			}
		}
		if keyCount >= minBalancedKeys*memberCount && memberCount > 1 {
			r.Metrics.raiseMetric(scenario.MetricMemberImbalance, float64(maxKeyCount*memberCount)/float64(keyCount))
		}
	}
}
