package planner

import (
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// SetLastRecord notes the last record that the peer of task has acknowledged in its current chunk. It precedes FinishChunk.
func (p *Planner) SetLastRecord(task *Task, progress scheduler.Progress) {
	if progress.LastRecord == nil {
		return
	}
	var last *peertable.LastRecord
	mayBeOnDisk := false
	if selection, isFound := task.selectLastNewRecord(*progress.LastRecord); isFound {
		last = &peertable.LastRecord{Selection: selection, SentAfter: task.inFlight.sentAfter}
		last.Preceding = task.findPrecedingRecords(progress)
		mayBeOnDisk = selection.Positions.Contains(*progress.LastRecord) && p.env.repeated.contains(*progress.LastRecord)
	}
	task.state.RecordAcknowledgedChunk(progress.RecordCount, last, mayBeOnDisk, task.state.ledger)
}

// findPrecedingRecords returns the positions of a few records that the chunk of task has sent just before its last one, in the same selection, or nil.
func (task *Task) findPrecedingRecords(progress scheduler.Progress) *keyspace.Range {
	const maxRecordCount = 16
	last, selections := *progress.LastRecord, task.inFlight.Selections
	index := slices.IndexFunc(selections, func(selection ledger.Selection) bool { return selection.Positions.Contains(last) })
	if task.inFlight.content != contentAbsent || index < 0 {
		return nil
	}
	sent := selections[index].Positions.Intersect(progress.Positions)
	spacing := math.Ldexp(progress.Positions.Fraction()/float64(progress.RecordCount), keyspace.PositionBits)
	for recordCount := min(maxRecordCount, progress.RecordCount-1); recordCount > 0 && last > 0; recordCount /= 2 {
		width := keyspace.Position(min(math.Ceil(float64(recordCount)*spacing), float64(last)))
		if preceding := (keyspace.Range{First: last - width, Last: last - 1}); width > 0 && preceding.Set().Subtract(sent).IsEmpty() {
			return &preceding
		}
	}
	return nil
}

// selectLastNewRecord returns the last key of the chunk of task, up to the position last, that its peer did not hold before.
// Within a renewal that is only known to the 16-bit prefix.
func (task *Task) selectLastNewRecord(last keyspace.Position) (selected ledger.Selection, isFound bool) {
	d, positions := task.inFlight, keyspace.Range{First: last, Last: last}.Set()
	switch {
	case d.content == contentAddrs:
		return selected, false
	case d.content == contentLane:
		return ledger.Selection{Positions: positions, UpTo: d.sequence}, true
	case d.content == contentDue && task.state.ledger.FindEntry(last).SentAfter > task.state.env.getExpiry():
		greatest := keyspace.Position(0)
		for _, change := range d.Changes {
			sent := change.Positions.Intersect(keyspace.Range{Last: last}.Set())
			if position, hasKey := task.state.env.backlog.Released().FindPosition(sent, change.After, math.MaxUint32); hasKey && position >= greatest {
				change.Positions = sent.Intersect(position.Prefix16().Prefix().Range().Set())
				selected, greatest, isFound = change, position, true
			}
		}
		return selected, isFound
	}
	for _, selection := range d.Selections {
		if selection.Positions = selection.Positions.Intersect(positions); !selection.Positions.IsEmpty() {
			return selection, true
		}
	}
	return selected, false
}

// listLastRecordTargets returns audits for the last records that state must still hold, best first.
func (state *peerState) listLastRecordTargets(isSecondQuery bool) (targets []Target) {
	// A batch peer acknowledges only what is on its disk.
	if state.canPrune {
		return nil
	}
	for _, record := range state.ListLastRecords(isSecondQuery) {
		// The ledger has neither lane keys nor the last position of a failed chunk, but only the ledger shows renewals.
		selections := []ledger.Selection{record.Selection}
		if record.SentAfter < state.env.clock.Wall().Add(-state.env.config.Interval) {
			selections = []ledger.Selection{state.selectAuditableKeys(record.Positions.Intersect(state.env.table.GetAssignment(state.Peer)))}
			selections[0].After = record.After
		} else if record.Preceding != nil {
			selections = append(selections, ledger.Selection{Positions: record.Preceding.Set(), After: record.After, UpTo: record.UpTo})
		}
		for _, selection := range selections {
			if from, isFound := selection.Positions.FindNext(0); isFound {
				targets = append(targets, Target{Selection: selection, From: from, Audit: true})
			}
		}
	}
	return targets
}

// addLastRecordTarget makes the audit that is the first target of task ask for the peer's last record, if that is due.
func (task *Task) addLastRecordTarget() {
	// With scarce visits, the first query must serve a lookup.
	if task.state.env.table.Audits.IsLastRecordAuditDue(task.state.Peer) && !task.state.env.policy.IsSessionLimited && len(task.Targets) > 0 && task.Targets[0].Audit {
		task.lastRecords = task.state.listLastRecordTargets(false)
		task.Targets = slices.Concat(task.lastRecords, task.Targets)
	}
}

// recordLastRecordAudit precedes the other handling of an audit in reply.
func (task *Task) recordLastRecordAudit(reply Reply) {
	task.state.RecordConnection(reply.ConnectionID, task.hasDialed)
	if !reply.Audited || !slices.ContainsFunc(task.lastRecords, func(target Target) bool { return target.Positions.Contains(reply.Position) }) {
		return
	}
	task.state.env.table.Audits.RecordLastRecordAudit(task.state.Peer, reply.HasRecord || reply.IsKeyRejected)
	// The record may have been sent after a loss of all others.
	task.auditsBaseline = task.auditsBaseline && task.state.IsLastRecordOld()
}

// PredictLastRecordCheck follows Admit. It returns what PlanLastRecordCheck is likely to return.
func (p *Planner) PredictLastRecordCheck(task *Task) []Target {
	if !task.hasDialed || !task.session.Kind().IsTransfer() || len(task.lastRecords) > 0 || !task.state.MayCheckLastRecord() {
		return nil
	}
	return task.state.listLastRecordTargets(false)
}

// PlanLastRecordCheck follows Answer. If the chunks of task could hide a crash of its peer, it returns the choices for the key of a further audit.
// Unless none has a key, the caller reports that audit with FinishLastRecordCheck before it calls NextChunk.
func (p *Planner) PlanLastRecordCheck(task *Task) []Target {
	state := task.state
	if !state.NeedsLastRecordCheck() || task.isCancelled {
		return nil
	}
	targets := state.listLastRecordTargets(false)
	task.needsSecondCheck = true
	if len(targets) == 0 || len(state.selectSendableNeeds(state.assessNeeds().list)) == 0 {
		return nil
	}
	return targets
}

// PlanRedialCheck precedes SetLastRecord. If the chunk of task was resumed on a new connection, it is PlanLastRecordCheck for the records before that.
func (p *Planner) PlanRedialCheck(task *Task, progress scheduler.Progress) (targets []Target) {
	if !progress.HasRedialed || progress.CanPrune || !task.state.MayCheckLastRecord() {
		return nil
	}
	if progress.RedialedAfter != nil {
		if selection, isFound := task.selectLastNewRecord(*progress.RedialedAfter); isFound {
			from, _ := selection.Positions.FindNext(0)
			targets = []Target{{Selection: selection, From: from, Audit: true}}
		}
	}
	if targets = append(targets, task.state.listLastRecordTargets(false)...); len(targets) > 0 {
		task.uncheckedRecord = &peertable.LastRecord{Selection: targets[0].Selection, SentAfter: task.inFlight.sentAfter}
	}
	if task.isCancelled {
		return nil
	}
	return targets
}

// FinishLastRecordCheck reports the audit of PlanLastRecordCheck or PlanRedialCheck. isMissing is valid for ResultComplete, and any other result ends the visit.
// A record that is present says little about older ones, so it does not count as a passed audit. It returns the choices for a further check, or nil.
func (p *Planner) FinishLastRecordCheck(task *Task, isMissing bool, result Result) (targets []Target) {
	state := task.state
	if task.needsSecondCheck && result == ResultComplete && !isMissing {
		targets = state.listLastRecordTargets(true)
	}
	task.needsSecondCheck = false
	switch {
	case result == ResultPeerFailure && !task.isCancelled:
		p.env.table.RecordChunk(state.Peer, true, false)
	case result == ResultComplete:
		task.uncheckedRecord = nil
		if p.env.table.Audits.RecordLastRecordAudit(state.Peer, !isMissing); isMissing {
			if p.env.table.Audits.RecordFailedCheck(state.Peer) {
				state.forgetRecords()
			}
			task.recordBaselineAudit(Reply{Audited: true})
			p.scheduler.scheduleChangedPeers()
		}
	}
	return targets
}
