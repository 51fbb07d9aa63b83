package planner

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/scheduler"
)

// findEmptiedPositions returns the due positions at which a batch peer may have records, although no released key is left to renew.
func (p *Planner) findEmptiedPositions(state *peerState) (emptied keyspace.Set) {
	if !state.canPrune {
		return emptied
	}
	for _, e := range state.ledger {
		if !e.Due || e.SentAfter > p.lastRemove {
			continue
		}
		if held := e.Positions.Intersect(p.table.GetAssignment(state.Peer)); !p.backlog.Released().MayHaveKeys(held, 0) {
			emptied = emptied.Union(held)
		}
	}
	return emptied
}

// assessEmptiedPositions returns the need of state to delete the records of findEmptiedPositions.
func (p *Planner) assessEmptiedPositions(state *peerState) (n need, isNeeded bool) {
	isNeeded = p.trackSince(&state.emptiedSince, !p.findEmptiedPositions(state).IsEmpty())
	return need{content: contentEmptied, work: scheduler.Work{Kind: scheduler.Background, Deadline: state.emptiedSince.Add(p.periods.churn / 2)}, recordCount: 1}, isNeeded
}

// buildEmptiedDelivery returns a chunk without keys that deletes the records of findEmptiedPositions.
func (p *Planner) buildEmptiedDelivery(state *peerState) delivery {
	return p.newDelivery(contentEmptied, scheduler.Chunk{Positions: p.findEmptiedPositions(state), NeedsPrune: true})
}
