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
	p.env.monitor.RecordAdmission()
	task.phase, task.phaseStart, task.hasDialed = phaseQuery, p.env.clock.Now(), isDialing
	p.scheduler.setTimer(task.state, p.env.clock.Now().Add(p.getAnswerTimeout(task.state)))
}

// getAnswerTimeout returns the time after which an unanswered visit to state is late.
func (p *Planner) getAnswerTimeout(state *peerState) time.Duration {
	timeout := p.env.table.GetMinAnswerTimeout()
	if state.Status() == peertable.Live {
		// A wrong suspicion costs a repair, and a tenth of the probe period adds little risk.
		timeout = max(timeout, p.env.probes.Period()/10)
	}
	// With very few sessions, visits to departed peers must leave time for the other probes.
	timePerProbe := p.env.probes.Period() * time.Duration(p.env.limits.MaxSessions) / time.Duration(1+p.countProbedPeers())
	return max(min(timeout, 2*peertable.LateFactor*timePerProbe), peertable.LateFactor*p.env.table.GetMeanLatency(), 2*state.Latency())
}

// handleLateAnswer stops counting on the peer of task, and cancels the visit if it holds up other work.
func (p *Planner) handleLateAnswer(task *Task) {
	state, elapsed := task.state, p.env.clock.Since(task.phaseStart)
	p.scheduler.setTimer(state, p.env.clock.Now().Add(p.env.table.GetMinAnswerTimeout()))
	p.env.table.SetPending(state.Peer, false)
	if p.env.monitor.IsVisitOutdated(state.Peer) {
		// A new visit will be faster.
		p.dispatch.cancelTask(task)
		return
	}
	if state.Status() == peertable.Live {
		p.env.monitor.MarkFailed(state.Peer)
	}
	p.env.queue.Assign(task.session, scheduler.Work{Kind: scheduler.Retry}, 0)
	// At a short interval the network timeouts exceed the grace, and would delay the recovery from a partition.
	// A peer that is not known to be down gets long enough to be among the slowest.
	isKnownDown := state.HasAnswered() && state.HasFailed()
	isBeyondSlowest := elapsed > peertable.LateFactor*peertable.LateFactor*p.env.table.GetMeanLatency()
	isExpired := !p.env.monitor.IsInOutage() && elapsed > p.env.config.Grace/4 && (isKnownDown || isBeyondSlowest)
	// A verification must try all addresses, and ends by the network's timeouts.
	isVerification := p.env.monitor.Verifier().IsBeingVerified(state.Peer) && !p.env.monitor.IsInOutage()
	if !isVerification && (isExpired || p.env.queue.AreRetriesBlocking(p.env.monitor.IsInOutage())) {
		p.env.table.RecordAbandonedQuery(state.Peer, elapsed, p.env.monitor.IsInOutage())
		p.dispatch.cancelTask(task)
	}
}

// ChooseAdjacentPrefix returns a prefix for a second query, if failed peers have
// displaced live ones from reply and no saved key will lead a lookup to those.
func (p *Planner) ChooseAdjacentPrefix(task *Task, reply Reply) (keyspace.Prefix, bool) {
	prefix, subtree, isNeeded := p.env.table.ChooseAdjacentPrefix(task.state.Position(), reply.Position, reply.Closer)
	// A priority key cannot wait for the lookups of other keys.
	_, isLaneKey := p.env.lane.FindDistance(keyspace.Range{First: reply.Position, Last: reply.Position}.Set(), reply.Position)
	return prefix, isNeeded && (p.env.backlog.Saved().EstimatePrefixCount(subtree) == 0 || isLaneKey && p.env.mayLaneOvertakeDiscovery())
}

