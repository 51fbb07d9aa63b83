package planner

import "github.com/keysweep/keysweep/internal/keyspace"

// A claim is the urgent positions that a transfer sends next. It leaves its peer's gap, so peers
// that lack the same keys send different ones, and all of those gain a holder before any gains several.

// minClaimShare is the share of an assignment below which a claim is not divided, because each one costs a round trip.
const minClaimShare = 1.0 / 32

// ClaimNext reports that the peer has acknowledged the urgent positions of task,
// and returns the next ones. If there are none, the rest goes in keyspace order.
func (p *Planner) ClaimNext(task *Task, progress Progress) keyspace.Set {
	if task.cancelled {
		return keyspace.Set{}
	}
	p.recordProgress(task, progress)
	p.claimUrgent(task)
	if p.now-task.phaseStart >= task.transfer.ReportPeriod {
		p.reviewTransfer(task, progress)
	}
	return task.transfer.Urgent
}

// claimUrgent sets Transfer.Urgent to as many of the riskiest positions as the peer takes in a review period.
func (p *Planner) claimUrgent(task *Task) {
	state := task.state
	task.transfer.Urgent, task.risk = keyspace.Set{}, 0
	cellLength := getCellLength(state)
	remaining := state.gap.Intersect(task.unclaimed)
	risk, claim := p.findHighestRisk(remaining)
	if risk < urgentRisk {
		return
	}
	keyCount := float64(task.recordCount) * float64(task.transfer.ReportPeriod) / float64(1+p.now-task.phaseStart)
	if p.estimateRepairableKeys(remaining) <= keyCount {
		claim = remaining
	}
	keyCount = max(keyCount, minClaimShare*p.estimateRepairableKeys(state.assignment.Coarsen(cellLength)))
	for bounds := claim.Bounds(); bounds.Length < cellLength && p.estimateRepairableKeys(claim) > 2*keyCount; bounds = claim.Bounds() {
		// A bulk load is released from the lower end, so those keys are due first.
		if lower := claim.Intersect(bounds.Split()[0].Range().Set()); p.mayHaveRepairableKeys(lower) {
			claim = lower
		} else {
			claim = claim.Subtract(lower)
		}
	}
	task.transfer.Urgent, task.risk, task.unclaimed = claim, risk, task.unclaimed.Subtract(claim)
	p.setGap(state, state.gap)
}
