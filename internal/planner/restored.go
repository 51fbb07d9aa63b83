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
		sent := p.estimateSendTimes(key, remove)
		c := restoreCandidate{restoredEntry: restoredEntry{
			position: key.Position, upTo: p.keys.sequence, unreleased: key.SavedBy > remove.releasedUpTo,
			removedAt: remove.first, expiresAt: sent.earliest + p.config.RecordTTL, repairDeadline: p.now + p.config.Grace/2,
		}}
		for _, earlier := range p.express.restored.findEntries(key.Position) {
			// The key may not have been sent since that remove.
			c.removedAt, c.expiresAt = min(c.removedAt, earlier.removedAt), min(c.expiresAt, earlier.expiresAt)
		}
		c.renewalDeadline = max(c.expiresAt-p.config.Grace/2, p.now+p.config.Grace/4)
		for _, state := range p.table.findClosest(key.Position) {
			if _, lacks := state.omissions.checkKey(key.Position, remove.last); lacks {
				c.omittedCount++
			}
		}
		if 2*c.omittedCount <= keyspace.ReplicaCount && p.mayHaveRecords(sent.latest) {
			candidates = append(candidates, c)
		}
	}
	slices.SortStableFunc(candidates, func(a, b restoreCandidate) int { return a.omittedCount - b.omittedCount })
	return candidates
}

// estimateKeysPerGrace does not use the window alone, which shrinks while repairs take the throughput.
func (p *Planner) estimateKeysPerGrace() float64 {
	return float64(max(p.getWindowSize(), p.getPeakWindowSize())) * float64(p.config.Grace/p.periods.delivery)
}

// admitRestoredKeys returns the candidates that may be findable, and as many others as the budget allows.
// Only the rest of the budget sends keys to every holder.
func (p *Planner) admitRestoredKeys(candidates []restoreCandidate) (admitted []restoredEntry) {
	budget := &p.express.restoredBudget
	room := p.drainBucket(budget) + p.estimateKeysPerGrace()
	takeRecords := func(recordCount int, required bool) bool {
		cost := float64(recordCount) / HolderCount
		if cost > room && !required {
			return false
		}
		room, budget.keyCount = room-cost, budget.keyCount+cost
		return true
	}
	// About one more peer joins until the deadline.
	chosen := slices.DeleteFunc(candidates, func(c restoreCandidate) bool { return !takeRecords(c.omittedCount+1, c.mayBeFindable()) })
	// The keys that expire last are the most likely to have records still.
	slices.SortFunc(chosen, func(a, b restoreCandidate) int { return cmp.Compare(b.expiresAt, a.expiresAt) })
	for _, c := range chosen {
		// Records that expire later are renewed at the pace at which they were sent, which needs no budget.
		overdue := c.expiresAt < p.now
		if (c.unreleased || overdue) && !takeRecords(keyspace.ReplicaCount-c.omittedCount, false) {
			if !c.mayBeFindable() {
				continue // A partial repair could make it findable with too few holders to stay so.
			}
			c.unreleased = false
			if overdue {
				c.expiresAt = never
			}
		}
		admitted = append(admitted, c.restoredEntry)
	}
	return admitted
}

// ReportRestoredKeys reports keys after the UpdateKeys of their commits.
func (p *Planner) ReportRestoredKeys(keys []RestoredKey) {
	e := &p.express
	if len(keys) == 0 {
		return
	}
	admitted := p.admitRestoredKeys(p.rankRestoredKeys(keys))
	e.restored, e.restoredUpTo = e.restored.merge(admitted, p.backlog.findLowestWatermark()), p.keys.sequence
	for _, r := range admitted {
		e.firstExpiry = min(cmp.Or(e.firstExpiry, never), r.expiresAt)
		p.markHoldersChanged(r.position.Bucket().Prefix())
	}
	e.extendBounds(sequenceRange{e.sequence, p.keys.sequence})
}
