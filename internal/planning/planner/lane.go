package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// keysPerStep is the keys whose holders a long call examines between two calls of its yield function, which may apply events.
const keysPerStep = 256

// Prioritize sends keys ahead of the backlog, to the peers that lack them. It follows the UpdateKeys of their commits.
func (p *Planner) Prioritize(keys []backlog.LaneKey, yield func()) {
	needed := keys[:0]
	for index, key := range keys {
		if index%keysPerStep == keysPerStep-1 {
			yield()
		}
		if !p.env.lane.Contains(key) && !p.env.isDelivered(key) {
			needed = append(needed, key)
		}
	}
	p.env.addLaneKeys(needed[:min(len(needed), max(p.env.countFreePriorityQueueSlots(), capacity.MaxSmallCallKeys))])
}

// isDelivered reports whether all of the closest peers of key have it by the ledger.
func (env *environment) isDelivered(key backlog.LaneKey) bool {
	if env.backlog.IsHeld(key.Position, key.Sequence) {
		return false
	}
	closest := env.table.FindNeighbors(key.Position, false).Closest
	return len(closest) > 0 && !slices.ContainsFunc(closest, func(holder *peertable.Peer) bool {
		return env.peers.get(holder).ledger.FindEntry(key.Position).Sequence < key.Sequence
	})
}

// RemoveLaneKeys takes the keys at removed out of the lane, except those that are among restored.
func (p *Planner) RemoveLaneKeys(removed []keyspace.Position, restored []backlog.LaneKey) {
	if p.env.lane.Len() == 0 || len(removed) == 0 {
		return
	}
	positions := make(map[keyspace.Position]bool, len(removed))
	for _, position := range removed {
		positions[position] = true
	}
	for _, key := range restored {
		delete(positions, key.Position)
	}
	p.env.lane.Remove(positions)
}

// countFreePriorityQueueSlots returns how many more keys the lane takes. No deficit covers
// a key before its release, so the lane holds at most what the link carries in a grace.
func (env *environment) countFreePriorityQueueSlots() int {
	limit := float64(backlog.MaxLaneKeys)
	if rate := cmp.Or(env.estimator.GetLinkLimit(), env.limits.RecordRate); rate > 0 {
		limit = min(limit, rate*env.config.Grace.Seconds()/capacity.DefaultHolderCount)
	}
	return max(0, int(limit)-env.lane.Len())
}

func (env *environment) addLaneKeys(keys []backlog.LaneKey) {
	if len(keys) > 0 {
		env.markLaneHolders(env.lane.Add(keys, env.clock.Wall()))
	}
}

// markLaneHolders schedules the holders of keys, which are sorted.
func (env *environment) markLaneHolders(keys []backlog.LaneKey) {
	var visited keyspace.Prefix
	for index, key := range keys {
		if index == 0 || !visited.Contains(key.Position) {
			visited = env.table.EncloseHolders(key.Position.Prefix16().Prefix())
			env.table.MarkChanged(env.table.ListPeers(visited)...)
		}
	}
}

// assessLaneKeys returns the need of state for lane keys, given its other needs.
func (state *peerState) assessLaneKeys(others []need) (n need, isNeeded bool) {
	positions := state.env.lane.ListNeeded(state.getHolder(), maxLaneChunkSize)
	keyCount := len(positions)
	if !trackSince(&state.prioritySince, state.env.clock.Now(), keyCount > 0) {
		return need{}, false
	}
	// The position breaks ties, so that the holders of a key get it at about the same time.
	work := scheduler.Work{Kind: scheduler.Priority, Deadline: state.prioritySince.Add(time.Duration(state.Position().Prefix16()))}
	if state.env.lane.WasAddedBefore(positions[0], state.env.clock.Wall().Add(-state.env.clock.Since(state.prioritySince)-state.env.periods.survey)) {
		// The peer replaces a holder of keys that may be findable already.
		work.Deadline = work.Deadline.Add(-state.env.config.Interval)
	}
	n = need{content: contentLane, work: work, recordCount: float64(keyCount), notBefore: state.priorityPacer.NotBefore()}
	if slices.ContainsFunc(positions, state.env.lane.IsMarked) {
		n.notBefore = min(n.notBefore, state.LastAnswer().Add(state.env.periods.maxMarkedPacing))
	}
	if len(others) > 0 && others[0].content == contentAbsent {
		absentCount := others[0].recordCount
		fitsOneChunk := state.keyLimit == 0 || absentCount <= float64(state.keyLimit)
		if fitsOneChunk && absentCount < float64(smallChunkSize+3*keyCount) {
			n.includesAbsent, n.recordCount = true, max(n.recordCount, absentCount)
		}
	}
	state.laneRecords = n.recordCount
	return n, true
}

// mayLaneOvertakeDiscovery reports whether many candidates wait for the dial rate, while that allows visits for a few keys.
func (env *environment) mayLaneOvertakeDiscovery() bool {
	return !env.policy.IsSessionLimited && float64(env.queue.CountWaiting(scheduler.Discovery)) > max(env.limits.DialRate*maxUnadmittedTime.Seconds(), keyspace.ReplicaCount)
}

