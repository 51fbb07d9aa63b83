package planner

import "time"

// Concurrent transfers split the throughput about evenly, so a class's share of the tasks is also its share of the throughput.
const (
	// maxBulkTransfers bounds the transfers of whole ranges that run at once in each class, so that they share the keystore's cache.
	maxBulkTransfers = 128
	// baseIngestTransfers is the initial Planner.ingestTransfers. Only the bandwidth limit lowers it further.
	baseIngestTransfers = 32
	// minYieldedTransfers is the share that a class keeps while it yields to repair.
	minYieldedTransfers = 4
)

// getShare returns how many tasks of a class may run at once.
func (p *Planner) getShare(class class) int {
	quarter := max(1, p.config.MaxTasks/4)
	share := max(1, p.config.MaxTasks-quarter)
	switch class {
	case classSlow, classRetry:
		return quarter
	case classRepair:
		return min(share, maxBulkTransfers)
	case classSweep:
		return p.yieldShare(class, min(share, maxBulkTransfers), maxBulkTransfers, p.config.Grace/2)
	case classFirst:
		return p.yieldShare(class, min(share, maxBulkTransfers, p.ingestTransfers), min(quarter, baseIngestTransfers), p.config.Grace)
	case classNewKeys:
		return p.yieldShare(class, min(share, p.ingestTransfers), min(quarter, baseIngestTransfers), p.config.Grace)
	default:
		return share
	}
}

// yieldShare lowers the share of a class while upkeep is behind. So that the
// class is not starved, it grows back to limit as its queue's wait nears maxWait.
func (p *Planner) yieldShare(class class, share, limit int, maxWait time.Duration) int {
	if !p.isUpkeepBehind() {
		return share
	}
	urgency := 0.0
	if state, _ := p.ready[class].getFirst(); state != nil {
		urgency = min(1, float64(p.now-state.lackingSince[class])/float64(maxWait))
	}
	return min(share, limit, minYieldedTransfers+int(urgency*urgency*float64(limit)))
}

// isUpkeepBehind reports whether repairs run slowly, or a repair or a probe has waited for about a sixth of the probe period.
func (p *Planner) isUpkeepBehind() bool {
	if p.running[classRepair] > 0 && p.averages.transfer[classRepair] > p.getBriefTransferLimit() {
		return true
	}
	_, repairSince := p.ready[classRepair].getFirst()
	probed, _ := p.ready[classProbe].getFirst()
	return repairSince < p.now-p.periods.backoff || probed != nil && probed.nextProbe < p.probes.clock-probeClockPeriod/6
}

// getBriefTransferLimit returns the duration beyond which a transfer is limited by throughput and not by round trips.
func (p *Planner) getBriefTransferLimit() time.Duration {
	return max(p.periods.backoff/5, 2*p.averages.latency)
}

// adjustIngestTransfers keeps the median transfer of new keys brief.
// When throughput is the limit, more of them only slow each running repair.
func (p *Planner) adjustIngestTransfers(class class, elapsed time.Duration) {
	long := elapsed > p.getBriefTransferLimit()
	switch {
	case !class.isIngest():
	case long && (p.bandwidthBound || p.ingestTransfers > baseIngestTransfers):
		p.ingestTransfers = max(p.ingestTransfers-1, minYieldedTransfers)
	case p.running[class]+1 >= p.ingestTransfers:
		p.ingestTransfers++
	}
}

// SetBandwidthBound reports whether transfers are waiting for the bandwidth limit.
func (p *Planner) SetBandwidthBound(bound bool) { p.bandwidthBound = bound }

// preemptIngest reports whether the late transfer of task is one of new keys that
// the bandwidth limit slows, and not the peer. All but a few of those are cancelled, and resume in their turn.
func (p *Planner) preemptIngest(task *Task) bool {
	if !p.bandwidthBound || !task.class.isIngest() {
		return false
	}
	p.ingestTransfers = minYieldedTransfers
	if p.running[task.class] > minYieldedTransfers {
		task.preempted = true
		p.setClass(task, classSlow)
		p.cancelTask(task)
	}
	return true
}