// Answer reports the reply to the query of task.
func (p *Planner) Answer(task *Task, reply Reply) {
	state := task.state
	p.env.estimator.RecordAnswer(p.env.clock.Since(task.phaseStart))
	p.env.monitor.RecordAnswer(state.Peer, p.env.clock.Since(max(task.phaseStart, task.throttledUntil)))
	if task.hasDialed {
		p.env.table.RecordLatency(state.Peer, p.env.clock.Since(task.phaseStart))
	}
	task.phase, task.phaseStart, task.queried = phaseTransfer, p.env.clock.Now(), reply.Position
	p.scheduler.setTimer(state, clock.Never)
	if task.hasDialed || p.env.clock.Since(state.lastRetryCredit) > p.env.probes.Period() {
		state.lastRetryCredit = p.env.clock.Now()
		p.retries.RecordAnswer(state.HasFailed(), p.env.policy.AreDialsScarce)
	}
	p.env.table.LearnPeers(state.Peer, reply.Closer)
	p.env.table.LearnPeers(state.Peer, reply.Adjacent)
	p.env.table.LearnPeers(state.Peer, reply.NearSelf)
	p.env.table.RecordReplies(state.Peer, reply.Position, reply.Closer, reply.Adjacent, reply.NearSelf)
	if !p.env.policy.IsSessionLimited {
		p.env.table.SampleUnansweredPeers(reply.Closer)
	}
	state.hasReportedNearSelf = state.hasReportedNearSelf || task.NeedsNearSelf
	p.env.table.Exploration.ObserveDensity(state.Peer, reply.Position, reply.Closer)
	task.recordPresumptionAudit(&reply)
	task.recordLastRecordAudit(reply)
	if reply.Audited && reply.IsKeyRejected {
		p.env.table.Audits.RecordRejectedAudit()
	} else if reply.Audited && p.env.table.Audits.RecordAudit(state.Peer, reply.HasRecord) {
		state.forgetRecords()
	}
	task.recordBaselineAudit(reply)
	if !state.HasAnswered() && len(p.env.table.Live()) > 0 {
		// The same keys arrive for a newcomer as for its neighbour.
		neighbor := p.env.peers.get(p.env.table.FindClosest(state.Position(), 1)[0])
		state.newKeyPacer, state.priorityPacer = neighbor.newKeyPacer.Inherit(), neighbor.priorityPacer.Inherit()
	}
	state.checkGatewayAddrs(reply)
	p.env.table.RecordAnswer(state.Peer)
	state.markPromotedExtraReplicas()
	// The new candidates must be pending before the first chunk is chosen.
	for _, named := range slices.Concat(reply.Closer, reply.Adjacent, reply.NearSelf) {
		if known := p.env.table.FindPeer(named.ID); known != nil && known.Status() == peertable.Candidate {
			p.scheduler.schedulePeer(p.env.peers.get(known))
		}
	}
	p.scheduler.scheduleChangedPeers()
	if p.env.table.Forecast.TakeDepartureAlarm() && !p.env.policy.IsSessionLimited {
		p.env.probes.MakeAllDue()
	}

	// A region's peers are discovered and sent to together. A wide jitter staggers their probes again, and leaves no time without one.
	minJitter := 0.03
	if state.probeSkew = 0; p.env.policy.IsSessionLimited {
		state.probeSkew = p.env.drawFactor(-0.5, 0.5)
	}
	switch kind := task.session.Kind(); {
	case kind == scheduler.Probe:
		if p.env.probes.IsStaggered(state.nextProbe) {
			minJitter = 0.9
		}
	case !reply.Audited && p.env.table.Audits.ArePeersLosingRecords(), state.hasSkippedAudit && !p.env.policy.IsSessionLimited:
		return
	case kind == scheduler.NewKeys || kind == scheduler.Priority:
		// Ingest visits the peer again soon, and needs the dial rate.
		minJitter = 0.35
	}
	state.nextProbe, state.probeDueSince = p.env.probes.Now().Add(p.env.drawFactor(minJitter, peertable.MaxProbeJitter)), 0
}

// forgetRecords makes state need all of its records again.
func (state *peerState) forgetRecords() {
	for _, e := range state.ledger {
		state.markDroppedEntry(e)
	}
	state.ledger, state.receipts = nil, backlog.Receipts{}
	state.presumed = presumedDecided
	state.RecordResend()
	state.compactLedger()
}

// Finish reports the end of task.
func (p *Planner) Finish(task *Task, result Result) {
	state, now := task.state, p.env.clock.Now()
	state.task = nil
	p.env.queue.Close(task.session)
	p.env.monitor.EndVisit(state.Peer, task.phase != phaseTransfer && result != ResultNoKeys && result != ResultLocalFailure)
	if task.phase == phaseUnadmitted {
		p.dispatch.unadmittedCount--
	}
	if task.uncheckedRecord != nil {
		state.DeferLastRecordCheck(task.uncheckedRecord)
	}
	task.paceVisits(&state.newKeyPacer, task.hasSentNewKeys, state.newSince != 0)
	task.paceVisits(&state.priorityPacer, task.hasSentPriorityKeys, state.prioritySince != 0)
	switch {
	case result == ResultNoKeys:
		task.skipVisit()
	case result == ResultLocalFailure:
		p.dispatch.pausedUntil = now.Add(p.env.periods.minPacing / 2)
		p.env.table.Postpone(state.Peer, clock.Scale(p.env.periods.minPacing, p.env.drawFactor(2, 16)))
		state.nextProbe = max(state.nextProbe, p.env.probes.Now().Add(1.0/8))
	case !state.HasAnswered():
		p.env.peers.markUnsaved(state)
	}
	p.lookups.finishLookups(task, result)
}

// paceVisits enters the finished task into pacer. The flags tell whether it carried that pacer's kind of keys, and whether some still wait.
func (task *Task) paceVisits(pacer *scheduler.DialPacer, hasSentKeys, hasWaitingKeys bool) {
	periods := task.state.env.periods
	if hasSentKeys {
		pacer.RecordVisit(task.phaseStart, task.hasDialed, periods.minPacing, periods.maxPacing)
	} else if task.hasDialed {
		pacer.RecordOtherDial(task.phaseStart, !hasWaitingKeys, periods.maxPacing)
	}
}

// skipVisit handles a task whose 16-bit prefixes had keys but whose positions had none.
func (task *Task) skipVisit() {
	env := task.state.env
	state := task.state
	for _, needed := range task.needed {
		state.acknowledge(&needed, scheduler.Progress{Positions: needed.Positions})
	}
	state.addrsDigest = env.addrsDigest
	if task.session.Kind() == scheduler.Probe {
		state.nextProbe = env.probes.Now().Add(1)
	}
	if state.Status() == peertable.Failed || state.Status() == peertable.Candidate && state.HasAnswered() {
		env.table.Postpone(state.Peer, env.config.Grace/2)
	}
}
