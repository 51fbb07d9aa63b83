package planner

import (
	"cmp"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// chooseTargets lists the query keys for task.
//
// The key is the one closest to a random position among those that the peer
// lacks, or among all of its assignment. The replies of a region's peers then
// name every neighbour, which reveals joins. They also reveal a subtree of the
// keyspace in which no peer is known yet, since it makes up half of each assignment that borders on it.
func (p *Planner) chooseTargets(task *Task) {
	state, transfer := task.state, task.transfer
	near := keyspace.Position(p.random.Uint32())
	addTarget := func(selection Selection, audit bool) {
		if from, found := p.keys.findPosition(selection.Positions, selection.After, near); found {
			task.Targets = append(task.Targets, Target{selection, from, audit})
		}
	}
	// An audit asks for an old key, which says nothing about where new ones belong. Unless the
	// peer has been away, it is chosen only if the bucket closest to near has such a key.
	unbiased := state.status == statusLive
	if p.isAuditDue(state) {
		addTarget(p.selectAuditableKeys(state), true)
	}
	if unbiased && len(task.Targets) > 0 && len(transfer.New) > 0 {
		audit := &task.Targets[0]
		audit.Positions = audit.Positions.Intersect(audit.From.Bucket().Prefix().Range().Set())
	}
	addTarget(Selection{Positions: transfer.Missing.Union(transfer.Due), UpTo: transfer.Sequence}, false)
	for _, selection := range transfer.New {
		addTarget(selection, false)
	}
	if unbiased {
		slices.SortStableFunc(task.Targets, func(a, b Target) int { return cmp.Compare(a.From^near, b.From^near) })
	}
	if task.class == classProbe || state.status != statusLive || p.needsAddrs(state) {
		addTarget(Selection{Positions: state.assignment, UpTo: transfer.Sequence}, false)
		task.QuerySelf = state.assignment.Contains(p.selfPosition)
	}
}
