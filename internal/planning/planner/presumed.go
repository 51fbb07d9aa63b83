package planner

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// Presumption stands in for a lost ledger. A node that starts with keys and without one audits each peer before it sends to it.
// A peer that has the record is presumed to hold its whole assignment, with an overdue renewal, so that the repairs of the
// others go first. That only orders the work: one record proves little, so no report counts a presumed holder.
type Presumption struct {
	// Sequence is the last commit before the start, or 0 without a presumption.
	Sequence ledger.Sequence `json:"sequence"`
	// SentAfter is that of the presumed ledger entries, or 0 before the first.
	SentAfter clock.Wall `json:"sent_after"`
}

// presumedState is the result of a peer's audit for a Presumption.
type presumedState uint8

const (
	presumedUnknown presumedState = iota
	presumedHolder
	// presumedDecided follows the first ledger entry.
	presumedDecided
)

// AssumeLostLedger follows the first UpdateKeys. Unless Restore follows with a ledger, those commits count as recent removes, and their keys are audited.
func (p *Planner) AssumeLostLedger() {
	if env := p.env; env.backlog.Sequence() > 0 {
		env.lastRemove, env.presumption.Sequence, env.presumeUntil = env.clock.Wall(), env.backlog.Sequence(), env.clock.Now().Add(env.config.Interval)
	}
}

// getHolderExpiry returns the send time up to which a ledger entry proves no record of the commit sequence.
func (env *environment) getHolderExpiry(sequence ledger.Sequence) clock.Wall {
	if sequence > env.presumption.Sequence {
		return env.getExpiry()
	}
	return max(env.getExpiry(), env.presumption.SentAfter)
}

// needsPresumptionAudit reports whether the next query to state asks for a record that it may have from before the start.
func (state *peerState) needsPresumptionAudit() bool {
	if len(state.ledger) > 0 {
		state.presumed = presumedDecided
	}
	return state.presumed == presumedUnknown && state.env.presumeUntil > state.env.clock.Now()
}

// recordPresumptionAudit takes the result of such an audit out of reply, because a missing record is no loss.
func (task *Task) recordPresumptionAudit(reply *Reply) {
	if !task.auditsPresumption {
		return
	}
	env := task.state.env
	if reply.Audited && reply.HasRecord && env.presumeUntil > env.clock.Now() {
		if task.state.presumed = presumedHolder; env.presumption.SentAfter == 0 {
			// The keys were announced before, so they are not new, and a peer that lacks them needs a repair.
			env.presumption.SentAfter = env.clock.Wall().Add(-env.config.Interval)
			env.backlog.Restore(backlog.Checkpoint{}, env.clock.Now())
			env.table.MarkChanged(env.table.ListPeers(keyspace.Prefix{})...)
		}
	}
	reply.Audited = false
}

// enterPresumedRecords gives a presumed holder its ledger entry, once the lookup around it has settled its assignment.
func (state *peerState) enterPresumedRecords() {
	if env := state.env; state.presumed == presumedHolder && len(state.ledger) == 0 && env.presumeUntil > env.clock.Now() && state.maySend() {
		assignment := env.table.GetAssignment(state.Peer)
		state.ledger.AcknowledgeAll(assignment, env.presumption.Sequence, env.presumption.SentAfter)
		state.ledger.Backdate(assignment, env.presumption.SentAfter)
		state.presumed, state.addrsDigest = presumedDecided, StaleAddrsDigest
		state.compactLedger()
	}
}
