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

// Prioritize sends keys ahead of the backlog, to the peers that lack them. It follows the UpdateKeys of their commits.
func (p *Planner) Prioritize(keys []backlog.LaneKey) {
	keys = slices.DeleteFunc(keys, func(key backlog.LaneKey) bool { return p.lane.Contains(key) || p.isDelivered(key) })
	p.addLaneKeys(keys[:min(len(keys), max(p.countFreePriorityQueueSlots(), capacity.MaxSmallCallKeys))])
}

// isDelivered reports whether all of the closest peers of key have it by the ledger.
func (p *Planner) isDelivered(key backlog.LaneKey) bool {
	if p.backlog.IsHeld(key.Position, key.Sequence) {
		return false
	}
	closest := p.table.FindNeighbors(key.Position, false).Closest
	return len(closest) > 0 && !slices.ContainsFunc(closest, func(holder *peertable.Peer) bool {
		return p.peers.get(holder).ledger.FindEntry(key.Position).Sequence < key.Sequence
	})
}

// RemoveLaneKeys takes the keys at removed out of the lane, except those that are among restored.
func (p *Planner) RemoveLaneKeys(removed []keyspace.Position, restored []backlog.LaneKey) {
	if p.lane.Len() == 0 || len(removed) == 0 {
		return
	}
	positions := make(map[keyspace.Position]bool, len(removed))
	for _, position := range removed {
		positions[position] = true
	}
	for _, key := range restored {
		delete(positions, key.Position)
	}
	p.lane.Remove(positions)
}

// countFreePriorityQueueSlots returns how many more keys the lane takes. No deficit covers
// a key before its release, so the lane holds at most what the link carries in a grace.
func (p *Planner) countFreePriorityQueueSlots() int {
	limit := float64(backlog.MaxLaneKeys)
	if rate := cmp.Or(p.estimator.GetLinkLimit(), p.limits.RecordRate); rate > 0 {
		limit = min(limit, rate*p.config.Grace.Seconds()/capacity.MinHolderCount)
	}
	return max(0, int(limit)-p.lane.Len())
}

func (p *Planner) addLaneKeys(keys []backlog.LaneKey) {
	if len(keys) > 0 {
		p.markLaneHolders(p.lane.Add(keys, p.clock.Wall()))
	}
}

// markLaneHolders schedules the holders of keys, which are sorted.
func (p *Planner) markLaneHolders(keys []backlog.LaneKey) {
	var visited keyspace.Prefix
	for index, key := range keys {
		if index == 0 || !visited.Contains(key.Position) {
			visited = p.table.EncloseHolders(key.Position.Prefix16().Prefix())
			p.table.MarkChanged(p.table.ListPeers(visited)...)
		}
	}
}

