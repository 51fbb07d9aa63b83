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
func (p *Planner) selectAuditableKeys(state *peerState, positions keyspace.Set) ledger.Selection {
	selection := ledger.Selection{UpTo: p.backlog.Sequence()}
	for _, e := range state.ledger {
		if held := e.Positions.Intersect(positions); !held.IsEmpty() && e.Sequence > 0 && e.SentAfter > p.getExpiry().Add(p.periods.survey) {
			selection.Positions, selection.UpTo = selection.Positions.Union(held), min(selection.UpTo, e.Sequence)
		}
	}
	return selection
}

// selectBaselineKeys returns the auditable keys of assignment that are in the baseline of state, and whether there may be any.
func (p *Planner) selectBaselineKeys(state *peerState, assignment keyspace.Set) (ledger.Selection, bool) {
	selection := p.selectAuditableKeys(state, assignment.Intersect(state.auditBaseline.Positions))
	selection.UpTo = min(selection.UpTo, state.auditBaseline.Sequence)
	return selection, p.backlog.Released().MayHaveKeys(selection.Positions, 0)
}

// isBaselineAuditUrgent reports whether the next probe of state could come over a grace after the last audit of its baseline.
func (p *Planner) isBaselineAuditUrgent(state *peerState) bool {
	return state.HasAnswered() && p.clock.Since(state.baselineAuditedAt)+clock.Scale(p.probes.Period(), peertable.MaxProbeJitter) >= p.config.Grace
}

// recordBaselineAudit follows the reply to task, and any resend that it has caused.
func (p *Planner) recordBaselineAudit(task *Task, reply Reply) {
	state, isAudited := task.state, task.auditsBaseline && reply.Audited
	state.hasSkippedAudit = task.auditsBaseline && !reply.Audited
	if isAudited || len(state.ledger) == 0 {
		state.baselineAuditedAt = p.clock.Now()
	}
	// A baseline of rejected keys would never be replaced otherwise.
	if isAudited && (reply.HasRecord || reply.IsKeyRejected) || len(state.ledger) == 0 {
		p.resetAuditBaseline(state, p.table.GetAssignment(state.Peer))
		state.MarkLastRecordOld()
	}
}

// resetAuditBaseline makes all auditable keys of positions the baseline of state.
func (p *Planner) resetAuditBaseline(state *peerState, positions keyspace.Set) {
	selection := p.selectAuditableKeys(state, positions)
	if baseline := (AuditBaseline{selection.Positions, selection.UpTo}); baseline != state.auditBaseline {
		state.auditBaseline = baseline
		p.peers.markUnsaved(state)
	}
}

// excludeFromAuditBaseline removes the positions resent from the baseline of state. If no key is left,
// the other acknowledged keys take its place. It is called before a chunk enters the ledger, and after that without positions.
func (p *Planner) excludeFromAuditBaseline(state *peerState, resent keyspace.Set) {
	assignment := p.table.GetAssignment(state.Peer).Subtract(resent)
	state.auditBaseline.Positions = state.auditBaseline.Positions.Subtract(resent)
	if _, hasKeys := p.selectBaselineKeys(state, assignment); !hasKeys {
		p.resetAuditBaseline(state, assignment)
	}
}
