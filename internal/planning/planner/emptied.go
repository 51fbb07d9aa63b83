package planner

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// mayHaveRemovedKeys reports whether a peer may have the record of a removed key at positions that it was sent after sentAfter.
// Until such records expire, a peer that restarts on an old disk has them again.
func (p *Planner) mayHaveRemovedKeys(sentAfter clock.Wall) bool {
	return p.lastRemove != 0 && p.lastRemove >= min(sentAfter, p.getExpiry())
}

// AssumeRecentRemove treats the commits of the first UpdateKeys as removes, unless Restore follows with the time of the last one.
func (p *Planner) AssumeRecentRemove() {
	if p.backlog.Sequence() > 0 {
		p.lastRemove = p.clock.Wall()
	}
}

// markUnpruned records that d has sent state all keys of positions, which postpones their next renewal.
func (p *Planner) markUnpruned(state *peerState, d *delivery, positions keyspace.Set) {
	if state.canPrune && (d.NeedsPrune || p.mayHaveRemovedKeys(d.sentAfter)) {
		state.unpruned = state.unpruned.Union(positions)
	}
}

// markDroppedEntry records that e leaves the ledger of state. No resend covers those of its positions that have no saved key.
func (p *Planner) markDroppedEntry(state *peerState, e ledger.Entry) {
	if state.canPrune && p.mayHaveRemovedKeys(e.SentAfter) {
		state.unpruned = state.unpruned.Union(e.Positions)
	}
}

// recordPrune removes from the unpruned positions of task's peer those at which d has deleted the removed keys.
// A contentEmptied that the peer has failed is left to the next renewal, because its backoff would delay the peer's records.
func (p *Planner) recordPrune(task *Task, d *delivery, progress scheduler.Progress, result Result) {
	state := task.state
	switch {
	case d.content == contentEmptied && result != ResultLocalFailure && !task.isCancelled:
		state.unpruned = state.unpruned.Subtract(d.Positions)
	case result == ResultComplete && (progress.IsReconciled || progress.IsPruned):
		state.unpruned = state.unpruned.Subtract(progress.Positions)
	}
}

// findEmptiedPositions returns the due positions at which a batch peer may have records, although no released key is left to renew.
func (p *Planner) findEmptiedPositions(state *peerState) (emptied keyspace.Set) {
	if !state.canPrune {
		return emptied
	}
	for _, e := range state.ledger {
		if !e.Due || !p.mayHaveRemovedKeys(e.SentAfter) {
			continue
		}
		if held := e.Positions.Intersect(p.table.GetAssignment(state.Peer)); !p.backlog.Released().MayHaveKeys(held, 0) {
			emptied = emptied.Union(held)
		}
	}
	return emptied
}

// assessEmptiedPositions returns the need of state to delete the removed keys of its emptied and unpruned positions.
func (p *Planner) assessEmptiedPositions(state *peerState) (n need, isNeeded bool) {
	isNeeded = trackSince(&state.emptiedSince, p.clock.Now(), !state.unpruned.IsEmpty() || !p.findEmptiedPositions(state).IsEmpty())
	return need{content: contentEmptied, work: scheduler.Work{Kind: scheduler.Transfer, Value: scheduler.ValueBackground, Deadline: state.emptiedSince.Add(p.periods.churn / 2)}, recordCount: 1}, isNeeded
}

// buildEmptiedDelivery returns a chunk without keys that deletes the removed keys of the emptied and unpruned positions of state.
func (p *Planner) buildEmptiedDelivery(state *peerState) delivery {
	emptied := p.findEmptiedPositions(state)
	d := p.newDelivery(contentEmptied, scheduler.Chunk{Positions: emptied.Union(state.unpruned), NeedsPrune: true})
	d.emptied = emptied
	return d
}
