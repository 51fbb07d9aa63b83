package planner

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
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
func (state *peerState) compareLedger() ledger.Difference {
	return state.ledger.Compare(state.env.table.GetAssignment(state.Peer), state.env.backlog.Released(), state.env.clock.Wall().Add(-state.env.periods.usable))
}

// assessNeeds returns what a live peer without a chunk in flight needs, and updates its deficit and its part of the backlogs.
func (state *peerState) assessNeeds() (needs peerNeeds) {
	state.enterPresumedRecords()
	now := state.env.clock.Now()
	needs.changesAt = min(
		state.markAged(state.env.config.Interval-state.env.getRenewalLead(), state.env.policy.IsSessionLimited),
		// A slot that skipped fresh records and then moved, as when its region splits, would renew them too late.
		state.markAged(state.env.config.Interval+state.env.config.Grace/2, true))
	needs.Difference = state.compareLedger()
	if needs.HasAbsentKeys() || !needs.Due.IsEmpty() || !state.KeepsRecords() {
		needs.closest = state.env.table.AssignClosest(state.Peer, keyspace.ReplicaCount)
	}
	state.setDeficit(state.findDeficit(needs))
	if state.deficit.IsRepairable() {
		needs.values = state.valueDeficit()
	}
	state.dropRedundantRecords(&needs)
	state.owed = state.env.countOwedRecords(needs.Difference)
	if trackSince(&state.absentSince, now, needs.HasAbsentKeys()) {
		state.assessAbsentKeys(&needs)
	}
	if !trackSince(&state.newSince, now, !needs.newPositions.IsEmpty()) && needs.values.Highest < scheduler.ValueNewKey {
		state.newRecords = 0
	}
	if trackSince(&state.dueSince, now, !needs.Due.IsEmpty()) {
		needs.list = append(needs.list, state.assessRenewal(needs))
		needs.changesAt = min(needs.changesAt, state.env.clock.ConvertToInstant(needs.DueSentAfter.Add(state.env.periods.usable+time.Millisecond)))
	}
	if n, isNeeded := state.assessEmptiedPositions(); isNeeded {
		needs.list = append(needs.list, n)
	}
	state.assessFloor(&needs)
	if n, isNeeded := state.assessLaneKeys(needs.list); isNeeded {
		needs.list = append(needs.list, n)
	}
	if state.addrsDigest != 0 && state.addrsDigest != state.env.addrsDigest && state.env.backlog.Saved().MayHaveKeys(state.env.table.GetAssignment(state.Peer), 0) {
		needs.list = append(needs.list, need{content: contentAddrs, work: scheduler.Work{Kind: scheduler.Address, Deadline: now}, recordCount: 1})
	}
	state.updateQueuedRecords()
	return needs
}

// markAged makes the records of state due at maxAge, and returns when the next ones reach it.
func (state *peerState) markAged(maxAge time.Duration, includesAll bool) clock.Instant {
	if sentAfter := state.ledger.MarkAged(state.env.clock.Wall().Add(-maxAge), includesAll); sentAfter != 0 {
		return state.env.clock.ConvertToInstant(sentAfter.Add(maxAge))
	}
	return clock.Never
}

// dropRedundantRecords removes from the needs of state the established keys that have enough holders without it.
// One of a key's closest peers may lack it at capacity.ReducedHolderCount, and a further one if it is likely to leave soon.
func (state *peerState) dropRedundantRecords(needs *peerNeeds) {
	policy, allowedCount := state.env.policy, 0
	if policy.HolderCount == capacity.ReducedHolderCount {
		allowedCount++
	}
	if maturesAt := state.env.table.Forecast.GetMaturityTime(state.Peer); policy.IsChurnTransient && !policy.AreProbesCostly && maturesAt > state.env.clock.Wall() {
		allowedCount, needs.changesAt = allowedCount+1, min(needs.changesAt, state.env.clock.ConvertToInstant(maturesAt))
	}
	if allowedCount == 0 || !state.env.backlog.Established().MayHaveKeys(needs.Missing, 0) {
		return
	}
	if needs.Missing = state.selectNeededPositions(needs.Missing.Intersect(needs.closest), allowedCount); !state.env.backlog.Released().MayHaveKeys(needs.Missing, 0) {
		needs.Missing = keyspace.Set{}
	}
}

// isSlow reports whether the peer needs over a chunk time for recordCount records, and far longer than most peers.
func (state *peerState) isSlow(recordCount float64) bool {
	seconds := state.env.estimator.GetRecordSeconds(state.rate)
	return state.env.peerSpeeds.IsSlow(seconds) && seconds*recordCount > state.env.periods.chunk.Seconds()
}

