package planner

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// content is what a chunk carries.
type content uint8

const (
	// contentAbsent is released keys that the peer lacks.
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
	// includesAbsent is set if a need for lane keys is met by sending all released keys that the peer lacks.
	includesAbsent bool
}

// peerNeeds is all that a live peer needs.
type peerNeeds struct {
	ledger.Difference
	// missing is the peer's part of the deficit index.
	missing  keyspace.Set
	deficits scheduler.Deficits
	list     []need
	// agesAt is when further records become due by their age. maturesAt is when deferred keys are needed, or 0.
	agesAt, maturesAt clock.Instant
}

// trackSince keeps since at the time from which isPending has held, or at 0.
func (p *Planner) trackSince(since *clock.Instant, isPending bool) bool {
	if !isPending {
		*since = 0
	} else if *since == 0 {
		*since = p.clock.Now()
	}
	return isPending
}

// assessNeeds returns what a live peer without a chunk in flight needs, and updates its part of the deficits and of the release window.
func (p *Planner) assessNeeds(state *peerState) (needs peerNeeds) {
	assignment := p.table.GetAssignment(state.Peer)
	needs.agesAt = min(
		p.markAged(state, p.config.Interval-p.getRenewalLead(), p.policy.IsSessionLimited),
		// A slot that skipped fresh records and then moved, as when its region splits, would renew them too late.
		p.markAged(state, p.config.Interval+p.config.Grace/2, true))
	needs.Difference = state.ledger.Compare(assignment, p.backlog.Released())
	needs.missing = p.findMissingPositions(state, needs.Difference)
	p.setMissingPositions(state, needs.missing)
	p.deferAllowedDeficit(state, &needs)
	if !needs.missing.IsEmpty() && needs.HasAbsentKeys() {
		needs.deficits = p.deficits.Count(needs.missing, p.table.EncloseHolders(needs.missing.Bounds()), p.getRepairedKeys(state))
	}
	if p.trackSince(&state.absentSince, needs.HasAbsentKeys()) {
		needs.list = append(needs.list, p.assessAbsentKeys(state, needs))
	} else {
		state.newRecords = 0
	}
	if p.trackSince(&state.dueSince, !needs.Due.IsEmpty()) {
		needs.list = append(needs.list, p.assessRenewal(state, needs.Difference))
	}
	if n, isNeeded := p.assessLaneKeys(state, needs.list); isNeeded {
		needs.list = append(needs.list, n)
	}
	if state.addrsDigest != 0 && state.addrsDigest != p.addrsDigest && p.backlog.Saved().MayHaveKeys(assignment, 0) {
		work := scheduler.Work{Kind: scheduler.Repair, Deficit: 1, Deadline: p.clock.Now()}
		needs.list = append(needs.list, need{content: contentAddrs, work: work, recordCount: 1})
	}
	if n, isNeeded := p.assessEmptiedPositions(state); isNeeded {
		needs.list = append(needs.list, n)
	}
	p.updateQueuedRecords(state)
	if state.queuedRecords > 0 && needs.list[0].work.Kind == scheduler.Repair {
		// The floor covers the peer's new keys whatever else it lacks.
		needs.list = append(needs.list, p.assessNewKeys(state, needs.list[0].recordCount))
	}
	return needs
}

// markAged makes the records of state due at maxAge, and returns when the next ones reach it.
func (p *Planner) markAged(state *peerState, maxAge time.Duration, includesAll bool) clock.Instant {
	if sentAfter := state.ledger.MarkAged(p.clock.Wall().Add(-maxAge), includesAll); sentAfter != 0 {
		return p.clock.ConvertToInstant(sentAfter.Add(maxAge))
	}
	return clock.Never
}

// mayDefer reports whether state is young while the policy allows a deficit. It is then no extra replica.
func (p *Planner) mayDefer(state *peerState) bool {
	return p.policy.AllowedDeficit > 0 && p.table.Forecast.GetMaturityTime(state.Peer) > p.clock.Wall()
}

