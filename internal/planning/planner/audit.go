package planner

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// AuditBaseline is the keys of Positions up to Sequence that a peer had at its last passed audit, or else got first,
// and has not been sent since. A record that was sent after a loss would pass an audit, and hide that loss.
type AuditBaseline struct {
	Positions keyspace.Set    `json:"positions"`
	Sequence  ledger.Sequence `json:"sequence"`
}

// selectAuditableKeys returns keys of positions that state must hold by the ledger.
func (state *peerState) selectAuditableKeys(positions keyspace.Set) ledger.Selection {
	selection := ledger.Selection{UpTo: state.env.backlog.Sequence()}
	for _, e := range state.ledger {
		if held := e.Positions.Intersect(positions); !held.IsEmpty() && e.Sequence > 0 && e.SentAfter > state.env.getExpiry().Add(state.env.periods.survey) {
			selection.Positions, selection.UpTo = selection.Positions.Union(held), min(selection.UpTo, e.Sequence)
		}
	}
	return selection
}

// selectBaselineKeys returns the auditable keys of assignment that are in the baseline of state, and whether there may be any.
func (state *peerState) selectBaselineKeys(assignment keyspace.Set) (ledger.Selection, bool) {
	selection := state.selectAuditableKeys(assignment.Intersect(state.auditBaseline.Positions))
	selection.UpTo = min(selection.UpTo, state.auditBaseline.Sequence)
	return selection, state.env.backlog.Released().MayHaveKeys(selection.Positions, 0)
}

// isBaselineAuditUrgent reports whether the next probe of state could come over a grace after the last audit of its baseline.
func (state *peerState) isBaselineAuditUrgent() bool {
	return state.HasAnswered() && state.env.clock.Since(state.baselineAuditedAt)+clock.Scale(state.env.probes.Period(), peertable.MaxProbeJitter) >= state.env.config.Grace
}

// recordBaselineAudit follows the reply to task, and any resend that it has caused.
func (task *Task) recordBaselineAudit(reply Reply) {
	state, isAudited := task.state, task.auditsBaseline && reply.Audited
	state.hasSkippedAudit = task.auditsBaseline && !reply.Audited
	if isAudited || len(state.ledger) == 0 {
		state.baselineAuditedAt = task.state.env.clock.Now()
	}
	// A baseline of rejected keys would never be replaced otherwise.
	if isAudited && (reply.HasRecord || reply.IsKeyRejected) || len(state.ledger) == 0 {
		state.resetAuditBaseline(task.state.env.table.GetAssignment(state.Peer))
		state.MarkLastRecordOld()
	}
}

// resetAuditBaseline makes all auditable keys of positions the baseline of state.
func (state *peerState) resetAuditBaseline(positions keyspace.Set) {
	selection := state.selectAuditableKeys(positions)
	if baseline := (AuditBaseline{selection.Positions, selection.UpTo}); baseline != state.auditBaseline {
		state.auditBaseline = baseline
		state.env.peers.markUnsaved(state)
	}
}

// excludeFromAuditBaseline removes the positions resent from the baseline of state. If no key is left,
// the other acknowledged keys take its place. It is called before a chunk enters the ledger, and after that without positions.
func (state *peerState) excludeFromAuditBaseline(resent keyspace.Set) {
	assignment := state.env.table.GetAssignment(state.Peer).Subtract(resent)
	state.auditBaseline.Positions = state.auditBaseline.Positions.Subtract(resent)
	if _, hasKeys := state.selectBaselineKeys(assignment); !hasKeys {
		state.resetAuditBaseline(assignment)
	}
}