// assessAbsentKeys adds the needs of state for the keys that it lacks.
func (state *peerState) assessAbsentKeys(needs *peerNeeds) {
	needs.newPositions = state.findNewPositions(*needs)
	value, n := needs.values.Highest, need{content: contentAbsent, recordCount: state.owed.missingCount}
	for _, selection := range needs.New {
		// newRecords covers the new positions, and is more precise.
		n.recordCount += state.env.backlog.EstimateReleasedAfter(selection.Positions.Subtract(needs.newPositions), selection.After)
	}
	n.recordCount = max(1, n.recordCount, state.newRecords)
	if state.isSlow(n.recordCount) {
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
		trackSince(&state.newSince, state.env.clock.Now(), true)
		// A trickle of keys in one region must not take the visits of all others.
		n.work = scheduler.Work{Kind: scheduler.NewKeys, Deadline: state.newSince.Add(max(state.env.periods.maxPacing, state.env.getRenewalLead()/2))}
	case value > 0:
		return
	case state.env.policy.IsSessionLimited && !state.env.backlog.Released().MayHaveKeys(needs.GetAbsentPositions().Intersect(needs.closest), 0):
		n.work = scheduler.Work{Kind: scheduler.Transfer, Value: scheduler.ValueBackground, Deadline: state.absentSince.Add(state.env.periods.churn / 2)}
	default:
		n.work = scheduler.Work{Kind: scheduler.Transfer, Value: scheduler.ValueExtraReplica, Deadline: state.absentSince}
	}
	needs.list = append(needs.list, n)
}

// findNewPositions returns where state lacks keys that its record does not repair, and is one of their first scheduler.DueHolderCount holders.
// With Policy.FillsAllHolders it is wherever no repair has a higher value.
func (state *peerState) findNewPositions(needs peerNeeds) (positions keyspace.Set) {
	first, fillsAllHolders := needs.closest, state.env.policy.FillsAllHolders
	if fillsAllHolders {
		first = state.env.table.GetAssignment(state.Peer)
	}
	missing := needs.Missing.Intersect(first)
	if !missing.IsEmpty() && !fillsAllHolders {
		missing = missing.Subtract(needs.values.SelectHighest(0, math.Inf(1)))
	}
	if len(needs.New) == 0 && !state.env.backlog.Released().MayHaveKeys(missing, 0) || !state.KeepsRecords() {
		return positions
	}
	// At capacity.ReducedHolderCount one of the closest peers is usually left out, so all others are needed.
	if !fillsAllHolders && state.env.policy.HolderCount != capacity.ReducedHolderCount {
		first = state.assignDueHolder(needs.closest)
	}
	first = first.Subtract(needs.values.SelectHighest(scheduler.ValueNewKey, math.Inf(1)))
	for _, selection := range append([]ledger.Selection{{Positions: missing}}, needs.New...) {
		if part := selection.Positions.Intersect(first); state.env.backlog.Released().MayHaveKeys(part, selection.After) {
			positions = positions.Union(part)
		}
	}
	return positions
}

// assessRenewal gives a renewal the deadline at which its records are one interval old.
func (state *peerState) assessRenewal(needs peerNeeds) need {
	deadline := state.env.clock.ConvertToInstant(needs.DueSentAfter.Add(state.env.config.Interval))
	n := need{content: contentDue, recordCount: state.owed.dueCount, changesAt: deadline.Add(-state.env.config.Interval / 4)}
	if !state.env.policy.IsSessionLimited && !needs.IsDueBySlot {
		// A probe usually comes sooner, and saves the dial.
		n.notBefore = deadline.Add(state.env.config.Grace / 3)
	}
	n.work = scheduler.Work{Kind: scheduler.Transfer, Value: scheduler.ValueBackground, Deadline: deadline}
	switch {
	case state.env.policy.AreDialsScarce && !state.env.backlog.Released().MayHaveKeys(needs.Due.Intersect(needs.closest), 0):
		// Each departure of a neighbour extends the assignment by positions whose entries may be old. Their deadline would cost a dial each time.
		n.work.Deadline = max(deadline, state.dueSince.Add(state.env.periods.churn/2))
	case state.isSlow(n.recordCount):
		n.work.Kind = scheduler.SlowTransfer
	case state.needsPrune(needs.DueSentAfter):
		// The renewal deletes removed keys, so it takes turns with the new keys.
		n.work.Value = scheduler.ValueNewKey
	case state.env.clock.Now() >= n.changesAt:
		// Until then the slot has come early, which only evens out the load.
		n.work.Value = scheduler.ValueRenewal
	}
	return n
}

// updateQueuedRecords updates the part of the release window that state takes. A slow or stalled peer must not hold up the others.
func (state *peerState) updateQueuedRecords() {
	recordCount := int64(math.Ceil(state.newRecords))
	if state.IsStalled() || state.isSlow(state.newRecords) {
		recordCount = 0
	}
	if recordCount < state.queuedRecords {
		state.env.queue.NewKeyPace.Credit(float64(state.queuedRecords - recordCount))
	}
	state.env.queuedRecords += recordCount - state.queuedRecords
	state.queuedRecords = recordCount
}