// deferAllowedDeficit removes from the needs of a young peer the established keys that enough other peers have.
func (p *Planner) deferAllowedDeficit(state *peerState, needs *peerNeeds) {
	if !p.mayDefer(state) || !p.backlog.Established().MayHaveKeys(needs.Missing, 0) {
		return
	}
	maturesAt, needed := p.table.Forecast.GetMaturityTime(state.Peer), keyspace.Set{}
	if !needs.missing.IsEmpty() {
		// The older peers go first: they are likelier to stay, and the visit shows whether they have left.
		isNoOlder := func(handle scheduler.Handle) bool {
			return p.table.Forecast.GetMaturityTime(p.peers.byIndex[handle.Index].Peer) >= maturesAt
		}
		holders := p.table.EncloseHolders(needs.missing.Bounds())
		needed = p.deficits.SelectAbove(needs.missing, holders, p.policy.AllowedDeficit, isNoOlder).
			Union(p.deficits.SelectAbove(needs.missing, holders, p.policy.AllowedDeficit+1, func(scheduler.Handle) bool { return true }))
	}
	if needs.Missing = needs.Missing.Intersect(needed); !p.backlog.Released().MayHaveKeys(needs.Missing, 0) {
		needs.Missing = keyspace.Set{}
	}
	needs.maturesAt = p.clock.ConvertToInstant(maturesAt)
}

// getRepairedKeys returns the keys whose deficits order the chunks of state.
// A slow peer cannot wait until keys are established: its first hours decide which of them it has.
func (p *Planner) getRepairedKeys(state *peerState) *backlog.KeyIndex {
	if p.peerSpeeds.IsSlow(p.estimator.GetRecordSeconds(state.rate)) {
		return p.backlog.Released()
	}
	return p.backlog.Established()
}

// isSlow reports whether the peer needs over a chunk time for recordCount records, and far longer than most peers.
func (p *Planner) isSlow(state *peerState, recordCount float64) bool {
	seconds := p.estimator.GetRecordSeconds(state.rate)
	return p.peerSpeeds.IsSlow(seconds) && seconds*recordCount > p.periods.chunk.Seconds()
}

func (p *Planner) assessAbsentKeys(state *peerState, needs peerNeeds) need {
	recordCount := max(1, p.backlog.Released().EstimateCount(needs.Missing), state.newRecords)
	n := need{content: contentAbsent, recordCount: recordCount}
	deficit, isSlow := needs.deficits.Highest, p.isSlow(state, recordCount)
	if isSlow {
		// Other holders lower the same deficit sooner.
		deficit = max(0, deficit-1)
	}
	switch {
	case isSlow && !p.backlog.Established().MayHaveKeys(needs.missing, 0):
		n.work = scheduler.Work{Kind: scheduler.Background, Deadline: state.absentSince.Add(p.periods.churn/2 - time.Duration(deficit)*p.periods.establish)}
	case deficit > 0:
		n.work = scheduler.Work{Kind: scheduler.Repair, Deficit: deficit, Deadline: state.absentSince}
		n.notBefore = state.absentSince.Add(clock.Scale(p.periods.churn, p.policy.GetRepairDelay(deficit)))
	case isSlow || p.policy.IsSessionLimited && p.lacksOnlyExtraReplicas(state, needs.Difference):
		n.work = scheduler.Work{Kind: scheduler.Background, Deadline: state.absentSince.Add(p.periods.churn / 2)}
	default:
		return p.assessNewKeys(state, recordCount)
	}
	return n
}

func (p *Planner) assessNewKeys(state *peerState, recordCount float64) need {
	// A trickle of keys in one region must not take the visits of all others.
	work := scheduler.Work{Kind: scheduler.NewKeys, Deadline: state.absentSince.Add(max(p.periods.maxPacing, p.getRenewalLead()/2))}
	return need{content: contentAbsent, work: work, recordCount: recordCount, notBefore: state.newKeyPacer.NotBefore()}
}

// lacksOnlyExtraReplicas reports whether state has all keys of which it is one of the closest peers.
func (p *Planner) lacksOnlyExtraReplicas(state *peerState, difference ledger.Difference) bool {
	return len(difference.New) == 0 && len(state.ledger) > 0 && p.isOnlyExtraReplica(state, difference.Missing)
}

// isOnlyExtraReplica reports whether state is one of the closest peers of no released key in positions.
func (p *Planner) isOnlyExtraReplica(state *peerState, positions keyspace.Set) bool {
	return !p.backlog.Released().MayHaveKeys(positions.Intersect(p.table.Live().Assign(state.Position(), keyspace.ReplicaCount)), 0)
}

