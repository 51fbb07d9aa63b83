package planner

import (
	"cmp"
	"slices"

	"github.com/keysweep/keysweep/internal/backlog"
	"github.com/keysweep/keysweep/internal/clock"
	"github.com/keysweep/keysweep/internal/keyspace"
)

// Prioritize sends keys ahead of the backlog, to the peers that lack them. It follows the UpdateKeys of their commits.
func (p *Planner) Prioritize(keys []backlog.LaneKey) {
	if len(keys) > 0 {
		p.markLaneHolders(p.lane.Add(keys, p.clock.Wall()))
	}
}

// markLaneHolders schedules the holders of keys, which are sorted.
func (p *Planner) markLaneHolders(keys []backlog.LaneKey) {
	var visited keyspace.Prefix
	for index, key := range keys {
		if index == 0 || !visited.Contains(key.Position) {
			visited = p.table.EncloseHolders(key.Position.Bucket().Prefix())
			p.table.MarkChanged(p.table.ListPeers(visited)...)
		}
	}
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
	p.Prioritize(p.deferExpiredKeys(admitted, urgentRecords))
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
