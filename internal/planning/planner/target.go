package planner

import (
	"cmp"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// probeDrawCount is the number of random positions among which a probe chooses.
const probeDrawCount = 4

// drawProbePosition returns a random position, preferably one whose peers no reply has named lately, because none has named a newcomer there either.
func (env *environment) drawProbePosition(assignment keyspace.Set) (chosen keyspace.Position) {
	oldestReferral := clock.Never
	for range probeDrawCount {
		drawn := keyspace.Position(env.random.Uint32())
		position, _ := env.backlog.Saved().FindPosition(assignment, 0, drawn)
		if referral := env.table.FindClosest(position, 1)[0].LastReferral(); referral < oldestReferral {
			chosen, oldestReferral = drawn, referral
		}
	}
	return chosen
}

// chooseTargets lists the query keys for task.
//
// The key is the one closest to a random position among those that the peer
// lacks, or among all of its assignment. The replies of a region's peers then
// name every neighbour, which reveals joins. They also reveal a subtree of the
// keyspace in which no peer is known yet, since it makes up half of each assignment that borders on it.
func (task *Task) chooseTargets(isProbe bool) {
	env := task.state.env
	state, released := task.state, env.backlog.Released()
	assignment, near := env.table.GetAssignment(state.Peer), keyspace.Position(env.random.Uint32())
	if isProbe {
		near = env.drawProbePosition(assignment)
	}
	sortByDistance := func(targets []Target) {
		slices.SortStableFunc(targets, func(a, b Target) int { return cmp.Compare(a.From^near, b.From^near) })
	}
	addTargets := func(keys *backlog.KeyIndex, isAudit bool, selections ...ledger.Selection) {
		firstAdded := len(task.Targets)
		for _, selection := range selections {
			if from, isFound := keys.FindPosition(selection.Positions, selection.After, near); isFound {
				task.Targets = append(task.Targets, Target{selection, from, isAudit})
			}
		}
		sortByDistance(task.Targets[firstAdded:])
	}
	// An audit asks for an old key, which says nothing about where new ones belong. A transfer may therefore skip it, but not twice once it is urgent.
	isTransfer, isUrgent := state.Status() == peertable.Live && !isProbe, state.isBaselineAuditUrgent()
	maySkipAudit := isTransfer && !state.hasSkippedAudit
	if isUrgent || env.table.Audits.IsAuditDue(state.Peer) {
		if isUrgent || !isTransfer {
			baseline, _ := state.selectBaselineKeys(assignment)
			addTargets(released, true, baseline)
		}
		// The keys of the baseline may all have been removed.
		if len(task.Targets) == 0 || !maySkipAudit {
			addTargets(released, true, state.selectAuditableKeys(assignment))
		}
	}
	task.auditsBaseline = len(task.Targets) > 0 && (isUrgent || !isTransfer)
	firstLookup := len(task.Targets)
	if maySkipAudit {
		firstLookup = 0
	}
	if maySkipAudit && len(task.Targets) > 0 && state.newRecords > 0 {
		// The audit is chosen only if the 16-bit prefix closest to near has an old key.
		audit := &task.Targets[0]
		audit.Positions = audit.Positions.Intersect(audit.From.Prefix16().Prefix().Range().Set())
	}
	if distance, isFound := env.lane.FindDistance(assignment, state.Position()); isFound && !isTransfer && env.mayLaneOvertakeDiscovery() {
		if position := state.Position() ^ distance; state.advancesLookup(position) {
			addTargets(env.backlog.Saved(), false, ledger.Selection{Positions: keyspace.Range{First: position, Last: position}.Set(), UpTo: env.backlog.Sequence()})
		}
	}
	task.auditsPresumption = state.needsPresumptionAudit()
	for _, needed := range task.needed {
		// All replies for one lane key name the same peers. Where many of those are down, only a nearby key reveals the rest.
		if needed.content == contentLane && !isTransfer && env.mayLaneOvertakeDiscovery() {
			continue
		}
		addTargets(released, task.auditsPresumption, needed.Selections...)
		for _, position := range needed.KeyPositions {
			addTargets(env.backlog.Saved(), false, ledger.Selection{Positions: keyspace.Range{First: position, Last: position}.Set(), UpTo: env.backlog.Sequence()})
		}
	}
	if isTransfer {
		// The visit also sends the keys that are released while it runs, so their peers must be looked up too.
		addTargets(env.backlog.Held(), false, ledger.Selection{Positions: assignment, UpTo: env.backlog.Sequence()})
		sortByDistance(task.Targets[firstLookup:])
	}
	if !isTransfer || state.addrsDigest != 0 && state.addrsDigest != env.addrsDigest {
		// A released key goes first, because its record may have to carry changed addresses.
		addTargets(released, false, env.backlog.SelectReleased(assignment)...)
		addTargets(env.backlog.Held(), false, ledger.Selection{Positions: assignment, UpTo: env.backlog.Sequence()})
		task.QuerySelf = assignment.Contains(env.selfPosition) || env.monitor.Verifier().IsSample(state.Peer)
	}
	task.QuerySelf = task.QuerySelf || slices.ContainsFunc(task.needed, func(d delivery) bool { return d.content == contentEmptied })
	// Replies for saved keys may name no peer near the node, so each prospective anchor is asked once for closer ones.
	task.NeedsNearSelf = !state.hasReportedNearSelf && state.isNearSelf()
}

// advancesLookup reports whether state is closer to position than all but a few live peers.
func (state *peerState) advancesLookup(position keyspace.Position) bool {
	const lookupWidth = 4
	return state.env.table.Live().Assign(state.Position(), lookupWidth).Contains(position)
}
