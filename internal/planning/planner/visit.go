package planner

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// Admit reports that task has passed the connection limits. isDialing is false if it uses an open connection.
func (p *Planner) Admit(task *Task, isDialing bool) {
	p.dispatch.unadmittedCount--
	p.monitor.RecordAdmission()
	task.phase, task.phaseStart, task.hasDialed = phaseQuery, p.clock.Now(), isDialing
	p.setTimer(task.state, p.clock.Now().Add(p.getAnswerTimeout(task.state)))
}

// getAnswerTimeout returns the time after which an unanswered visit to state is late.
func (p *Planner) getAnswerTimeout(state *peerState) time.Duration {
	timeout := p.table.GetMinAnswerTimeout()
	if state.Status() == peertable.Live {
		// A wrong suspicion costs a repair, and a tenth of the probe period adds little risk.
		timeout = max(timeout, p.probes.Period()/10)
	}
	// With very few sessions, visits to departed peers must leave time for the other probes.
	timePerProbe := p.probes.Period() * time.Duration(p.limits.MaxSessions) / time.Duration(1+p.countProbedPeers())
	return max(min(timeout, 2*peertable.LateFactor*timePerProbe), peertable.LateFactor*p.table.GetMeanLatency(), 2*state.Latency())
}

// handleLateAnswer stops counting on the peer of task, and cancels the visit if it holds up other work.
func (p *Planner) handleLateAnswer(task *Task) {
	state, elapsed := task.state, p.clock.Since(task.phaseStart)
	p.setTimer(state, p.clock.Now().Add(p.table.GetMinAnswerTimeout()))
	p.table.SetPending(state.Peer, false)
	if p.monitor.IsVisitOutdated(state.Peer) {
		// A new visit will be faster.
		p.cancelTask(task)
		return
	}
	if state.Status() == peertable.Live {
		p.monitor.MarkFailed(state.Peer)
	}
	p.queue.Assign(task.session, scheduler.Work{Kind: scheduler.Retry}, 0)
	// At a short interval the network timeouts exceed the grace, and would delay the recovery from a partition.
	// A peer that is not known to be down gets long enough to be among the slowest.
	isKnownDown := state.HasAnswered() && state.HasFailed()
	isBeyondSlowest := elapsed > peertable.LateFactor*peertable.LateFactor*p.table.GetMeanLatency()
	isExpired := !p.monitor.IsInOutage() && elapsed > p.config.Grace/4 && (isKnownDown || isBeyondSlowest)
	// A verification must try all addresses, and ends by the network's timeouts.
	isVerification := p.monitor.Verifier().IsBeingVerified(state.Peer) && !p.monitor.IsInOutage()
	if !isVerification && (isExpired || p.queue.AreRetriesBlocking(p.monitor.IsInOutage())) {
		p.table.RecordAbandonedQuery(state.Peer, elapsed, p.monitor.IsInOutage())
		p.cancelTask(task)
	}
}

// ChooseAdjacentPrefix returns a prefix for a second query, if failed peers have
// displaced live ones from reply and no saved key will lead a lookup to those.
func (p *Planner) ChooseAdjacentPrefix(task *Task, reply Reply) (keyspace.Prefix, bool) {
	prefix, subtree, isNeeded := p.table.ChooseAdjacentPrefix(task.state.Position(), reply.Position, reply.Closer)
	// A priority key cannot wait for the lookups of other keys.
	_, isLaneKey := p.lane.FindDistance(keyspace.Range{First: reply.Position, Last: reply.Position}.Set(), reply.Position)
	return prefix, isNeeded && (p.backlog.Saved().EstimatePrefixCount(subtree) == 0 || isLaneKey && p.mayLaneOvertakeDiscovery())
}

