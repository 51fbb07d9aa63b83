package planner

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// content is what a chunk carries.
type content uint8

const (
	// contentAbsent is released keys that the peer lacks, or whose records are near their expiry.
	contentAbsent content = iota
	contentDue
	contentLane
	// contentAddrs is one record with the node's new addresses. Servers store those by provider.
	contentAddrs
	// contentEmptied is no record. A batch peer deletes those of removed keys where no renewal does.
	contentEmptied
)

// need is one content that a peer needs, and its position in the order of all work.
type need struct {
	content     content
	work        scheduler.Work
	recordCount float64
	// notBefore is the earliest time at which the need is worth a visit of its own.
	notBefore clock.Instant
	// changesAt is when work becomes more urgent, or 0.
	changesAt clock.Instant
	// isPaced is set if new keys may have caused the need, so that it recurs during an ingest.
	isPaced bool
	// includesAbsent is set if a need for lane keys is met by sending all released keys that the peer lacks.
	includesAbsent bool
}

// peerNeeds is all that a live peer needs.
type peerNeeds struct {
	ledger.Difference
	// closest is the positions of which the peer is one of the closest. It is set only if it lacks keys or a renewal.
	closest keyspace.Set
	values  scheduler.ValueMap
	// newPositions is where it lacks keys that have scheduler.ValueNewKey.
	newPositions keyspace.Set
	// list begins with the needs for contentAbsent.
	list []need
	// changesAt is the next time at which the needs change without an event.
	changesAt clock.Instant
}

