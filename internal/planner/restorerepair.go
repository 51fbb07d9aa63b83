package planner

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// expressHolder is a copy of what decides which express keys one peer needs.
type expressHolder struct {
	omissions    omissionList
	acknowledged ledger
	horizon      instant
	// uncertainDelay postpones the repair of a key that the peer may have.
	uncertainDelay     time.Duration
	minRenewalDeadline instant
}

func (p *Planner) newExpressHolder(state *peerState) expressHolder {
	holder := expressHolder{omissions: listOmissions(state), acknowledged: slices.Clone(state.expressLedger), horizon: p.express.horizon, uncertainDelay: p.config.Grace / 4}
	if p.hasClockStepped() {
		// All records may seem expired, and their renewal must not go before the repair of other keys.
		holder.minRenewalDeadline = p.now + p.config.Grace/4
	}
	return holder
}

// findNeed reports whether the peer needs r, and returns the deadline. That is never if r can wait for a visit.
func (h *expressHolder) findNeed(r *restoredEntry) (deadline instant, needed bool) {
	e, _ := h.acknowledged.findEntry(r.position)
	omitted, certain := h.omissions.checkKey(r.position, r.removedAt)
	deadline, unsent := never, e.Sequence < r.upTo
	if certain && unsent {
		deadline = r.repairDeadline
	} else if omitted && unsent {
		deadline = r.repairDeadline + h.uncertainDelay
	}
	if r.expiresAt <= h.horizon && (unsent || !omitted && r.expiresAt > e.SentAfter) {
		deadline = min(deadline, max(r.renewalDeadline, h.minRenewalDeadline))
	}
	return deadline, deadline != never || r.unreleased && unsent
}

// planRestore adds to transfer the restored keys that earlier transfers to state omitted, and those whose records expire soon.
//
// They join its gap only at their deadline. Earlier, most positions would have
// the highest risk, which would hide the risk of the keys that were never removed.
func (p *Planner) planRestore(state *peerState, transfer *Transfer) {
	if p.express.restored.countEntries(state.assignment) == 0 {
		return
	}
	holder, cellLength, deadline := p.newExpressHolder(state), getCellLength(state), never
	positions := state.assignment
	if !p.express.areRecordsExpiring() {
		positions = positions.Intersect(holder.omissions.getPositions())
	}
	for _, e := range holder.acknowledged {
		if e.Sequence >= p.express.restoredUpTo && e.SentAfter >= holder.horizon {
			positions = positions.Subtract(e.Positions)
		}
	}
	selections := p.selectExpressKeys(holder.acknowledged, positions)
	for _, selection := range selections {
		for entries := range p.express.restored.selectEntries(selection.Positions) {
			for index := 0; index < len(entries); index++ {
				r := &entries[index]
				if min(r.repairDeadline, max(r.renewalDeadline, holder.minRenewalDeadline)) >= max(deadline, p.now+1) || r.upTo <= selection.After {
					continue
				}
				keyDeadline, _ := holder.findNeed(r)
				if deadline = min(deadline, keyDeadline); keyDeadline <= p.now {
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
