package planner

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// floorHolderCount is the deliveries per interval that the floor needs, and one for a newcomer that was not known yet.
const floorHolderCount = keyspace.FindableCount + 1

// floorState is one peer's part of the floor.
type floorState struct {
	// recordCount is that of its scheduler.Floor work, or 0.
	recordCount float64
	// Until coveredUntil, other peers' deliveries meet the floor at the positions covered.
	covered      keyspace.Set
	coveredUntil clock.Instant
}

// assessFloor adds a need with the deadline by which the floor needs the records of the other needs, unless other peers meet it.
func (state *peerState) assessFloor(needs *peerNeeds) {
	floor, now, recordCount := &state.floor, state.env.clock.Now(), 0.0
	first := need{work: scheduler.Work{Kind: scheduler.Floor, Deadline: clock.Never}}
	positions := needs.GetAbsentPositions().Union(needs.Due).Intersect(needs.closest)
	for index, n := range needs.list {
		if deadline := state.findFloorDeadline(*needs, n.content); deadline != clock.Never && (index == 0 || n.content != contentAbsent) {
			if recordCount += n.recordCount; deadline < first.work.Deadline {
				first.content, first.recordCount, first.work.Deadline = n.content, n.recordCount, deadline
			}
		}
	}
	if recordCount > 0 && !state.canPrune && !state.env.policy.IsSessionLimited {
		// A batch peer deletes removed keys at its renewals, and with rare visits the closest peers are uncertain.
		if !positions.Subtract(floor.covered).IsEmpty() {
			floor.coveredUntil = 0
		}
		first.work.Deadline = max(first.work.Deadline, floor.coveredUntil)
		if now >= floor.coveredUntil.Add(-state.env.config.Grace/2) && state.env.queue.GetValue(first.work) == scheduler.ValueFloor {
			until := max(now, first.work.Deadline).Add(state.env.config.Grace)
			cutoff := state.env.clock.Wall().Add(until.Sub(now) - state.env.config.Interval - state.env.config.Grace/2)
			if state.selectBelowFloor(positions, cutoff, false).IsEmpty() {
				floor.covered, floor.coveredUntil = positions, until
			}
		}
		if reviewAt := floor.coveredUntil.Add(-state.env.config.Grace / 2); now < reviewAt {
			recordCount, needs.changesAt = 0, min(needs.changesAt, reviewAt)
		}
	}
	if state.setFloorRecords(recordCount); recordCount > 0 {
		needs.list = append(needs.list, first)
	}
}

// setFloorRecords sets the part of the floor's backlog that state has. Any transfer that lowers it, also a repair, counts toward the pace.
func (state *peerState) setFloorRecords(recordCount float64) {
	if recordCount < state.floor.recordCount {
		state.env.queue.FloorPace.Credit(state.floor.recordCount - recordCount)
	}
	state.env.floorRecords, state.floor.recordCount = max(0, state.env.floorRecords+recordCount-state.floor.recordCount), recordCount
}

// findFloorDeadline returns the time by which the floor may need content from state, or clock.Never.
func (state *peerState) findFloorDeadline(needs peerNeeds, content content) clock.Instant {
	released, interval, deadline := state.env.backlog.Released(), state.env.config.Interval, clock.Never
	switch {
	case content == contentEmptied:
		return state.emptiedSince.Add(state.env.periods.churn / 2)
	case content == contentAbsent && released.MayHaveKeys(needs.GetAbsentPositions().Intersect(needs.closest), 0):
		return max(state.absentSince, state.env.faultEndedAt).Add(interval * 3 / 4)
	case content == contentAbsent:
		return clock.Never
	}
	due := needs.Due
	if !state.canPrune {
		due = due.Intersect(needs.closest)
	}
	for _, e := range state.ledger {
		if !e.Due || !released.MayHaveKeys(e.Positions.Intersect(due), 0) {
			continue
		}
		if endsAt := state.env.clock.ConvertToInstant(e.SentAfter.Add(interval + state.env.config.Grace)); endsAt > state.dueSince || state.needsPrune(e.SentAfter) {
			// Where visits are rare, the queue for one is long.
			deadline = min(deadline, endsAt.Add(-state.env.config.Grace*3/4-state.env.getRenewalLead()/2))
		} else {
			// The record stopped counting for the floor before the node could renew it.
			deadline = min(deadline, state.dueSince.Add(interval/2))
		}
	}
	if state.needsPrune(needs.DueSentAfter) {
		// Removed keys are deleted within an interval, also after a fault.
		return deadline
	}
	// The floor covers only periods without a fault of the node.
	return max(deadline, state.env.faultEndedAt.Add(interval-state.env.getRenewalLead()/2))
}

// selectBelowFloor returns the part of positions that fewer than floorHolderCount peers were sent after cutoff while they were among the closest.
// If includesAssigned is set, the older records of live holders count too, because they are about to be renewed.
func (state *peerState) selectBelowFloor(positions keyspace.Set, cutoff clock.Wall, includesAssigned bool) keyspace.Set {
	var sentTo []keyspace.Set
	bounds := positions.Bounds().Range()
	for _, known := range state.listNeighbors(positions) {
		if !known.HasAnswered() || !known.KeepsRecords() || !state.env.peers.mayHaveRecords(known, bounds) {
			continue
		}
		neighbor := state.env.peers.get(known)
		state.env.cost += 2 + len(neighbor.ledger)
		sent := neighbor.ledger.Select(func(e ledger.Entry) bool { return e.Sequence > 0 && e.SentAfter >= cutoff })
		if includesAssigned && known.Status() == peertable.Live {
			sent = sent.Union(neighbor.ledger.Select(func(e ledger.Entry) bool { return e.Sequence > 0 }).Intersect(state.env.table.GetAssignment(known)))
		}
		sentTo = append(sentTo, sent.Intersect(positions).Subtract(neighbor.extraReplica))
	}
	return positions.Subtract(keyspace.SelectShared(sentTo, floorHolderCount))
}

// recordExtraReplicaPositions notes for which of positions, whose keys state has just acknowledged, it is not one of the closest peers.
func (state *peerState) recordExtraReplicaPositions(positions keyspace.Set) {
	if !positions.IsEmpty() {
		closest := state.env.table.Live().Assign(state.Position(), keyspace.ReplicaCount)
		state.extraReplica = state.extraReplica.Union(positions).Subtract(positions.Intersect(closest))
	}
}

// markPromotedExtraReplicas makes the records that state got as an extra replica due where the floor depends on them.
// The floor counts only deliveries to the closest peers, and those become too few where many more holders leave than join.
func (state *peerState) markPromotedExtraReplicas() {
	if promoted := state.extraReplica.Intersect(state.env.table.Live().Assign(state.Position(), floorHolderCount)); !promoted.IsEmpty() {
		cutoff := state.env.clock.Wall().Add(-state.env.config.Interval)
		state.ledger.Backdate(state.selectBelowFloor(promoted, cutoff, true), cutoff)
	}
}