// assessLaneKeys returns the need of state for lane keys, given its other needs.
func (p *Planner) assessLaneKeys(state *peerState, others []need) (n need, isNeeded bool) {
	positions := p.lane.ListNeeded(p.getHolder(state), maxLaneChunkSize)
	keyCount := len(positions)
	if !trackSince(&state.prioritySince, p.clock.Now(), keyCount > 0) {
		return need{}, false
	}
	// The position breaks ties, so that the holders of a key get it at about the same time.
	work := scheduler.Work{Kind: scheduler.Priority, Deadline: state.prioritySince.Add(time.Duration(state.Position().Prefix16()))}
	if p.lane.WasAddedBefore(positions[0], p.clock.Wall().Add(-p.clock.Since(state.prioritySince)-p.periods.survey)) {
		// The peer replaces a holder of keys that may be findable already.
		work.Deadline = work.Deadline.Add(-p.config.Interval)
	}
	n = need{content: contentLane, work: work, recordCount: float64(keyCount), notBefore: state.priorityPacer.NotBefore()}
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
func (p *Planner) mayLaneOvertakeDiscovery() bool {
	return !p.policy.IsSessionLimited && float64(p.queue.CountWaiting(scheduler.Discovery)) > max(p.limits.DialRate*maxUnadmittedTime.Seconds(), keyspace.ReplicaCount)
}

// selectSendableNeeds returns the needs for which state may be sent records now. A few
// lane keys do not wait for a long queue of candidates, although those may take them over.
func (p *Planner) selectSendableNeeds(state *peerState, needs []need) []need {
	if len(needs) == 0 || p.maySend(state) {
		return needs
	}
	index := slices.IndexFunc(needs, func(n need) bool { return n.content == contentLane && n.recordCount <= smallChunkSize })
	if index < 0 || !p.mayLaneOvertakeDiscovery() || p.addrsDigest == 0 || p.clock.Now() < state.NotBefore() {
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
func (p *Planner) ReportRestoredKeys(keys []backlog.LaneKey) {
	var admitted []backlog.LaneKey
	now, urgentRecords := p.clock.Wall(), 0.0
	for _, key := range keys {
		p.repeated.add(key.Position)
		remove, mayHaveRecords := p.removes.FindGroup(key.RemovedBy, p.clock.Now())
		missedCount, offSlotCount := p.countRestoredHolders(key)
		if !mayHaveRecords || 2*missedCount > keyspace.ReplicaCount {
			continue
		}
		// The last slot before the remove may not have been sent yet. Until it is clear that it was, the previous one counts.
		key.Sequence = p.backlog.Sequence()
		key.ExpiresAt = p.sweep.FindLastSlot(key.Position, remove.WallTime.Add(-p.config.Grace)).Add(p.config.RecordTTL)
		if key.ExpiresAt.Add(p.config.Grace) < now {
			key.ExpiresAt = p.sweep.FindLastSlot(key.Position, remove.WallTime.Add(p.removes.Resolution)).Add(p.config.RecordTTL)
		}
		if offSlotCount >= keyspace.ReplicaCount-keyspace.FindableCount {
			// Records that renew by age were up to an interval and a grace old at the remove.
			key.ExpiresAt = min(key.ExpiresAt, max(now, remove.WallTime.Add(p.config.RecordTTL-p.config.Interval-p.config.Grace)))
		}
		if key.ExpiresAt > now.Add(2*p.config.Grace) {
			urgentRecords += float64(missedCount)
		} else if key.ExpiresAt >= now {
			urgentRecords += p.countRecords(1)
		}
		admitted = append(admitted, key)
	}
	p.addLaneKeys(p.deferExpiredKeys(admitted, urgentRecords))
}

// deferExpiredKeys sorts keys by ExpiresAt, latest first, and returns those that the lane can send in time.
//
// A key whose slot has expired may have records from a later first announcement or repair. The lane sends by position, so
// such keys are deferred behind the urgentRecords that the others need in the next grace. All together get half a grace of throughput.
func (p *Planner) deferExpiredKeys(keys []backlog.LaneKey, urgentRecords float64) []backlog.LaneKey {
	slices.SortFunc(keys, func(a, b backlog.LaneKey) int { return cmp.Compare(b.ExpiresAt, a.ExpiresAt) })
	now, expiredCount := p.clock.Wall(), int64(0)
	maxRecords := 1 + p.estimator.GetRate()*p.config.Grace.Seconds()/2
	for index, key := range keys {
		if key.ExpiresAt >= now {
			continue
		}
		usedShare := (urgentRecords + p.countRecords(expiredCount)) / maxRecords
		if expiredCount++; usedShare > 1 && expiredCount > minWindowKeys {
			return keys[:index]
		}
		keys[index].ExpiresAt = now.Add(p.config.Grace + clock.Scale(p.config.Grace/2, min(1, usedShare)))
	}
	return keys
}

// countRestoredHolders returns how many of the closest peers of a restored key may lack it, and how many renew it by age.
func (p *Planner) countRestoredHolders(key backlog.LaneKey) (missedCount, offSlotCount int) {
	for _, closest := range p.table.FindClosest(key.Position, keyspace.ReplicaCount) {
		if holder := p.getHolder(p.peers.get(closest)); holder.MayHaveMissed(key.Position, key.RemovedBy) {
			missedCount++
		} else if holder.Ledger.FindEntry(key.Position).RenewsByAge {
			offSlotCount++
		}
	}
	return missedCount, offSlotCount
}
