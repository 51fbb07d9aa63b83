package planner

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// SetLastRecord reports the position of the last record that the peer of task has acknowledged. It precedes FinishChunk.
func (p *Planner) SetLastRecord(task *Task, position keyspace.Position) {
	task.state.SetLastRecord(position)
}

// addLastRecordTarget makes the audit that is the first target of task ask for the peer's last record, if that is due.
func (p *Planner) addLastRecordTarget(task *Task) {
	state := task.state
	position, isDue := p.table.FindLastRecord(state.Peer)
	// A batch peer acknowledges only what is on its disk. With scarce visits, each query must serve a lookup.
	if !isDue || state.canPrune || p.policy.AreVisitsScarce || len(task.Targets) == 0 || !task.Targets[0].Audit {
		return
	}
	if selection := p.selectAuditableKeys(state, keyspace.Range{First: position, Last: position}.Set()); !selection.Positions.IsEmpty() {
		task.Targets, task.lastRecord = slices.Insert(task.Targets, 0, Target{Selection: selection, From: position, Audit: true}), &position
	}
}

// recordLastRecordAudit precedes the other handling of an audit in reply.
func (p *Planner) recordLastRecordAudit(task *Task, reply Reply) {
	if task.lastRecord == nil || !reply.Audited || reply.Position != *task.lastRecord {
		return
	}
	p.table.RecordLastRecordAudit(task.state.Peer, reply.HasRecord || reply.IsKeyRejected)
	// The record may have been sent after a loss of all others.
	task.auditsBaseline = task.auditsBaseline && task.state.IsLastRecordOld()
}