// getRenewalLead returns for how long before the age of one interval a record is renewed by a visit that happens anyway.
func (p *Planner) getRenewalLead() time.Duration {
	if !p.policy.IsSessionLimited {
		return 0
	}
	return clock.Scale(p.periods.churn, min(0.5, 1.5/p.policy.VisitBudget))
}

// assessRenewal gives a renewal the deadline at which its records are one interval old.
func (p *Planner) assessRenewal(state *peerState, difference ledger.Difference) need {
	deadline := p.clock.ConvertToInstant(max(difference.DueSentAfter, p.getExpiry()).Add(p.config.Interval))
	n := need{content: contentDue, recordCount: p.backlog.Released().EstimateCount(difference.Due), changesAt: deadline.Add(-p.config.Interval / 4)}
	if p.policy.IsSessionLimited {
		// The queue for a visit is long, and the renewal must leave it in time.
		deadline = deadline.Add(-p.getRenewalLead() / 2)
	} else if !difference.IsDueBySlot {
		// A probe usually comes sooner, and saves the dial.
		n.notBefore = deadline.Add(p.config.Grace / 3)
	}
	switch {
	case p.policy.AreDialsScarce && p.isOnlyExtraReplica(state, difference.Due):
		// Each departure of a neighbour extends the assignment by positions whose entries may be old. Their deadline would cost a dial each time.
		n.work = scheduler.Work{Kind: scheduler.Background, Deadline: max(deadline, state.dueSince.Add(p.periods.churn/2))}
	case p.isSlow(state, n.recordCount):
		n.work = scheduler.Work{Kind: scheduler.Background, Deadline: deadline.Add(p.config.Grace / 2)}
	case p.clock.Now() < n.changesAt:
		// The slot has come early, which only evens out the load.
		n.work = scheduler.Work{Kind: scheduler.Background, Deadline: deadline}
	default:
		n.work = scheduler.Work{Kind: scheduler.Renewal, Deadline: deadline}
	}
	return n
}

// getExpiry returns the send time before which a record has expired.
func (p *Planner) getExpiry() clock.Wall { return p.clock.Wall().Add(-p.config.RecordTTL) }

// findMissingPositions returns where state lacks established keys of which it is one of the closest live peers.
func (p *Planner) findMissingPositions(state *peerState, difference ledger.Difference) (missing keyspace.Set) {
	established := p.backlog.Established()
	if p.getRepairedKeys(state).MayHaveKeys(difference.Missing, 0) {
		missing = difference.Missing
	}
	// If visits are so rare that new keys are late everywhere, they would hide the deficit of all other keys.
	areLateKeysRare := clock.Scale(p.periods.churn, 1/p.policy.VisitBudget) < 2*p.periods.establish
	for _, selection := range difference.New {
		if !areLateKeysRare || !established.MayHaveKeys(selection.Positions, selection.After) {
			continue
		}
		for _, released := range p.backlog.SelectReleased(selection.Positions) {
			if released.UpTo > selection.After && established.MayHaveKeys(released.Positions, selection.After) {
				missing = missing.Union(released.Positions)
			}
		}
	}
	if missing.IsEmpty() {
		return missing
	}
	holderCount := capacity.MinHolderCount
	if p.mayDefer(state) {
		holderCount = keyspace.ReplicaCount
	}
	return missing.Intersect(p.table.Live().Assign(state.Position(), holderCount))
}

// setMissingPositions enters missing into the deficit index, and notes whose deficits that changes.
func (p *Planner) setMissingPositions(state *peerState, missing keyspace.Set) {
	if changed := p.deficits.Set(state.handle, missing); !changed.IsEmpty() {
		p.deficits.VisitPeers(p.table.EncloseHolders(changed.Bounds()), func(handle scheduler.Handle, _ keyspace.Set) {
			if neighbor := p.peers.byIndex[handle.Index]; neighbor != state && !neighbor.isDeficitStale {
				neighbor.isDeficitStale = true
				p.dispatch.staleDeficits = append(p.dispatch.staleDeficits, neighbor)
			}
		})
	}
}

// updateQueuedRecords updates the part of the release window that state takes. A slow or stalled peer must not hold up the others.
func (p *Planner) updateQueuedRecords(state *peerState) {
	recordCount := int64(math.Ceil(state.newRecords))
	if state.IsStalled() || p.isSlow(state, state.newRecords) {
		recordCount = 0
	}
	p.releases.queuedRecords += recordCount - state.queuedRecords
	state.queuedRecords = recordCount
}
