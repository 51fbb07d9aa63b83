package swarm

import "slices"

// A shard is busy if its CPU utilization exceeds both minBusyUtilization and the mean times maxUtilizationRatio.
const (
	minBusyUtilization  = 0.5
	maxUtilizationRatio = 1.05
)

// placement assigns new peers to shards round-robin, and redirects those of a busy shard.
// Machines differ in speed, and a saturated one occupies the connections of every node.
// Filling newcomers is almost half of the load under churn, so their placement evens it out.
type placement struct {
	peerCount, redirectCount int
	// busy and spare divide the shards that received records in the last Observation. A shard
	// behind a partition is idle, but not spare: its newcomers are all filled when it heals.
	busy, spare []int
}

// getUtilization returns how close a shard is to saturation. Its process's share alone would
// mislead: that is lowest on a saturated machine that loses CPU time to others.
func getUtilization(report ShardReport) float64 {
	return max(report.CPUUtilization, report.CoreTimes.GetUtilization())
}

func (p *placement) recordReports(reports []ShardReport) {
	var active []int
	var totalUtilization float64
	for index, report := range reports {
		if slices.ContainsFunc(report.Nodes, func(node NodeReport) bool { return node.Counters.Records > 0 }) {
			active, totalUtilization = append(active, index), totalUtilization+getUtilization(report)
		}
	}
	p.busy, p.spare = nil, nil
	for _, index := range active {
		if getUtilization(reports[index]) > max(minBusyUtilization, maxUtilizationRatio*totalUtilization/float64(len(active))) {
			p.busy = append(p.busy, index)
		} else {
			p.spare = append(p.spare, index)
		}
	}
}

// selectShard returns the one of the working shards that gets the next peer.
func (p *placement) selectShard(working []int) int {
	shard := working[p.peerCount%len(working)]
	p.peerCount++
	if slices.Contains(p.busy, shard) {
		p.redirectCount++
		// Some shard is at or below the mean, so spare is not empty.
		if spare := p.spare[p.redirectCount%len(p.spare)]; slices.Contains(working, spare) {
			return spare
		}
	}
	return shard
}
