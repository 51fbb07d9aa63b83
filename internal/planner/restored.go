package planner

import (
	"cmp"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const maxRestoredKeys = 1 << 16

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
	omissions, cellLength := listOmissions(state), getCellLength(state)
	selections := p.selectExpressKeys(state, omissions.getPositions().Intersect(state.assignment))
	for _, selection := range selections {
		for entries := range p.express.restored.selectEntries(selection.Positions) {
			for _, r := range entries {
				if r.upTo <= selection.After || transfer.restoreGap.Contains(r.position) || !r.mayBeOmitted(omissions) {
					continue
				}
				transfer.Express, transfer.restoreDeadline = selections, min(cmp.Or(transfer.restoreDeadline, never), r.deadline)
				if r.deadline <= p.now {
					transfer.restoreGap = transfer.restoreGap.Union(keyspace.NewPrefix(r.position, cellLength).Range().Set().Intersect(selection.Positions))
				}
			}
		}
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

// admitRestoredKeys returns the first candidates that the budget allows. Repairs take it before untrusted keys, which may not be findable.
func (p *Planner) admitRestoredKeys(candidates []restoreCandidate) (admitted []restoredEntry) {
	budget := &p.express.restoredBudget
	// A burst may be as large as the node delivers in a grace.
	room := p.drainBucket(budget) + float64(p.getWindowSize())*float64(p.config.Grace/p.periods.delivery)
	takeRecords := func(recordCount int) bool {
		cost := float64(recordCount) / HolderCount
		if cost > room {
			return false
		}
		room, budget.keyCount = room-cost, budget.keyCount+cost
		return true
	}
	for _, c := range candidates {
		// About one more peer joins until the deadline.
		if len(p.express.restored)+len(admitted) < maxRestoredKeys && takeRecords(c.omittedCount+1) {
			admitted = append(admitted, c.restoredEntry)
		}
	}
	for index, r := range admitted {
		admitted[index].untrusted = r.untrusted && takeRecords(keyspace.ReplicaCount)
	}
	return admitted
}

// ReportRestoredKeys reports keys after the UpdateKeys of their commits.
func (p *Planner) ReportRestoredKeys(keys []RestoredKey) {
	e := &p.express
	if len(keys) == 0 {
		return
	}
	lowest := p.backlog.findLowestWatermark()
	e.restored = slices.DeleteFunc(slices.Clone(e.restored), func(r restoredEntry) bool { return r.upTo <= lowest })
	candidates := p.rankRestoredKeys(keys)
	for _, r := range p.admitRestoredKeys(candidates) {
		e.restored = append(e.restored, r)
		for _, state := range p.table.listHolders(r.position.Bucket().Prefix()) {
			p.markChanged(state)
		}
	}
	slices.SortFunc(e.restored, func(a, b restoredEntry) int { return cmp.Compare(a.position, b.position) })
	e.extendBounds(sequenceRange{e.sequence, p.keys.sequence})
	// Records were up to an interval old at the remove, and a backlog lasts up to interval + grace.
	safeAbsence := p.config.RecordTTL - 2*p.config.Interval - p.config.Grace
	if slices.ContainsFunc(candidates, func(c restoreCandidate) bool { return p.now-c.removedAt > safeAbsence }) {
		e.expiringUpTo = p.keys.sequence
	}
}