// trackSince keeps since at the time from which isPending has held, or at 0.
func trackSince(since *clock.Instant, now clock.Instant, isPending bool) bool {
	if !isPending {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
	return isPending
}

// compareLedger returns what state lacks of the released keys of its assignment.
func (p *Planner) compareLedger(state *peerState) ledger.Difference {
	return state.ledger.Compare(p.table.GetAssignment(state.Peer), p.backlog.Released(), p.clock.Wall().Add(-p.periods.usable))
}

// assessNeeds returns what a live peer without a chunk in flight needs, and updates its deficit and its part of the backlogs.
func (p *Planner) assessNeeds(state *peerState) (needs peerNeeds) {
	now := p.clock.Now()
	needs.changesAt = min(
		p.markAged(state, p.config.Interval-p.getRenewalLead(), p.policy.IsSessionLimited),
		// A slot that skipped fresh records and then moved, as when its region splits, would renew them too late.
		p.markAged(state, p.config.Interval+p.config.Grace/2, true))
	needs.Difference = p.compareLedger(state)
	if needs.HasAbsentKeys() || !needs.Due.IsEmpty() || !state.KeepsRecords() {
		needs.closest = p.table.AssignClosest(state.Peer, keyspace.ReplicaCount)
	}
	p.setDeficit(state, p.findDeficit(state, needs))
	if state.deficit.IsRepairable() {
		needs.values = p.valueDeficit(state, 0)
	}
	p.dropTransientRecords(state, &needs)
	if trackSince(&state.absentSince, now, needs.HasAbsentKeys()) {
		p.assessAbsentKeys(state, &needs)
	}
	if !trackSince(&state.newSince, now, !needs.newPositions.IsEmpty()) {
		state.newRecords = 0
	}
	if trackSince(&state.dueSince, now, !needs.Due.IsEmpty()) {
		needs.list = append(needs.list, p.assessRenewal(state, needs))
		needs.changesAt = min(needs.changesAt, p.clock.ConvertToInstant(needs.DueSentAfter.Add(p.periods.usable+time.Millisecond)))
	}
	if n, isNeeded := p.assessEmptiedPositions(state); isNeeded {
		needs.list = append(needs.list, n)
	}
	p.assessFloor(state, &needs)
	if n, isNeeded := p.assessLaneKeys(state, needs.list); isNeeded {
		needs.list = append(needs.list, n)
	}
	if state.addrsDigest != 0 && state.addrsDigest != p.addrsDigest && p.backlog.Saved().MayHaveKeys(p.table.GetAssignment(state.Peer), 0) {
		needs.list = append(needs.list, need{content: contentAddrs, work: scheduler.Work{Kind: scheduler.Address, Deadline: now}, recordCount: 1})
	}
	p.updateQueuedRecords(state)
	return needs
}

// markAged makes the records of state due at maxAge, and returns when the next ones reach it.
func (p *Planner) markAged(state *peerState, maxAge time.Duration, includesAll bool) clock.Instant {
	if sentAfter := state.ledger.MarkAged(p.clock.Wall().Add(-maxAge), includesAll); sentAfter != 0 {
		return p.clock.ConvertToInstant(sentAfter.Add(maxAge))
	}
	return clock.Never
}

// dropTransientRecords removes the records without value from the needs of a peer that is likely to leave soon:
// those of established keys that have scheduler.DueHolderCount holders without it.
func (p *Planner) dropTransientRecords(state *peerState, needs *peerNeeds) {
	maturesAt := p.table.Forecast.GetMaturityTime(state.Peer)
	if !p.policy.IsChurnTransient || maturesAt <= p.clock.Wall() || !p.backlog.Established().MayHaveKeys(needs.Missing, 0) {
		return
	}
	dueValue := scheduler.ComputeValue(scheduler.DueHolderCount - 1)
	needed := needs.values.SelectHighest(scheduler.ComputeValue(scheduler.DueHolderCount-2), math.Inf(1))
	if needs.values.Highest >= dueValue {
		// An older peer goes first: it is likelier to stay, and the visit shows whether it has left.
		values := p.valueDeficit(state, maturesAt)
		needed = needed.Union(values.SelectHighest(dueValue, math.Inf(1)))
	}
	if needs.Missing = needs.Missing.Intersect(needed).Intersect(needs.closest); !p.backlog.Released().MayHaveKeys(needs.Missing, 0) {
		needs.Missing = keyspace.Set{}
	}
	needs.changesAt = min(needs.changesAt, p.clock.ConvertToInstant(maturesAt))
}

// isSlow reports whether the peer needs over a chunk time for recordCount records, and far longer than most peers.
func (p *Planner) isSlow(state *peerState, recordCount float64) bool {
	seconds := p.estimator.GetRecordSeconds(state.rate)
	return p.peerSpeeds.IsSlow(seconds) && seconds*recordCount > p.periods.chunk.Seconds()
}

// assessAbsentKeys adds the needs of state for the keys that it lacks.
func (p *Planner) assessAbsentKeys(state *peerState, needs *peerNeeds) {
	needs.newPositions = p.findNewPositions(state, *needs)
	value, n := needs.values.Highest, need{content: contentAbsent, recordCount: p.backlog.Released().EstimateCount(needs.Missing)}
	for _, selection := range needs.New {
		// newRecords covers the new positions, and is more precise.
		n.recordCount += p.backlog.EstimateReleasedAfter(selection.Positions.Subtract(needs.newPositions), selection.After)
	}
	n.recordCount = max(1, n.recordCount, state.newRecords)
	if p.isSlow(state, n.recordCount) {
		if !p.backlog.Established().MayHaveKeys(state.deficit.GetPositions(), 0) {
			// The other holders are still getting these keys.
			value = 0
		}
		n.work = scheduler.Work{Kind: scheduler.SlowTransfer, Value: max(scheduler.SlowPeerDiscount*value, scheduler.ValueBackground), Deadline: state.absentSince}
		needs.list = append(needs.list, n)
		return
	}
	if value > 0 {
		n.work = scheduler.Work{Kind: scheduler.Transfer, Value: value, Deadline: state.absentSince}
		needs.list = append(needs.list, n)
	}
	n.isPaced, n.notBefore = true, state.newKeyPacer.NotBefore()
	switch {
	case !needs.newPositions.IsEmpty():
		trackSince(&state.newSince, p.clock.Now(), true)
		// A trickle of keys in one region must not take the visits of all others.
		n.work = scheduler.Work{Kind: scheduler.NewKeys, Deadline: state.newSince.Add(max(p.periods.maxPacing, p.getRenewalLead()/2))}
	case value > 0:
		return
	case p.policy.IsSessionLimited && !p.backlog.Released().MayHaveKeys(needs.GetAbsentPositions().Intersect(needs.closest), 0):
		n.work = scheduler.Work{Kind: scheduler.Transfer, Value: scheduler.ValueBackground, Deadline: state.absentSince.Add(p.periods.churn / 2)}
	default:
		n.work = scheduler.Work{Kind: scheduler.Transfer, Value: scheduler.ValueExtraReplica, Deadline: state.absentSince}
	}
	needs.list = append(needs.list, n)
}

// findNewPositions returns where state lacks keys that its record does not repair, and is one of their scheduler.DueHolderCount closest peers.
func (p *Planner) findNewPositions(state *peerState, needs peerNeeds) (positions keyspace.Set) {
	missing := needs.Missing.Intersect(needs.closest)
	if !missing.IsEmpty() {
		missing = missing.Subtract(needs.values.SelectHighest(0, math.Inf(1)))
	}
	if missing.IsEmpty() && len(needs.New) == 0 || !state.KeepsRecords() {
		return positions
	}
	first := p.table.AssignClosest(state.Peer, scheduler.DueHolderCount).Subtract(needs.values.SelectHighest(scheduler.ValueNewKey, math.Inf(1)))
	for _, selection := range append([]ledger.Selection{{Positions: missing}}, needs.New...) {
		if part := selection.Positions.Intersect(first); p.backlog.Released().MayHaveKeys(part, selection.After) {
			positions = positions.Union(part)
		}
	}
	return positions
}

// getRenewalLead returns for how long before the age of one interval a record is renewed by a visit that happens anyway.
func (p *Planner) getRenewalLead() time.Duration {
	if !p.policy.IsSessionLimited {
		return 0
	}
	return clock.Scale(p.periods.churn, min(0.5, 1.5/p.policy.VisitBudget))
}

// assessRenewal gives a renewal the deadline at which its records are one interval old.
func (p *Planner) assessRenewal(state *peerState, needs peerNeeds) need {
	deadline := p.clock.ConvertToInstant(needs.DueSentAfter.Add(p.config.Interval))
	n := need{content: contentDue, recordCount: p.backlog.Released().EstimateCount(needs.Due), changesAt: deadline.Add(-p.config.Interval / 4)}
	if !p.policy.IsSessionLimited && !needs.IsDueBySlot {
		// A probe usually comes sooner, and saves the dial.
		n.notBefore = deadline.Add(p.config.Grace / 3)
	}
	n.work = scheduler.Work{Kind: scheduler.Transfer, Value: scheduler.ValueBackground, Deadline: deadline}
	switch {
	case p.policy.AreDialsScarce && !p.backlog.Released().MayHaveKeys(needs.Due.Intersect(needs.closest), 0):
		// Each departure of a neighbour extends the assignment by positions whose entries may be old. Their deadline would cost a dial each time.
		n.work.Deadline = max(deadline, state.dueSince.Add(p.periods.churn/2))
	case p.isSlow(state, n.recordCount):
		n.work.Kind = scheduler.SlowTransfer
	case p.clock.Now() >= n.changesAt:
		// Until then the slot has come early, which only evens out the load.
		n.work.Value = scheduler.ValueRenewal
	}
	return n
}

// getExpiry returns the send time before which a record has expired.
func (p *Planner) getExpiry() clock.Wall { return p.clock.Wall().Add(-p.config.RecordTTL) }

// updateQueuedRecords updates the part of the release window that state takes. A slow or stalled peer must not hold up the others.
func (p *Planner) updateQueuedRecords(state *peerState) {
	recordCount := int64(math.Ceil(state.newRecords))
	if state.IsStalled() || p.isSlow(state, state.newRecords) {
		recordCount = 0
	}
	if recordCount < state.queuedRecords {
		p.queue.NewKeyPace.Credit(float64(state.queuedRecords - recordCount))
	}
	p.releases.queuedRecords += recordCount - state.queuedRecords
	state.queuedRecords = recordCount
}
