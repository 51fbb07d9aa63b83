package planner

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
)

// DiscardLedger forgets what every peer has acknowledged, because another process of the same peer ID may have
// deleted those records. Unlike after ResendAll, no key is findable until its peers have acknowledged it again.
// It calls yield between steps, which may apply events.
func (p *Planner) DiscardLedger(yield func()) {
	p.env.presumeUntil = 0
	for state := range p.env.peers.listInSteps(yield) {
		if task := state.task; task != nil && task.inFlight != nil {
			// The chunk may have sent its records before the call, so its result must create no entry and no receipt.
			task.inFlight.all, task.inFlight.laneRevision, task.inFlight.isWholeNeed = keyspace.Set{}, 0, false
		}
		if state.canPrune {
			// Without entries, no renewal deletes the removed keys of these positions.
			state.unpruned = state.unpruned.Union(state.ledger.GetPositions().Intersect(p.env.table.GetAssignment(state.Peer)))
		}
		state.ledger, state.receipts, state.auditBaseline = nil, backlog.Receipts{}, AuditBaseline{}
		state.compactLedger()
	}
}
