package planner

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// verificationDelaysPerGrace makes a verification wait for deliveries for at most a minute by default.
const verificationDelaysPerGrace = 120

// verifyFailures starts the verification of peers for a key report, unless it must wait. It reports whether it has.
func (p *Planner) verifyFailures(peers []*peertable.Peer) bool {
	waitingCount := p.env.queue.CountWaiting(scheduler.NewKeys) + p.env.queue.CountWaiting(scheduler.Priority) + p.env.queue.CountWaiting(scheduler.Discovery)
	// The samples go before deliveries, which matters if they take the dials of over a second.
	if waitingCount+p.dispatch.unadmittedCount > 0 && float64(len(peers)) > p.env.limits.DialRate && p.lookups.deferVerification() {
		return false
	}
	hasStarted := !p.env.monitor.IsInOutage() && p.env.monitor.Verifier().Verify(peers)
	if hasStarted {
		p.lookups.verifyAt = 0
	}
	return hasStarted
}

// deferVerification reports whether a verification may still wait for deliveries, which never end under steady ingest.
func (l *prefix16Lookups) deferVerification() bool {
	verifyAt, maxDelay := &l.verifyAt, l.env.config.Grace/verificationDelaysPerGrace
	if *verifyAt == 0 || l.env.clock.Since(*verifyAt) > maxDelay {
		*verifyAt = l.env.clock.Now().Add(maxDelay)
	}
	return l.env.clock.Now() < *verifyAt
}

// IsPeerFailed reports whether the peer id has failed, so that the planner decides when it is dialled again.
func (p *Planner) IsPeerFailed(id peer.ID) bool {
	known := p.env.table.FindPeer(id)
	return known != nil && known.Status() == peertable.Failed
}

// startReference appends a probe of a live peer if the node must know whether its link works, and sets the time of the next call.
func (p *Planner) startReference(tasks []*Task) []*Task {
	var reference *peertable.Peer
	if p.dispatch.nextReference = clock.Never; p.env.queue.HasFreeSession() {
		reference, p.dispatch.nextReference = p.env.monitor.TakeReference()
	}
	if reference == nil {
		return tasks
	}
	task := p.startTask(p.env.peers.get(reference), scheduler.Work{Kind: scheduler.Probe})
	task.QuerySelf = true
	return append(tasks, task)
}

// startCanaries starts a round if one is due, and returns the time of the next.
func (p *Planner) startCanaries() (tasks []*Task, nextRound clock.Instant) {
	// Only canaries that have passed the node's limits can confirm an outage.
	isCanaryWaiting := p.dispatch.unadmittedCount+p.dispatch.throttledCount > 0
	if roundCount := p.env.monitor.CountCanaryRounds(); roundCount == 0 && !p.env.queue.HasFreeSession() || roundCount == 1 && (isCanaryWaiting || p.isAcknowledgementExpected()) {
		return nil, clock.Never
	}
	canaries, nextRound := p.env.monitor.TakeCanaries()
	for _, canary := range canaries {
		if state := p.env.peers.get(canary); state.task == nil && p.env.queue.HasFreeSession() {
			task := p.startTask(state, scheduler.Work{Kind: scheduler.Retry})
			task.QuerySelf = true
			tasks = append(tasks, task)
		}
	}
	return tasks, nextRound
}

// isAcknowledgementExpected reports whether over half of the live peers are in a transfer, and so cannot be canaries,
// and the outage is too recent for their chunks to have ended.
func (p *Planner) isAcknowledgementExpected() bool {
	liveCount, transferCount := len(p.env.table.Live()), 0
	if 2*p.env.queue.CountSessions() <= liveCount || p.env.clock.Since(p.dispatch.onlineAt) >= 2*p.env.periods.chunk {
		return false
	}
	for state := range p.env.peers.all() {
		if state.task != nil && state.task.phase == phaseTransfer {
			transferCount++
		}
	}
	return 2*transferCount > liveCount
}
