package planner

import (
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// visitTimeFactor converts the mean latency into the session time of a visit, with failed dials and acknowledgements.
const visitTimeFactor = 1.5

// isPeriodOver reports whether next has passed, and if so moves it one period ahead.
func (p *Planner) isPeriodOver(next *clock.Instant, period time.Duration) bool {
	isOver := *next <= p.clock.Now()
	if isOver {
		*next = p.clock.Now().Add(period)
	}
	return isOver
}

// runPeriodicSteps runs the steps that cost too much for every event.
func (p *Planner) runPeriodicSteps() {
	d := &p.dispatch
	if p.isPeriodOver(&d.nextReview, p.periods.chunk) {
		p.updatePolicy()
		p.releases.heldTime = max(0, p.clock.Since(p.backlog.FindOldest(keyspace.Prefix{})))
		for _, state := range d.staleValues {
			if state.isValueStale {
				p.table.MarkChanged(state.Peer)
			}
		}
		d.staleValues = nil
	}
	if p.isPeriodOver(&d.nextSurvey, p.periods.survey) {
		p.measurePeerSpeeds()
		p.table.StartSurvey()
		p.markLaneHolders(p.lane.Prune(p.backlog, p.clock.Wall().Add(p.config.Grace)))
	}
	p.table.ContinueSurvey()
	if p.isPeriodOver(&d.nextEstablish, p.periods.establish) {
		p.backlog.Establish()
		for state := range p.peers.all() {
			if state.absentSince != 0 {
				p.table.MarkChanged(state.Peer)
			}
		}
	}
}

// computeLinkTime returns the time that the link needs for recordCount records, up to one interval, or 0 without a known limit.
func (p *Planner) computeLinkTime(recordCount float64) time.Duration {
	linkRate := p.estimator.GetLinkLimit()
	if linkRate == 0 {
		return 0
	}
	return clock.Scale(time.Second, min(recordCount/linkRate, p.config.Interval.Seconds()))
}

func (p *Planner) updatePolicy() {
	peerCount := float64(1 + p.countProbedPeers() + p.queue.CountWaiting(scheduler.Discovery))
	visitRate := p.estimator.GetShare() * float64(p.limits.MaxSessions) / (visitTimeFactor * max(p.table.GetMeanLatency(), 1).Seconds())
	previous := p.policy
	p.policy = capacity.ChoosePolicy(capacity.Conditions{
		Churn:           p.probes.EstimateChurn(),
		SteadyChurn:     p.probes.MeasureSteadyTurnover(),
		MeasuredChurn:   p.probes.MeasureChurn(),
		DialBudget:      p.limits.DialRate * p.periods.churn.Seconds() / peerCount,
		SessionBudget:   visitRate * p.periods.churn.Seconds() / peerCount,
		RecordBudget:    p.estimator.GetLinkLimit() * p.periods.churn.Seconds() / peerCount,
		IsLinkSaturated: p.estimator.IsLinkSaturated(),
		Uptimes:         p.probes.MeasureUptimeChurn(),
	}, previous)
	if previous.IsChurnTransient && !p.policy.IsChurnTransient || p.policy.IsSessionLimited && !previous.IsSessionLimited {
		p.table.MarkChanged(p.table.ListPeers(keyspace.Prefix{})...)
	}
	p.table.SetHolderCount(p.policy.HolderCount)
}

func (p *Planner) measurePeerSpeeds() {
	var recordSeconds, confirmedSeconds []float64
	// Each renewal can confirm a rate again.
	expiry := p.clock.Wall().Add(-p.config.Interval - p.config.Grace)
	hasRecovered := p.estimator.TakeRecovery()
	for state := range p.peers.all() {
		if hasRecovered && state.rate != 0 {
			state.rate, state.limit = 0, capacity.PeerLimit{}
			p.peers.markUnsaved(state)
		}
		if state.absentSince != 0 && p.clock.Since(state.absentSince) > p.periods.survey {
			// The age of the backlog outlasts a restart.
			p.peers.markUnsaved(state)
		}
		if state.Status() != peertable.Live {
			continue
		}
		if seconds := p.estimator.GetRecordSeconds(state.rate); seconds > 0 {
			recordSeconds = append(recordSeconds, seconds)
		}
		if seconds := p.estimator.GetRecordSeconds(state.limit.GetRate(state.rate, expiry)); seconds > 0 {
			confirmedSeconds = append(confirmedSeconds, seconds)
		}
	}
	p.peerSpeeds = capacity.SummarizePeerSpeeds(recordSeconds, len(p.table.Live()), p.config.Grace)
	p.confirmedSpeeds = capacity.SummarizePeerSpeeds(confirmedSeconds, len(p.table.Live()), p.config.Grace)
}

// runSlots runs the slots that the sweep has reached.
func (p *Planner) runSlots() {
	for p.dispatch.cost < maxPollCost {
		slot, isDue := p.sweep.TakeSlot(p.clock.Wall())
		if !isDue {
			return
		}
		p.runSlot(slot)
	}
}

// runSlot makes the records of slot due, and forgets its departed peers.
func (p *Planner) runSlot(slot ledger.Slot) {
	positions, cutoff := slot.Positions.Set(), slot.At.Add(-p.periods.fresh)
	// Any peer may hold records of the region from an earlier assignment.
	p.dispatch.cost += len(p.peers.byIndex) / 512
	for state := range p.peers.listOverlapping(slot.Prefix.Range()) {
		p.dispatch.cost += 2
		if task := state.task; task != nil && task.inFlight != nil {
			p.sweepChunk(task, positions, cutoff)
		}
		if len(state.ledger) > 0 {
			state.ledger.RejoinSweep(positions, slot.At.Add(-p.periods.rejoin))
			state.ledger.MarkDue(positions, cutoff)
			state.ledger.DropExpired(p.table.GetAssignment(state.Peer), p.getExpiry())
			p.compactLedger(state)
		}
	}
	if p.monitor.IsInOutage() {
		return
	}
	reviewed := slot.Prefix
	if scope := p.config.Scope; scope.Length > 0 && slot.Positions.First == scope.Start {
		// The peers outside the scope have no slot.
		reviewed = keyspace.Prefix{}
	}
	for _, forgotten := range p.table.ForgetDeparted(reviewed) {
		state := p.peers.get(forgotten)
		p.schedulePeer(state)
		p.peers.remove(state)
		p.monitor.Verifier().Forget(forgotten)
	}
}
