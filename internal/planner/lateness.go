package planner

import (
	"slices"
	"time"
)

// lateFactor is how many times longer than the average a late answer or a slow transfer takes.
// The thresholds are relative, so that an overloaded node does not blame its peers.
const lateFactor = 4

// averages holds the recent durations against which a peer is judged.
type averages struct {
	latency  time.Duration
	transfer [transferClassCount]time.Duration
}

// getAnswerTimeout returns the time after which an unanswered visit to state is late.
func (p *Planner) getAnswerTimeout(state *peerState) time.Duration {
	timeout := max(p.periods.minLateAnswer, lateFactor*p.averages.latency, 2*state.latency)
	if state.status == statusLive {
		// A wrong suspicion costs a repair, and a tenth of the probe period adds little risk.
		timeout = max(timeout, p.probes.period/10)
	}
	return timeout
}

// getHeaviestClass returns the last of the transfer classes that task sends.
func getHeaviestClass(task *Task) (heaviest class) {
	for index, sent := range task.transfer.getClasses() {
		if sent {
			heaviest = class(index)
		}
	}
	return heaviest
}

// getTransferTimeout returns the time after which the transfer of task is slow.
func (p *Planner) getTransferTimeout(task *Task) time.Duration {
	timeout := max(p.periods.minSlowTransfer, lateFactor*max(p.averages.transfer[getHeaviestClass(task)], p.averages.transfer[classSweep]))
	if p.now < p.saturatedUntil {
		return max(timeout, p.config.Grace/2)
	}
	return timeout
}

// getProlongedRepairTime returns the duration beyond which a repair is limited by throughput and not by round trips.
func (p *Planner) getProlongedRepairTime() time.Duration {
	return max(p.periods.delivery/5, lateFactor*p.averages.latency)
}

// handleLateTask moves a task that has exceeded its timeout into a class with a
// small share, and cancels it if that class holds up other work.
func (p *Planner) handleLateTask(task *Task) {
	if task.phase == phaseQuery {
		p.handleLateAnswer(task)
	} else {
		p.handleSlowTransfer(task)
	}
}

// isBlockingOtherClasses reports whether class has half of the tasks while other work waits for one.
func (p *Planner) isBlockingOtherClasses(class class) bool {
	waiting := slices.ContainsFunc(p.ready[:classSlow], func(queue peerQueue) bool { return queue.Len() > 0 })
	return (waiting || p.outage.active) && p.countRunning() >= p.config.MaxTasks && p.running[class] >= p.config.MaxTasks/2
}

func (p *Planner) handleLateAnswer(task *Task) {
	state, original := task.state, task.class
	p.timers.set(state, p.now+p.periods.minLateAnswer)
	p.setPending(state, false)
	if task.outageCount != p.outage.endedCount {
		// The visit began during an outage that has ended, so a new one will be faster.
		p.cancelTask(task)
		return
	}
	if state.status == statusLive {
		p.markFailed(state)
	}
	p.setClass(task, classRetry)
	// At a short interval the network timeouts exceed the grace, and would delay the recovery from a partition.
	// A peer that is not known to be down gets long enough to be among the slowest.
	elapsed := p.now - task.phaseStart
	outdated := !p.outage.active && elapsed > p.config.Grace/4 &&
		(state.everAnswered && state.failureCount > 0 || elapsed > lateFactor*lateFactor*p.averages.latency)
	if outdated || original != classRetry && p.running[classRetry] > 2*p.getShare(classRetry) || p.isBlockingOtherClasses(classRetry) {
		// The next visit gets twice as long, in case the peer is only slow. That is bounded while other peers answer.
		limit := max(state.latency, p.config.Grace/8)
		if state.latency = elapsed; !p.outage.active {
			state.latency = min(state.latency, limit)
		}
		p.cancelTask(task)
	}
}

func (p *Planner) handleSlowTransfer(task *Task) {
	state, original, elapsed := task.state, task.class, p.now-task.phaseStart
	if original == classRepair {
		p.yieldUntil = p.now + p.config.Grace
	}
	if original == classSweep && p.preemptRenewal(task) {
		return
	}
	if timeout := p.getTransferTimeout(task); elapsed < timeout {
		p.timers.set(state, min(task.phaseStart+timeout, p.now+p.periods.minSlowTransfer))
		return
	}
	p.timers.set(state, p.now+p.periods.minSlowTransfer)
	if original != classSlow {
		updateAverage(&p.averages.transfer[getHeaviestClass(task)], elapsed/2)
	}
	if state.slow = true; state.incompleteSince == 0 {
		state.incompleteSince = p.now - p.periods.minSlowTransfer
	}
	p.setStatus(state, statusLive)
	p.setClass(task, classSlow)
	if original != classSlow && p.running[classSlow] > p.getShare(classSlow) && p.ready[original].Len() > 0 ||
		elapsed > p.config.Grace && p.ready[classSlow].Len() > 0 || p.isBlockingOtherClasses(classSlow) {
		p.cancelTask(task)
	}
}

// recordTransferSpeed updates the peer's speed, backoff and reliability at the end of a transfer.
func (p *Planner) recordTransferSpeed(task *Task, outcome Outcome) {
	state, elapsed := task.state, p.now-task.phaseStart
	state.lastTransfer = p.now
	if outcome.Result == ResultComplete {
		state.stalledCount, state.incompleteSince = 0, 0
		if task.class == classSweep {
			p.recordRenewal(elapsed)
		}
		if state.slow = elapsed >= p.getTransferTimeout(task); !state.slow {
			updateAverage(&p.averages.transfer[getHeaviestClass(task)], elapsed)
		}
	} else if !task.preempted {
		if state.stalledCount++; !outcome.All.IsEmpty() || !outcome.New.IsEmpty() {
			state.stalledCount = 0
		}
		if state.incompleteSince == 0 {
			state.incompleteSince = task.phaseStart
		}
		state.notBefore = p.now + computeBackoff(p.periods.coalesce, state.stalledCount+1, p.config.Grace/2)
	}
	p.setStatus(state, statusLive)
}