// selectSendableNeeds returns the needs for which state may be sent records now. A few
// lane keys wait for no candidate if the peer has records, or if the queue of candidates is long, although those may take them over.
func (state *peerState) selectSendableNeeds(needs []need) []need {
	if len(needs) == 0 || state.maySend() {
		return needs
	}
	index := slices.IndexFunc(needs, func(n need) bool { return n.content == contentLane && n.recordCount <= smallChunkSize })
	// A peer that has records stays a holder of nearly all of its keys, and a candidate that drops packets is late only after seconds.
	isKnownHolder := len(state.ledger) > 0 && !state.env.policy.IsSessionLimited
	if index < 0 || !isKnownHolder && !state.env.mayLaneOvertakeDiscovery() || state.env.addrsDigest == 0 || state.env.clock.Now() < state.NotBefore() {
		return nil
	}
	needs[index].includesAbsent = false
	return needs[index : index+1]
}

// ReportRestoredKeys reports keys that were removed and saved again, with their
// Position and RemovedBy. It follows the UpdateKeys of their commits.
//
// A key that most of its holders may still have goes at once to the others, and
// to all shortly before its records expire. Churn does not make any other key findable, so those wait for their release.
func (p *Planner) ReportRestoredKeys(keys []backlog.LaneKey, yield func()) {
	var admitted []backlog.LaneKey
	now, urgentRecords := p.env.clock.Wall(), 0.0
	for _, key := range keys {
		p.env.repeated.add(key.Position)
	}
	for index, key := range keys {
		if index%keysPerStep == keysPerStep-1 {
			yield()
		}
		remove, mayHaveRecords := p.env.removes.FindGroup(key.RemovedBy, p.env.clock.Now())
		missedCount, offSlotCount := p.env.countRestoredHolders(key)
		if !mayHaveRecords || 2*missedCount > keyspace.ReplicaCount {
			continue
		}
		// The last slot before the remove may not have been sent yet. Until it is clear that it was, the previous one counts.
		key.Sequence = p.env.backlog.Sequence()
		key.ExpiresAt = p.env.sweep.FindLastSlot(key.Position, remove.WallTime.Add(-p.env.config.Grace)).Add(p.env.config.RecordTTL)
		if key.ExpiresAt.Add(p.env.config.Grace) < now {
			key.ExpiresAt = p.env.sweep.FindLastSlot(key.Position, remove.WallTime.Add(p.env.removes.Resolution)).Add(p.env.config.RecordTTL)
		}
		if offSlotCount >= keyspace.ReplicaCount-keyspace.FindableCount {
			// Records that renew by age were up to an interval and a grace old at the remove.
			key.ExpiresAt = min(key.ExpiresAt, max(now, remove.WallTime.Add(p.env.config.RecordTTL-p.env.config.Interval-p.env.config.Grace)))
		}
		if key.ExpiresAt > now.Add(2*p.env.config.Grace) {
			urgentRecords += float64(missedCount)
		} else if key.ExpiresAt >= now {
			urgentRecords += p.env.countRecords(1)
		}
		admitted = append(admitted, key)
	}
	p.env.addLaneKeys(p.env.deferExpiredKeys(admitted, urgentRecords))
}

// deferExpiredKeys sorts keys by ExpiresAt, latest first, and returns those that the lane can send in time.
//
// A key whose slot has expired may have records from a later first announcement or repair. The lane sends by position, so
// such keys are deferred behind the urgentRecords that the others need in the next grace. All together get half a grace of throughput.
func (env *environment) deferExpiredKeys(keys []backlog.LaneKey, urgentRecords float64) []backlog.LaneKey {
	slices.SortFunc(keys, func(a, b backlog.LaneKey) int { return cmp.Compare(b.ExpiresAt, a.ExpiresAt) })
	now, expiredCount := env.clock.Wall(), int64(0)
	maxRecords := 1 + env.estimator.GetRate()*env.config.Grace.Seconds()/2
	for index, key := range keys {
		if key.ExpiresAt >= now {
			continue
		}
		usedShare := (urgentRecords + env.countRecords(expiredCount)) / maxRecords
		if expiredCount++; usedShare > 1 && expiredCount > minWindowKeys {
			return keys[:index]
		}
		keys[index].ExpiresAt = now.Add(env.config.Grace + clock.Scale(env.config.Grace/2, min(1, usedShare)))
	}
	return keys
}

// countRestoredHolders returns how many of the closest peers of a restored key may lack it, and how many renew it by age.
func (env *environment) countRestoredHolders(key backlog.LaneKey) (missedCount, offSlotCount int) {
	for _, closest := range env.table.FindClosest(key.Position, keyspace.ReplicaCount) {
		if holder := env.peers.get(closest).getHolder(); holder.MayHaveMissed(key.Position, key.RemovedBy) {
			missedCount++
		} else if holder.Ledger.FindEntry(key.Position).RenewsByAge {
			offSlotCount++
		}
	}
	return missedCount, offSlotCount
}
