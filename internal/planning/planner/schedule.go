package planner

import (
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

const (
	// anchorCount is the number of peers closest to the node's own ID through which it stays resolvable.
	anchorCount = 8
	// anchorPeriod is in real time: servers forget the node's addresses 15 minutes after a disconnect.
	anchorPeriod = 10 * time.Minute
)

// schedule is the waiting work of one peer, and when it must be scheduled again.
type schedule struct {
	now, wakeAt clock.Instant
	works       []scheduler.Work
}

// isReached reports whether at has passed. If not, the peer is scheduled again then.
func (s *schedule) isReached(at clock.Instant) bool {
	if at > s.now {
		s.wakeAt = min(s.wakeAt, at)
	}
	return at <= s.now
}

// scheduleChangedPeers schedules the peers that have changed, as far as maxPollCost allows.
func (p *Planner) scheduleChangedPeers() {
	for p.dispatch.cost < maxPollCost {
		changed := p.table.TakeChanged()
		if changed == nil {
			return
		}
		if changed.Status() != peertable.Forgotten {
			p.schedulePeer(p.peers.get(changed))
		}
	}
}

// schedulePeer queues the work that a peer needs now. A peer that has a task has none, and keeps the timer of that task.
func (p *Planner) schedulePeer(state *peerState) {
	next := schedule{now: p.clock.Now(), wakeAt: clock.Never, works: p.dispatch.workBuffer[:0]}
	isLive := state.Status() == peertable.Live
	p.dispatch.cost += schedulingCost
	if state.isValueStale = false; isLive != state.isSavedAsLive {
		p.peers.markUnsaved(state)
	}
	p.updateAnchor(state)
	if !isLive {
		state.absentSince, state.newSince, state.dueSince, state.prioritySince, state.newRecords = 0, 0, 0, 0, 0
		p.setDeficit(state, scheduler.Deficit{})
		p.setFloorRecords(state, 0)
		p.updateQueuedRecords(state)
	}
	if !isLive || state.task != nil {
		p.probeTimers.Remove(state.handle)
	}
	if state.task == nil {
		isPending := false
		switch state.Status() {
		case peertable.Candidate:
			isPending = p.scheduleCandidate(state, &next)
		case peertable.Live:
			p.scheduleTransfers(state, &next)
			p.scheduleProbe(state, &next)
		case peertable.Failed:
			if deadline, isRetried := p.table.PlanRetry(state.Peer); isRetried && next.isReached(state.NotBefore()) {
				next.works = append(next.works, scheduler.Work{Kind: scheduler.Retry, Deadline: deadline})
			}
		}
		p.table.SetPending(state.Peer, isPending)
		p.setTimer(state, next.wakeAt)
	}
	p.queue.Set(state.handle, next.works)
	p.dispatch.workBuffer = next.works
}

func (p *Planner) setTimer(state *peerState, at clock.Instant) {
	if at == clock.Never {
		p.timers.Remove(state.handle)
	} else {
		p.timers.Set(state.handle, at)
	}
}

// scheduleCandidate queues the first visit to a candidate that would hold a key
// or the node's addresses, and reports whether transfers should wait for its answer.
func (p *Planner) scheduleCandidate(state *peerState, next *schedule) bool {
	assignment, saved := p.table.GetAssignment(state.Peer), p.backlog.Saved()
	// The ledger of a candidate that never answered holds only positions without keys.
	isRelevant := assignment.Contains(p.selfPosition) || state.ledger.Compare(assignment, saved, 0).HasAbsentKeys() ||
		state.HasAnswered() && saved.MayHaveKeys(assignment, 0) || p.monitor.Verifier().IsSample(state.Peer)
	if !isRelevant || !next.isReached(state.NotBefore()) {
		return false
	}
	if state.NotBefore() == 0 {
		p.table.Postpone(state.Peer, 0)
	}
	// Like a plain sweep, the node completes the lookup of one region after the other, and sends to it at once.
	work := scheduler.Work{Kind: scheduler.Discovery, Deadline: clock.Instant(state.FindFirstWaiter())}
	if distance, isFound := p.lane.FindDistance(assignment, state.Position()); isFound && !p.policy.IsSessionLimited {
		// The lookups of priority keys go first, closest peer first.
		work.Deadline = clock.Instant(distance) - 1<<keyspace.PositionBits
	}
	if !state.IsLikelyToAnswer() {
		// The dial draws on the retry budget, after every failed peer.
		work = scheduler.Work{Kind: scheduler.Retry, Deadline: state.NotBefore().Add(2 * p.config.Interval)}
	}
	next.works = append(next.works, work)
	return work.Kind == scheduler.Discovery
}

// scheduleTransfers queues a live peer for each of its needs.
func (p *Planner) scheduleTransfers(state *peerState, next *schedule) {
	needs := p.assessNeeds(state)
	next.isReached(needs.changesAt)
	if len(needs.list) == 0 || !next.isReached(state.NotBefore()) {
		return
	}
	for _, n := range p.selectSendableNeeds(state, needs.list) {
		if next.isReached(n.changesAt); next.isReached(n.notBefore) {
			next.works = append(next.works, n.work)
		}
		if n.content == contentAbsent && len(state.ledger) == 0 && p.policy.IsSessionLimited {
			// The lookup of a region is stale by the time that all others are done.
			next.works = append(next.works, scheduler.Work{Kind: scheduler.Discovery, Deadline: clock.Instant(state.Position())})
		}
	}
}

// maySend reports whether the node has an address to announce, and state is neither in a backoff nor waiting for a candidate.
func (p *Planner) maySend(state *peerState) bool {
	return p.addrsDigest != 0 && p.clock.Now() >= state.NotBefore() && (p.isWorthExcessRecords(state) || !p.table.WaitForCandidates(state.Peer))
}

// isWorthExcessRecords reports whether the records that pending candidates may take over from state cost less than a second dial.
func (p *Planner) isWorthExcessRecords(state *peerState) bool {
	const maxExcessFactor = 3
	if state.task == nil || !p.policy.AreDialsScarce || p.estimator.IsLinkSaturated() {
		return false
	}
	peerCount := max(p.table.Exploration.EstimateSize(), len(p.table.Live())+p.queue.CountWaiting(scheduler.Discovery))
	return p.table.GetAssignment(state.Peer).Fraction()*float64(peerCount) < float64(maxExcessFactor*p.policy.HolderCount)
}

// scheduleProbe queues the next probe of a live peer that should hold a key or the node's addresses.
func (p *Planner) scheduleProbe(state *peerState, next *schedule) {
	assignment := p.table.GetAssignment(state.Peer)
	isProbed := assignment.Contains(p.selfPosition) || p.backlog.Saved().MayHaveKeys(assignment, 0)
	isAnchorDue := p.anchors.contains(state) && next.isReached(state.LastAnswer().Add(anchorPeriod))
	isDue := trackSince(&state.probeDueSince, p.clock.Now(), isProbed && (state.nextProbe <= p.probes.Now() || isAnchorDue || p.dispatch.lookups.isRequested(state)))
	if isProbed && !isDue {
		p.probeTimers.Set(state.handle, state.nextProbe)
	} else {
		p.probeTimers.Remove(state.handle)
	}
	if isDue {
		// A probe goes before transfers only as often as the visit budget allows.
		deadline := max(state.probeDueSince.Add(p.probes.Period()/16), state.LastAnswer().Add(clock.Scale(p.periods.churn, min(1, (1+state.probeSkew)/p.policy.ProbeBudget))))
		next.works = append(next.works, scheduler.Work{Kind: scheduler.Probe, Deadline: deadline})
	}
}

// anchorSet is the live peers closest to the node.
type anchorSet struct {
	peers     []peer.ID
	isChanged bool
}

func (a *anchorSet) contains(state *peerState) bool { return slices.Contains(a.peers, state.Info().ID) }

// isNearSelf reports whether state is an anchor if it is live.
func (p *Planner) isNearSelf(state *peerState) bool {
	return p.hasAnchors && p.table.GetAssignment(state.Peer).Contains(p.selfPosition) && p.table.Live().Assign(state.Position(), anchorCount).Contains(p.selfPosition)
}

func (p *Planner) updateAnchor(state *peerState) {
	isAnchor := state.Status() == peertable.Live && p.isNearSelf(state)
	a := &p.anchors
	if isAnchor == a.contains(state) {
		return
	}
	a.peers, a.isChanged = slices.DeleteFunc(a.peers, func(id peer.ID) bool { return id == state.Info().ID }), true
	if isAnchor {
		a.peers = append(a.peers, state.Info().ID)
	}
}
