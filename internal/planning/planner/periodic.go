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
func (env *environment) isPeriodOver(next *clock.Instant, period time.Duration) bool {
	isOver := *next <= env.clock.Now()
	if isOver {
		*next = env.clock.Now().Add(period)
	}
	return isOver
}

// runPeriodicSteps runs the steps that cost too much for every event.
func (p *Planner) runPeriodicSteps() {
	d := &p.dispatch
	if p.env.isPeriodOver(&d.nextReview, p.env.periods.chunk) {
		p.updatePolicy()
		p.releases.heldTime = max(0, p.env.clock.Since(p.env.backlog.FindOldest(keyspace.Prefix{})))
		for _, state := range p.env.staleValues {
			if state.isValueStale {
				p.env.table.MarkChanged(state.Peer)
			}
		}
		p.env.staleValues = nil
	}
	if p.env.isPeriodOver(&d.nextSurvey, p.env.periods.survey) {
		p.startPeerReview()
		p.env.table.StartSurvey()
		p.env.markLaneHolders(p.env.lane.Prune(p.env.backlog, p.env.clock.Wall().Add(p.env.config.Grace)))
	}
	p.env.table.ContinueSurvey()
	if p.env.isPeriodOver(&d.nextEstablish, p.env.periods.establish) {
		p.env.backlog.Establish()
		p.env.peers.startPass(func(state *peerState) {
			if state.absentSince != 0 {
				p.env.table.MarkChanged(state.Peer)
			}
		}, func() {})
	}
	p.env.peers.continuePasses()
}

func (p *Planner) updatePolicy() {
	peerCount := float64(1 + p.countProbedPeers() + p.env.queue.CountWaiting(scheduler.Discovery))
	visitRate := p.env.estimator.GetShare() * float64(p.env.limits.MaxSessions) / (visitTimeFactor * max(p.env.table.GetMeanLatency(), 1).Seconds())
	previous := p.env.policy
	p.env.policy = capacity.ChoosePolicy(capacity.Conditions{
		Churn:           p.env.probes.EstimateChurn(),
		SteadyChurn:     p.env.probes.MeasureSteadyTurnover(),
		MeasuredChurn:   p.env.probes.MeasureChurn(),
		DialBudget:      p.env.limits.DialRate * p.env.periods.churn.Seconds() / peerCount,
		SessionBudget:   visitRate * p.env.periods.churn.Seconds() / peerCount,
		RecordBudget:    p.env.estimator.GetLinkLimit() * p.env.periods.churn.Seconds() / peerCount,
		IsLinkSaturated: p.env.estimator.IsLinkSaturated(),
		ReducesHolders:  p.env.limits.ReducesHolders,
		HasLongBacklog:  p.releases.heldTime > p.env.periods.establish,
		IsRecovering:    p.env.queue.IsRecovering(),
		PeerCount:       len(p.env.table.Live()),
		Uptimes:         p.env.probes.MeasureUptimeChurn(),
	}, previous)
	if previous.IsChurnTransient && !p.env.policy.IsChurnTransient || p.env.policy.IsSessionLimited && !previous.IsSessionLimited {
		p.env.table.MarkChanged(p.env.table.ListPeers(keyspace.Prefix{})...)
	}
	p.env.table.SetHolderCount(p.env.policy.CountAssignedPeers())
	p.env.probes.SetFactor(p.env.policy.ProbeFactor)
}

// startPeerReview starts a pass that summarizes the speeds of the peers.
func (p *Planner) startPeerReview() {
	// maxSampleCount bounds the speeds that are sorted.
	const maxSampleCount = 8192
	var recordSeconds, bottleneckSeconds, confirmedSeconds []float64
	env, liveCount, holderCount, stride := p.env, 0, 0, int32(1+len(p.env.table.Live())/maxSampleCount)
	// Each renewal can confirm a rate again.
	expiry, hasRecovered := env.clock.Wall().Add(-env.config.Interval-env.config.Grace), env.estimator.TakeRecovery()
	env.peers.startPass(func(state *peerState) {
		if hasRecovered && state.rate != 0 {
			state.rate, state.limit = 0, capacity.PeerLimit{}
			env.peers.markUnsaved(state)
		}
		if state.absentSince != 0 && env.clock.Since(state.absentSince) > env.periods.survey {
			// The age of the backlog outlasts a restart.
			env.peers.markUnsaved(state)
		}
		if state.handle.Index%stride != 0 || state.Status() != peertable.Live {
			return
		}
		liveCount, holderCount = liveCount+1, holderCount+min(1, len(state.ledger))
		if seconds := env.estimator.GetRecordSeconds(state.rate); seconds > 0 {
			if recordSeconds = append(recordSeconds, seconds); state.limit.HasEvidence() {
				bottleneckSeconds = append(bottleneckSeconds, seconds)
			}
		}
		if seconds := env.estimator.GetRecordSeconds(state.limit.GetRate(state.rate, expiry)); seconds > 0 {
			confirmedSeconds = append(confirmedSeconds, seconds)
		}
	}, func() {
		env.peerSpeeds = capacity.SummarizePeerSpeeds(recordSeconds, liveCount, env.config.Grace)
		p.confirmedSpeeds = capacity.SummarizePeerSpeeds(confirmedSeconds, liveCount, env.config.Grace)
		p.confirmedSpeeds.SetOutliers(bottleneckSeconds, max(holderCount, len(bottleneckSeconds)), confirmedSeconds, liveCount, env.estimator.GetMeasurement().RecordSeconds)
		// FillCapacity is proportional to the number of peers.
		p.confirmedSpeeds.FillCapacity *= int64(stride)
	})
}

// runSlots runs the slots that the sweep has reached.
func (p *Planner) runSlots() {
	for p.env.cost < maxPollCost {
		slot, isDue := p.env.sweep.TakeSlot(p.env.clock.Wall())
		if !isDue {
			return
		}
		p.runSlot(slot)
	}
}

// runSlot makes the records of slot due, and forgets its departed peers.
func (p *Planner) runSlot(slot ledger.Slot) {
	positions, cutoff := slot.Positions.Set(), slot.At.Add(-p.env.periods.fresh)
	// Any peer may hold records of the region from an earlier assignment.
	p.env.cost += len(p.env.peers.byIndex) / 512
	for state := range p.env.peers.listOverlapping(slot.Prefix.Range()) {
		p.env.cost += 2
		if task := state.task; task != nil && task.inFlight != nil {
			p.sweepChunk(task, positions, cutoff)
		}
		if len(state.ledger) > 0 {
			state.ledger.RejoinSweep(positions, slot.At.Add(-p.env.periods.rejoin))
			state.ledger.MarkDue(positions, cutoff)
			state.ledger.DropExpired(p.env.table.GetAssignment(state.Peer), p.env.getExpiry())
			state.compactLedger()
		}
	}
	if p.env.monitor.IsInOutage() {
		return
	}
	reviewed := slot.Prefix
	if scope := p.env.config.Scope; scope.Length > 0 && slot.Positions.First == scope.Start {
		// The peers outside the scope have no slot.
		reviewed = keyspace.Prefix{}
	}
	for _, forgotten := range p.env.table.ForgetDeparted(reviewed) {
		state := p.env.peers.get(forgotten)
		p.scheduler.schedulePeer(state)
		p.env.peers.remove(state)
		p.env.monitor.Verifier().Forget(forgotten)
	}
}
