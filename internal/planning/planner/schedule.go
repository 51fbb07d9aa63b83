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

// peerScheduler keeps each peer's work in the scheduler's queue, and the time at which that may change.
type peerScheduler struct {
	env *environment
	// timers and probeTimers hold the times at which peers are scheduled again.
	timers      scheduler.Heap[clock.Instant]
	probeTimers scheduler.Heap[peertable.ProbeTime]
	anchors     anchorSet
	lookups     *prefix16Lookups
	workBuffer  []scheduler.Work
}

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
func (s *peerScheduler) scheduleChangedPeers() {
	for s.env.cost < maxPollCost {
		changed := s.env.table.TakeChanged()
		if changed == nil {
			return
		}
		if changed.Status() != peertable.Forgotten {
			s.schedulePeer(s.env.peers.get(changed))
		}
	}
}

// schedulePeer queues the work that a peer needs now. A peer that has a task has none, and keeps the timer of that task.
func (s *peerScheduler) schedulePeer(state *peerState) {
	next := schedule{now: s.env.clock.Now(), wakeAt: clock.Never, works: s.workBuffer[:0]}
	isLive := state.Status() == peertable.Live
	s.env.cost += schedulingCost * (1 + len(state.ledger)/2)
	if state.isValueStale, state.scheduledAt = false, next.now; isLive != state.isSavedAsLive {
		s.env.peers.markUnsaved(state)
	}
	s.updateAnchor(state)
	if !isLive {
		state.absentSince, state.newSince, state.dueSince, state.prioritySince, state.newRecords = 0, 0, 0, 0, 0
		state.setDeficit(scheduler.Deficit{})
		state.setFloorRecords(0)
		state.updateQueuedRecords()
	}
	if !isLive || state.task != nil {
		s.probeTimers.Remove(state.handle)
	}
	if state.task == nil {
		isPending := false
		switch state.Status() {
		case peertable.Candidate:
			isPending = s.scheduleCandidate(state, &next)
		case peertable.Live:
			s.scheduleTransfers(state, &next)
			s.scheduleProbe(state, &next)
		case peertable.Failed:
			if deadline, isRetried := s.env.table.PlanRetry(state.Peer); isRetried && next.isReached(state.NotBefore()) {
				next.works = append(next.works, scheduler.Work{Kind: scheduler.Retry, Deadline: deadline})
			}
		}
		s.env.table.SetPending(state.Peer, isPending)
		s.setTimer(state, next.wakeAt)
	}
	s.env.queue.Set(state.handle, next.works)
	s.workBuffer = next.works
}

func (s *peerScheduler) setTimer(state *peerState, at clock.Instant) {
	if at == clock.Never {
		s.timers.Remove(state.handle)
	} else {
		s.timers.Set(state.handle, at)
	}
}

// scheduleCandidate queues the first visit to a candidate that would hold a key
// or the node's addresses, and reports whether transfers should wait for its answer.
func (s *peerScheduler) scheduleCandidate(state *peerState, next *schedule) bool {
	assignment, saved := s.env.table.GetAssignment(state.Peer), s.env.backlog.Saved()
	// The ledger of a candidate that never answered holds only positions without keys.
	isRelevant := assignment.Contains(s.env.selfPosition) || state.ledger.Compare(assignment, saved, 0).HasAbsentKeys() ||
		state.HasAnswered() && saved.MayHaveKeys(assignment, 0) || s.env.monitor.Verifier().IsSample(state.Peer)
	if !isRelevant || !next.isReached(state.NotBefore()) {
		return false
	}
	if state.NotBefore() == 0 {
		s.env.table.Postpone(state.Peer, 0)
	}
	// Like a plain sweep, the node completes the lookup of one region after the other, and sends to it at once.
	// That region also waits for the first holders of each distant subtree, so a candidate goes with the first peer that it can displace.
	work := scheduler.Work{Kind: scheduler.Discovery, Deadline: clock.Instant(s.env.table.EncloseNeighbors(state.Peer).Start)}
	if distance, isFound := s.env.lane.FindDistance(assignment, state.Position()); isFound && !s.env.policy.IsSessionLimited {
		// The lookups of priority keys go first, closest peer first.
		work.Deadline = clock.Instant(distance) - 1<<keyspace.PositionBits
	}
	if !state.IsLikelyToAnswer() {
		// The dial draws on the retry budget, after every failed peer.
		work = scheduler.Work{Kind: scheduler.Retry, Deadline: state.NotBefore().Add(2 * s.env.config.Interval)}
	}
	next.works = append(next.works, work)
	return work.Kind == scheduler.Discovery
}

