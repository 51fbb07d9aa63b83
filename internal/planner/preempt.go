package planner

import "time"

// getReviewPeriod returns the duration beyond which a transfer is prolonged: it is limited
// by throughput and not by round trips. Such a transfer is reviewed once in each such period.
func (p *Planner) getReviewPeriod() time.Duration {
	return max(p.periods.delivery/5, lateFactor*p.averages.latency)
}

// ReportProgress reports what the peer has acknowledged of a prolonged transfer so far.
// Poll may then cancel the task in favour of another transfer, and resume it later.
func (p *Planner) ReportProgress(task *Task, progress Progress) {
	if !task.cancelled {
		p.recordProgress(task, progress)
		p.reviewTransfer(task, progress)
	}
}

func (p *Planner) recordProgress(task *Task, progress Progress) {
	p.acknowledge(task, progress)
	acknowledgeExpressKeys(task, progress)
	lack := p.updateLack(task.state)
	task.state.risk, _ = p.findHighestRisk(task.state.gap.Intersect(lack.getAbsent()))
	task.recordCount = progress.RecordCount
}

// reviewTransfer preempts a prolonged transfer that delays more important work.
func (p *Planner) reviewTransfer(task *Task, progress Progress) {
	p.finishIntakeSample(task, progress)
	elapsed := p.now - task.phaseStart
	if (p.isSessionScarce(task.class) || p.isSessionScarce(classSlow)) && float64(lateFactor*task.recordCount) < p.computeFairRecordCount(elapsed) {
		p.markSlow(task)
	}
	if p.isWronglySlow(task) {
		task.slow, task.state.slow, task.state.incompleteSince = false, false, 0
		p.preemptTask(task)
	}
	blocking := elapsed >= p.periods.delivery && p.isBlockingOtherClasses(task.class)
	if blocking || p.exceedsShare(task.class, 1) || p.findWaitingRisk(task) > max(urgentRisk-1, task.risk) {
		p.preemptTask(task)
	}
}

// isWronglySlow reports whether task is a renewal in classSlow, which does not yield,
// although it takes at least half of a fair share of the throughput that repairs need.
func (p *Planner) isWronglySlow(task *Task) bool {
	return task.class == classSlow && !task.transfer.Due.IsEmpty() && p.isSaturated() && p.running[classRepair] > 0 &&
		float64(2*task.recordCount) > p.computeFairRecordCount(p.now-task.phaseStart)
}

// IsPreempted reports whether the planner cancelled t through no fault of the peer.
func (t *Task) IsPreempted() bool { return t.preempted }

func (p *Planner) preemptTask(task *Task) {
	if !task.cancelled {
		task.preempted = true
		p.chargeSessionTime(task)
		p.setClass(task, classPreempted)
		p.cancelTask(task)
	}
}

// exceedsShare reports whether class runs more than factor times its share of transfers, to the cost of other work.
func (p *Planner) exceedsShare(class class, factor int) bool {
	if class == classSlow {
		return p.running[class] > p.getShare(class) && p.countRunning() >= p.config.MaxTasks
	}
	return p.running[class] >= factor*(p.getShare(class)+1) && p.running[classRepair] > 0
}

// isSessionScarce reports whether a queued peer of class waits for a running task to end, and not because the class yields.
func (p *Planner) isSessionScarce(class class) bool {
	return p.ready[class].Len() > 0 && (p.running[class] >= p.getFullShare(class) || p.countRunning() >= p.config.MaxTasks)
}

// findWaitingRisk returns the highest risk that waits for task, at its own peer or at the next one of its class.
func (p *Planner) findWaitingRisk(task *Task) int {
	if p.updateFirstRisks(); p.isSessionScarce(task.class) && (task.class == classRepair || task.class == classSlow) {
		next, _ := p.ready[task.class].getFirst()
		return max(task.state.risk, next.risk)
	}
	return task.state.risk
}
