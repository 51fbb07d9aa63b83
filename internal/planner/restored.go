package planner

import (
	"cmp"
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

// planRestore adds to transfer the restored keys that earlier transfers to state omitted, and the expiring ones.
//
// The former join its gap only at their deadline. Earlier, most positions would have
// the highest risk, which would hide the risk of the keys that were never removed.
func (p *Planner) planRestore(state *peerState, transfer *Transfer) {
	if p.express.restored.countEntries(state.assignment) == 0 {
		return
	}
	omissions, cellLength, deadline := listOmissions(state), getCellLength(state), never
	positions := state.assignment
	if !p.express.hasExpiringKeys {
		positions = positions.Intersect(omissions.getPositions())
	}
	selections := p.selectExpressKeys(state, positions)
	for _, selection := range selections {
		for entries := range p.express.restored.selectEntries(selection.Positions) {
			for index := 0; index < len(entries); index++ {
				r := &entries[index]
				if r.deadline >= max(deadline, p.now+1) || r.upTo <= selection.After || !p.needsRepair(r, omissions) {
					continue
				}
				if deadline = min(deadline, r.deadline); r.deadline <= p.now && r.mayBeOmitted(omissions) {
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

// needsRepair reports whether a peer with omissions is to be queued for r. An expiring slot goes before all but certain omissions.
func (p *Planner) needsRepair(r *restoredEntry, omissions omissionList) bool {
	mayLack, lacks := omissions.checkKey(r.position, r.removedAt)
	return lacks || (mayLack || r.expiring) && (!p.express.expiry.urgent || mayLack && r.deadline <= p.now)
}

// restoreCandidate is a restored key that may become an express key.
type restoreCandidate struct {
	restoredEntry
	// omittedCount is how many of its closest peers certainly lack it.
	omittedCount int
}

func (c restoreCandidate) mayBeFindable() bool { return c.omittedCount < maxRisk }

// rankRestoredKeys returns the keys whose records most of their closest peers may still hold, those with the most holders first.
// Churn does not make the others findable, so they can wait for their release like new keys.
func (p *Planner) rankRestoredKeys(keys []RestoredKey) (candidates []restoreCandidate) {
	for _, key := range keys {
		remove := p.removes.findGroup(key.RemovedBy)
		c := restoreCandidate{restoredEntry: restoredEntry{position: key.Position, removedAt: remove.first, upTo: p.keys.sequence, deadline: p.now + p.config.Grace/2}}
		c.unreleased, c.expiring = key.SavedBy > remove.releasedUpTo, p.mayExpireOutOfOrder(c.restoredEntry)
		for _, state := range p.table.findClosest(key.Position) {
			if _, lacks := state.omissions.checkKey(key.Position, remove.last); lacks {
				c.omittedCount++
			}
		}
		if 2*c.omittedCount <= keyspace.ReplicaCount && p.mayHaveRecords(remove.last) {
			candidates = append(candidates, c)
		}
	}
	slices.SortStableFunc(candidates, func(a, b restoreCandidate) int { return a.omittedCount - b.omittedCount })
	return candidates
}

// admitRestoredKeys returns the candidates that may be findable, and as many others as the budget allows.
// Only the rest of the budget sends keys to every holder.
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
	// About one more peer joins until the deadline.
	chosen := slices.DeleteFunc(slices.Clone(candidates), func(c restoreCandidate) bool { return !takeRecords(c.omittedCount+1, c.mayBeFindable()) })
	// The keys of the latest slots are the most likely to have records still.
	slices.SortFunc(chosen, func(a, b restoreCandidate) int {
		return cmp.Compare(p.findLastSlot(b.position, b.removedAt), p.findLastSlot(a.position, a.removedAt))
	})
	for _, c := range chosen {
		if (c.unreleased || c.expiring) && !takeRecords(keyspace.ReplicaCount-c.omittedCount, false) {
			if !c.mayBeFindable() {
				continue // A partial repair could make it findable with too few holders to stay so.
			}
			c.unreleased, c.expiring = false, false
		}
		admitted, p.express.hasExpiringKeys = append(admitted, c.restoredEntry), p.express.hasExpiringKeys || c.expiring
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
	p.markRestoredHolders(admitted)
	e.extendBounds(sequenceRange{e.sequence, p.keys.sequence})
	firstRemove := never
	for _, c := range candidates {
		firstRemove = min(firstRemove, c.removedAt)
	}
	if p.mayExpireWhileHeld(firstRemove) && !p.hasClockStepped() {
		p.trackExpiry(firstRemove)
	}
}

func (p *Planner) markRestoredHolders(entries []restoredEntry) {
	for _, r := range entries {
		p.markHoldersChanged(r.position.Bucket().Prefix())
	}
}