// scheduleTransfers queues a live peer for each of its needs.
func (s *peerScheduler) scheduleTransfers(state *peerState, next *schedule) {
	needs := state.assessNeeds()
	next.isReached(needs.changesAt)
	if len(needs.list) == 0 || !next.isReached(state.NotBefore()) {
		return
	}
	for _, n := range state.selectSendableNeeds(needs.list) {
		if next.isReached(n.changesAt); next.isReached(n.notBefore) {
			next.works = append(next.works, n.work)
		}
		if (n.work.Kind == scheduler.NewKeys || n.content == contentAbsent && n.work.Value > scheduler.ValueBackground) && len(state.ledger) == 0 && s.env.policy.IsSessionLimited {
			// The lookup of a region is stale by the time that all others are done.
			next.works = append(next.works, scheduler.Work{Kind: scheduler.Discovery, Deadline: clock.Instant(state.Position())})
		}
	}
}

// maySend reports whether the node has an address to announce, and state is neither in a backoff nor waiting for a candidate.
func (state *peerState) maySend() bool {
	return state.env.addrsDigest != 0 && state.env.clock.Now() >= state.NotBefore() && (state.isWorthExcessRecords() || !state.env.table.WaitForCandidates(state.Peer))
}

// isWorthExcessRecords reports whether the records that pending candidates may take over from state cost less than a second dial.
func (state *peerState) isWorthExcessRecords() bool {
	const maxExcessFactor = 3
	if state.task == nil || !state.env.policy.AreDialsScarce || state.env.estimator.IsLinkSaturated() {
		return false
	}
	peerCount := max(state.env.table.Exploration.EstimateSize(), len(state.env.table.Live())+state.env.queue.CountWaiting(scheduler.Discovery))
	return state.env.table.GetAssignment(state.Peer).Fraction()*float64(peerCount) < float64(maxExcessFactor*state.env.policy.HolderCount)
}

// scheduleProbe queues the next probe of a live peer that should hold a key or the node's addresses.
func (s *peerScheduler) scheduleProbe(state *peerState, next *schedule) {
	assignment := s.env.table.GetAssignment(state.Peer)
	isProbed := assignment.Contains(s.env.selfPosition) || s.env.backlog.Saved().MayHaveKeys(assignment, 0)
	isAnchorDue := s.anchors.contains(state) && next.isReached(state.LastAnswer().Add(anchorPeriod))
	isDue := trackSince(&state.probeDueSince, s.env.clock.Now(), isProbed && (state.nextProbe <= s.env.probes.Now() || isAnchorDue || s.lookups.isRequested(state)))
	if isProbed && !isDue {
		s.probeTimers.Set(state.handle, state.nextProbe)
	} else {
		s.probeTimers.Remove(state.handle)
	}
	if isDue {
		// A probe goes before transfers only as often as the visit budget allows.
		deadline := max(state.probeDueSince.Add(s.env.probes.Period()/16), state.LastAnswer().Add(clock.Scale(s.env.periods.churn, min(1, (1+state.probeSkew)/s.env.policy.ProbeBudget))))
		if !s.env.probes.IsStaggered(state.nextProbe) {
			// After a departure alarm the answer is outdated, however recent it is.
			deadline = state.LastAnswer().Add(-s.env.config.Grace / scheduler.LateProbesPerGrace)
		}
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
func (state *peerState) isNearSelf() bool {
	return state.env.hasAnchors && state.env.table.GetAssignment(state.Peer).Contains(state.env.selfPosition) && state.env.table.Live().Assign(state.Position(), anchorCount).Contains(state.env.selfPosition)
}

func (s *peerScheduler) updateAnchor(state *peerState) {
	isAnchor := state.Status() == peertable.Live && state.isNearSelf()
	a := &s.anchors
	if isAnchor == a.contains(state) {
		return
	}
	a.peers, a.isChanged = slices.DeleteFunc(a.peers, func(id peer.ID) bool { return id == state.Info().ID }), true
	if isAnchor {
		a.peers = append(a.peers, state.Info().ID)
	}
}
