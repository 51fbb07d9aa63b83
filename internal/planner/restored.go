package planner

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// RestoredKey is a key that was removed and saved again. Most of its holders
// may still have its record, so the others get it as an express key.
type RestoredKey struct {
	Position keyspace.Position
	// SavedBy is the commit that had saved the key before, and RemovedBy is the one that removed it.
	SavedBy, RemovedBy Sequence
}

// planRestore adds to transfer the restored keys that earlier transfers to state omitted.
//
// They join its gap only at their deadline. Earlier, most positions would have
// the highest risk, which would hide the risk of the keys that were never removed.
func (p *Planner) planRestore(state *peerState, transfer *Transfer) {
	if p.express.restored.countEntries(state.assignment) == 0 {
		return
	}
	omissions, cellLength, deadline := listOmissions(state), getCellLength(state), never
	selections := p.selectExpressKeys(state, omissions.getPositions().Intersect(state.assignment))
	for _, selection := range selections {
		for entries := range p.express.restored.selectEntries(selection.Positions) {
			for index := 0; index < len(entries); index++ {
				r := &entries[index]
				if r.deadline >= max(deadline, p.now+1) || r.upTo <= selection.After || !r.mayBeOmitted(omissions) {
					continue
				}
				if deadline = min(deadline, r.deadline); r.deadline <= p.now {
					cell := keyspace.NewPrefix(r.position, cellLength).Range()
					transfer.restoreGap = transfer.restoreGap.Union(cell.Set().Intersect(selection.Positions))
					index = entries.searchAfter(cell.Last) - 1
				}
			}
		}
	}
	if deadline != never {
		transfer.Express, transfer.restoreDeadline = selections, deadline
	}
}

// restoreCandidate is a restored key that may become an express key.
type restoreCandidate struct {
	restoredEntry
	// omittedCount is how many of its closest peers certainly lack it.
	omittedCount int
}

// rankRestoredKeys returns the keys whose records most of their closest peers may still hold, those with the most holders first.
// Churn does not make the others findable, so they can wait for their release like new keys.
func (p *Planner) rankRestoredKeys(keys []RestoredKey) (candidates []restoreCandidate) {
	for _, key := range keys {
		remove := p.removes.findGroup(key.RemovedBy)
		c := restoreCandidate{restoredEntry: restoredEntry{position: key.Position, removedAt: remove.first, upTo: p.keys.sequence, deadline: p.now + p.config.Grace/2}}
		c.untrusted = key.SavedBy > remove.releasedUpTo || p.mayExpireOutOfOrder(key, remove)
		for _, state := range p.table.findClosest(key.Position) {
			if _, lacks := state.omissions.checkKey(key.Position, remove.last); lacks {
				c.omittedCount++
			}
		}
		if 2*c.omittedCount <= keyspace.ReplicaCount && p.now-remove.last < p.config.RecordTTL {
			candidates = append(candidates, c)
		}
	}
	slices.SortStableFunc(candidates, func(a, b restoreCandidate) int { return a.omittedCount - b.omittedCount })
	return candidates
}

// admitRestoredKeys returns the candidates that may be findable, and as many others as the budget allows.
// Only the rest of the budget sends untrusted keys to every holder.
func (p *Planner) admitRestoredKeys(candidates []restoreCandidate) (admitted []restoredEntry) {
	budget := &p.express.restoredBudget
	// A burst may be as large as the node delivers in a grace.
	// The window alone would understate that, because it shrinks while repairs take the throughput.
	room := p.drainBucket(budget) + float64(max(p.getWindowSize(), p.getPeakWindowSize()))*float64(p.config.Grace/p.periods.delivery)
	takeRecords := func(recordCount int, required bool) bool {
		cost := float64(recordCount) / HolderCount
		if cost > room && !required {
			return false
		}
		room, budget.keyCount = room-cost, budget.keyCount+cost
		return true
	}
	for _, c := range candidates {
		// About one more peer joins until the deadline.
		if takeRecords(c.omittedCount+1, c.omittedCount < maxRisk) {
			admitted = append(admitted, c.restoredEntry)
		}
	}
	for index, r := range admitted {
		admitted[index].untrusted = r.untrusted && takeRecords(keyspace.ReplicaCount, false)
	}
	return admitted
}

// ReportRestoredKeys reports keys after the UpdateKeys of their commits.
func (p *Planner) ReportRestoredKeys(keys []RestoredKey) {
	e := &p.express
	if len(keys) == 0 {
		return
	}
	candidates := p.rankRestoredKeys(keys)
	admitted := p.admitRestoredKeys(candidates)
	e.restored = e.restored.merge(admitted, p.backlog.findLowestWatermark())
	for _, r := range admitted {
		for _, state := range p.table.listHolders(r.position.Bucket().Prefix()) {
			p.markChanged(state)
		}
	}
	e.extendBounds(sequenceRange{e.sequence, p.keys.sequence})
	// Records were up to an interval old at the remove, and a backlog lasts up to interval + grace.
	safeAbsence := p.config.RecordTTL - 2*p.config.Interval - p.config.Grace
	if slices.ContainsFunc(candidates, func(c restoreCandidate) bool { return p.now-c.removedAt > safeAbsence }) {
		e.expiringUpTo = p.keys.sequence
	}
}
