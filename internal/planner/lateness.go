package planner

import (
	"time"

	"github.com/keysweep/keysweep/internal/transport"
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
	timeout := p.periods.minLateAnswer
	if state.status == statusLive {
		// A wrong suspicion costs a repair, and a tenth of the probe period adds little risk.
		timeout = max(timeout, p.probes.period/10)
	}
	// With very few sessions, visits to departed peers must leave time for the other probes.
	timePerProbe := p.probes.period * time.Duration(p.config.MaxTasks) / time.Duration(1+p.probes.watchedCount)
	return max(min(timeout, 2*lateFactor*timePerProbe), lateFactor*p.averages.latency, 2*state.latency)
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

// isOverdue reports whether the transfer of task, with those that it resumes, takes far longer than others because of its peer.
func (p *Planner) isOverdue(task *Task) bool {
	timeout := max(p.periods.minSlowTransfer, lateFactor*max(p.averages.transfer[getHeaviestClass(task)], p.averages.transfer[classSweep]))
	elapsed := p.now - task.phaseStart
	// The last progress report can be one period old.
	return task.state.preemptedTime+elapsed >= timeout &&
		float64(lateFactor*task.recordCount+transport.InitialWindow) < p.computeFairRecordCount(elapsed-task.transfer.ReportPeriod)
}

// computeFairRecordCount returns what each running transfer delivers in elapsed if they share the node's peak throughput equally.
// A transfer that delivers far less is limited by its peer.
func (p *Planner) computeFairRecordCount(elapsed time.Duration) float64 {
	return p.gain.peakRate * elapsed.Seconds() / float64(max(1, p.countTransfers()))
}

// handleLateTask moves a task that has exceeded its timeout into a class with a
// small share, and cancels it if that class holds up other work.
func (p *Planner) handleLateTask(task *Task) {
	if task.phase == phaseQuery {
		p.handleLateAnswer(task)
	} else {
		p.handleProlongedTransfer(task)
	}
}

// isBlockingOtherClasses reports whether class has half of the tasks while other work waits for one.
func (p *Planner) isBlockingOtherClasses(class class) bool {
	return (p.isOtherClassQueued(class) || p.outage.active) && p.countRunning() >= p.config.MaxTasks && p.running[class] >= p.config.MaxTasks/2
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
	if outdated || original != classRetry && p.running[classRetry] > 2*p.getFullShare(classRetry) || p.isBlockingOtherClasses(classRetry) {
		// The next visit gets twice as long, in case the peer is only slow. That is bounded while other peers answer.
		limit := max(state.latency, p.config.Grace/8)
		if state.latency = elapsed; !p.outage.active {
			state.latency = min(state.latency, limit)
		}
		p.cancelTask(task)
	}
}

func (p *Planner) handleProlongedTransfer(task *Task) {
	state, original := task.state, task.class
	if task.cancelled {
		return
	}
	p.timers.set(state, p.now+p.getReviewPeriod())
	p.prolongedAt = p.now
	if original == classRepair {
		p.yieldUntil = p.now + p.config.Grace
		// The window sizes the yielded shares, and without new keys it would not notice a slower link.
		p.window.size = min(p.window.size, 2*p.getPeakWindowSize())
	}
	elapsed := p.now - task.phaseStart
	if !p.isOverdue(task) {
		// So many transfers may take long to report any progress.
		if p.exceedsShare(original, lateFactor) {
			p.preemptTask(task)
		}
		return
	}
	if original != classSlow {
		updateAverage(&p.averages.transfer[getHeaviestClass(task)], (state.preemptedTime+elapsed)/2)
	}
	if state.incompleteSince == 0 {
		state.incompleteSince = p.now - p.periods.minSlowTransfer
	}
	p.markSlow(task)
	p.setStatus(state, statusLive)
	if original != classSlow && p.running[classSlow] > p.getShare(classSlow) && p.ready[original].Len() > 0 ||
		elapsed > p.config.Grace && p.ready[classSlow].Len() > 0 || elapsed >= p.periods.minSlowTransfer && p.isBlockingOtherClasses(classSlow) {
		p.cancelTask(task)
	}
}

// markSlow moves task, and the next transfers to its peer, to classSlow.
func (p *Planner) markSlow(task *Task) {
	task.slow, task.state.slow = true, true
	p.setClass(task, classSlow)
}

// recordTransferSpeed updates the peer's speed, backoff and reliability at the end of a transfer.
func (p *Planner) recordTransferSpeed(task *Task, outcome Outcome) {
	state := task.state
	elapsed := state.preemptedTime + p.now - task.phaseStart
	state.lastTransfer, state.preemptedTime = p.now, 0
	p.gain.recordTransfer(outcome.RecordCount, p.now-task.phaseStart)
	switch {
	case outcome.Result == ResultComplete:
		state.stalledCount, state.incompleteSince = 0, 0
		if state.slow = task.slow; !state.slow {
			updateAverage(&p.averages.transfer[getHeaviestClass(task)], elapsed)
		}
	case task.preempted:
		state.preemptedTime = elapsed
	default:
		if state.stalledCount++; outcome.RecordCount > 0 && !outcome.All.Union(outcome.New).Union(outcome.Express).IsEmpty() {
			state.stalledCount = 0
		}
		if state.incompleteSince == 0 {
			state.incompleteSince = task.phaseStart
		}
		state.notBefore = p.now + computeBackoff(p.periods.coalesce, state.stalledCount+1, p.config.Grace/2)
	}
	p.setStatus(state, statusLive)
}