// Answer reports the reply to the query of task.
func (p *Planner) Answer(task *Task, reply Reply) {
	state := task.state
	p.estimator.RecordAnswer(p.clock.Since(task.phaseStart))
	p.monitor.RecordAnswer(state.Peer, p.clock.Since(max(task.phaseStart, task.throttledUntil)))
	if task.hasDialed {
		p.table.RecordLatency(state.Peer, p.clock.Since(task.phaseStart))
	}
	task.phase, task.phaseStart, task.queried = phaseTransfer, p.clock.Now(), reply.Position
	p.setTimer(state, clock.Never)
	if task.hasDialed || p.clock.Since(state.lastRetryCredit) > p.probes.Period() {
		state.lastRetryCredit = p.clock.Now()
		p.retries.RecordAnswer(state.HasFailed(), p.policy.AreDialsScarce)
	}
	p.table.LearnPeers(state.Peer, reply.Closer)
	p.table.LearnPeers(state.Peer, reply.Adjacent)
	p.table.LearnPeers(state.Peer, reply.NearSelf)
	p.table.RecordReplies(state.Peer, reply.Position, reply.Closer, reply.Adjacent, reply.NearSelf)
	if !p.policy.IsSessionLimited {
		p.table.SampleUnansweredPeers(reply.Closer)
	}
	state.hasReportedNearSelf = state.hasReportedNearSelf || task.NeedsNearSelf
	p.table.Exploration.ObserveDensity(state.Peer, reply.Position, reply.Closer)
	p.recordLastRecordAudit(task, reply)
	if reply.Audited && reply.IsKeyRejected {
		p.table.Audits.RecordRejectedAudit()
	} else if reply.Audited && p.table.Audits.RecordAudit(state.Peer, reply.HasRecord) {
		p.forgetRecords(state)
	}
	p.recordBaselineAudit(task, reply)
	if !state.HasAnswered() && len(p.table.Live()) > 0 {
		// The same keys arrive for a newcomer as for its neighbour.
		neighbor := p.peers.get(p.table.FindClosest(state.Position(), 1)[0])
		state.newKeyPacer, state.priorityPacer = neighbor.newKeyPacer.Inherit(), neighbor.priorityPacer.Inherit()
	}
	p.checkGatewayAddrs(state, reply)
	p.table.RecordAnswer(state.Peer)
	p.markPromotedExtraReplicas(state)
	// The new candidates must be pending before the first chunk is chosen.
	for _, named := range slices.Concat(reply.Closer, reply.Adjacent, reply.NearSelf) {
		if known := p.table.FindPeer(named.ID); known != nil && known.Status() == peertable.Candidate {
			p.schedulePeer(p.peers.get(known))
		}
	}
	p.scheduleChangedPeers()
	if task.wasLive {
		p.departures.RecordVisit(false, task.failureChance)
	}
	if p.departures.Take(p.clock.Now(), p.config.Grace/2) && !p.policy.IsSessionLimited {
		p.probes.MakeAllDue()
	}

	// A region's peers are discovered and sent to together. A wide jitter staggers their probes again, and leaves no time without one.
	minJitter := 0.03
	if state.probeSkew = 0; p.policy.IsSessionLimited {
		state.probeSkew = p.drawFactor(-0.5, 0.5)
	}
	switch kind := task.session.Kind(); {
	case kind == scheduler.Probe:
		minJitter = 0.9
	case !reply.Audited && p.table.Audits.ArePeersLosingRecords(), state.hasSkippedAudit && !p.policy.IsSessionLimited:
		return
	case kind == scheduler.NewKeys || kind == scheduler.Priority:
		// Ingest visits the peer again soon, and needs the dial rate.
		minJitter = 0.35
	}
	state.nextProbe, state.probeDueSince = p.probes.Now().Add(p.drawFactor(minJitter, peertable.MaxProbeJitter)), 0
}

// forgetRecords makes state need all of its records again.
func (p *Planner) forgetRecords(state *peerState) {
	for _, e := range state.ledger {
		p.markDroppedEntry(state, e)
	}
	state.ledger, state.receipts = nil, backlog.Receipts{}
	state.ClearLastRecords()
	p.compactLedger(state)
}

// Finish reports the end of task.
func (p *Planner) Finish(task *Task, result Result) {
	state, now := task.state, p.clock.Now()
	state.task = nil
	p.queue.Close(task.session)
	hasFailed := task.phase != phaseTransfer && result != ResultNoKeys && result != ResultLocalFailure
	if p.monitor.EndVisit(state.Peer, hasFailed); hasFailed && task.wasLive {
		p.departures.RecordVisit(true, task.failureChance)
	}
	if task.phase == phaseUnadmitted {
		p.dispatch.unadmittedCount--
	}
	p.paceVisits(&state.newKeyPacer, task, task.hasSentNewKeys, state.newSince != 0)
	p.paceVisits(&state.priorityPacer, task, task.hasSentPriorityKeys, state.prioritySince != 0)
	switch {
	case result == ResultNoKeys:
		p.skipVisit(task)
	case result == ResultLocalFailure:
		p.dispatch.pausedUntil = now.Add(p.periods.minPacing / 2)
		p.table.Postpone(state.Peer, clock.Scale(p.periods.minPacing, p.drawFactor(2, 16)))
		state.nextProbe = max(state.nextProbe, p.probes.Now().Add(1.0/8))
	case !state.HasAnswered():
		p.peers.markUnsaved(state)
	}
	p.finishLookups(task, result)
}

// paceVisits enters the finished task into pacer. The flags tell whether it carried that pacer's kind of keys, and whether some still wait.
func (p *Planner) paceVisits(pacer *scheduler.DialPacer, task *Task, hasSentKeys, hasWaitingKeys bool) {
	if hasSentKeys {
		pacer.RecordVisit(task.phaseStart, task.hasDialed, p.periods.minPacing, p.periods.maxPacing)
	} else if task.hasDialed {
		pacer.RecordOtherDial(task.phaseStart, !hasWaitingKeys, p.periods.maxPacing)
	}
}

// skipVisit handles a task whose 16-bit prefixes had keys but whose positions had none.
func (p *Planner) skipVisit(task *Task) {
	state := task.state
	for _, needed := range task.needed {
		p.acknowledge(state, &needed, scheduler.Progress{Positions: needed.Positions})
	}
	state.addrsDigest = p.addrsDigest
	if task.session.Kind() == scheduler.Probe {
		state.nextProbe = p.probes.Now().Add(1)
	}
	if state.Status() == peertable.Failed || state.Status() == peertable.Candidate && state.HasAnswered() {
		p.table.Postpone(state.Peer, p.config.Grace/2)
	}
}
