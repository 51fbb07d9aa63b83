package planner

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// mayHaveRemovedKeys reports whether a peer may have the record of a removed key at positions that it was sent after sentAfter.
// Until such records expire, a peer that restarts on an old disk has them again.
func (env *environment) mayHaveRemovedKeys(sentAfter clock.Wall) bool {
	return env.lastRemove != 0 && env.lastRemove >= min(sentAfter, env.getExpiry())
}

// needsPrune reports whether state is a batch peer that may have the record of a removed key which it was sent after sentAfter.
func (state *peerState) needsPrune(sentAfter clock.Wall) bool {
	return state.canPrune && state.env.mayHaveRemovedKeys(sentAfter)
}

// markUnpruned records that d has sent state all keys of positions, which postpones their next renewal.
func (state *peerState) markUnpruned(d *delivery, positions keyspace.Set) {
	if state.canPrune && (d.NeedsPrune || state.env.mayHaveRemovedKeys(d.sentAfter)) {
		state.unpruned = state.unpruned.Union(positions)
	}
}

// markDroppedEntry records that e leaves the ledger of state. No resend covers those of its positions that have no saved key.
func (state *peerState) markDroppedEntry(e ledger.Entry) {
	if state.needsPrune(e.SentAfter) {
		state.unpruned = state.unpruned.Union(e.Positions)
	}
}

// recordPrune removes from the unpruned positions of task's peer those at which d has deleted the removed keys.
// A contentEmptied that the peer has failed is left to the next renewal, because its backoff would delay the peer's records.
func (task *Task) recordPrune(d *delivery, progress scheduler.Progress, result Result) {
	state := task.state
	switch {
	case d.content == contentEmptied && result != ResultLocalFailure && !task.isCancelled:
		state.unpruned = state.unpruned.Subtract(d.Positions)
	case result == ResultComplete && (progress.IsReconciled || progress.IsPruned):
		state.unpruned = state.unpruned.Subtract(progress.Positions)
	}
}

// findEmptiedPositions returns the due positions at which a batch peer may have records, although no released key is left to renew.
func (state *peerState) findEmptiedPositions() (emptied keyspace.Set) {
	if !state.canPrune {
		return emptied
	}
	for _, e := range state.ledger {
		if !e.Due || !state.env.mayHaveRemovedKeys(e.SentAfter) {
			continue
		}
		if held := e.Positions.Intersect(state.env.table.GetAssignment(state.Peer)); !state.env.backlog.Released().MayHaveKeys(held, 0) {
			emptied = emptied.Union(held)
		}
	}
	return emptied
}

// assessEmptiedPositions returns the need of state to delete the removed keys of its emptied and unpruned positions.
func (state *peerState) assessEmptiedPositions() (n need, isNeeded bool) {
	isNeeded = trackSince(&state.emptiedSince, state.env.clock.Now(), !state.unpruned.IsEmpty() || !state.findEmptiedPositions().IsEmpty())
	return need{content: contentEmptied, work: scheduler.Work{Kind: scheduler.Transfer, Value: scheduler.ValueBackground, Deadline: state.emptiedSince.Add(state.env.periods.churn / 2)}, recordCount: 1}, isNeeded
}

// buildEmptiedDelivery returns a chunk without keys that deletes the removed keys of the emptied and unpruned positions of state.
func (state *peerState) buildEmptiedDelivery() delivery {
	emptied := state.findEmptiedPositions()
	d := state.env.newDelivery(contentEmptied, scheduler.Chunk{Positions: emptied.Union(state.unpruned), NeedsPrune: true})
	d.emptied = emptied
	return d
}
