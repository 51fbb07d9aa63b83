package planner

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// A visit has one query, but also sends the keys that arrive while it runs. If no reply has named the closest peers
// of such a key, it goes to the wrong ones. A probe for a key in its 16-bit prefix then resumes the lookup.

const (
	// maxUnknownPeers is the estimate of unknown peers above which a key needs a lookup. It is half of the holders that a key may lose.
	maxUnknownPeers = (keyspace.ReplicaCount - keyspace.FindableCount) / 2.0
	// maxCheckedPrefixes bounds the work of resumeLookups.
	maxCheckedPrefixes = 8
)

// prefix16Lookups is the queries that are made for the lookup of one 16-bit prefix.
type prefix16Lookups struct {
	env *environment
	// requested has the 16-bit prefix for which a peer's next visit queries.
	requested map[*peerState]keyspace.Prefix16
	answered  map[keyspace.Prefix16]bool
	// finishedSequence is a commit up to which no key needs a lookup. restoredSequence is its value in a restored
	// checkpoint. The table does not know which lookups those keys have had.
	finishedSequence, restoredSequence ledger.Sequence
	// verifyAt is when a verification of failures stops waiting for deliveries, or 0.
	verifyAt clock.Instant
}

func (l *prefix16Lookups) isRequested(state *peerState) bool {
	_, isRequested := l.requested[state]
	return isRequested
}

// findLookedUpSequence returns a commit up to which no key needs a lookup. While visits run, that holds only if replies have spanned the whole scope.
func (l *prefix16Lookups) findLookedUpSequence() ledger.Sequence {
	isIdle := l.env.queue.CountSessions() == 0 && len(l.requested) == 0 && l.env.countNewRecords() == 0 && !l.env.policy.IsSessionLimited
	if !l.env.table.HasPendingHolder(l.env.config.Scope) && (isIdle || l.env.table.Exploration.IsExplored(l.env.config.Scope)) {
		l.finishedSequence = l.env.backlog.Sequence()
	}
	return l.finishedSequence
}

// needsLookup reports whether over maxUnknownPeers of the closest peers of position may be unknown.
func (l *prefix16Lookups) needsLookup(position keyspace.Position, neighbors peertable.Neighbors) bool {
	return !l.answered[position.Prefix16()] && l.env.table.Exploration.EstimateUnknownPeers(position, neighbors) > maxUnknownPeers
}

// hasConverged reports whether the lookup of neighbors has ended, and left out no peer for a failure that may have been the node's own.
func (l *prefix16Lookups) hasConverged(neighbors peertable.Neighbors) bool {
	return neighbors.HasConverged() && len(l.env.monitor.ListUnconfirmed(neighbors.Failed)) == 0
}

// requestLookup makes the live peer closest to position probe for a key in its 16-bit prefix. It reports whether that is a new request.
func (l *prefix16Lookups) requestLookup(position keyspace.Position) bool {
	closest := l.env.table.FindClosest(position, 1)
	if len(closest) == 0 {
		return false
	}
	state, lookups := l.env.peers.get(closest[0]), l
	if lookups.isRequested(state) || state.task != nil && state.task.isLookup {
		return false
	}
	if lookups.requested == nil {
		lookups.requested, lookups.answered = map[*peerState]keyspace.Prefix16{}, map[keyspace.Prefix16]bool{}
	}
	lookups.requested[state] = position.Prefix16()
	l.env.table.MarkChanged(state.Peer)
	return true
}

// resumeLookups requests the lookups that the keys of holder need, if their candidates have answered.
func (l *prefix16Lookups) resumeLookups(holder *peertable.Peer) {
	positions := l.env.table.GetAssignment(holder)
	if bounds := positions.Bounds(); l.env.table.Exploration.IsExplored(keyspace.NewPrefix(bounds.Start, max(1, bounds.Length)-1)) {
		return
	}
	for range maxCheckedPrefixes {
		position, hasKey := l.env.backlog.Released().FindPosition(positions, l.restoredSequence, holder.Position())
		if !hasKey {
			return
		}
		positions = positions.Subtract(position.Prefix16().Prefix().Range().Set())
		if neighbors := l.env.table.FindNeighbors(position, false); l.hasConverged(neighbors) && l.needsLookup(position, neighbors) {
			l.requestLookup(position)
		}
	}
}

// takeLookupTarget puts a key of the requested 16-bit prefix before the other targets of task.
func (l *prefix16Lookups) takeLookupTarget(task *Task) {
	requested := l.requested
	if task.lookupPrefix16, task.isLookup = requested[task.state]; task.isLookup {
		delete(requested, task.state)
		positions := task.lookupPrefix16.Prefix().Range()
		target := Target{Selection: ledger.Selection{Positions: positions.Set(), UpTo: l.env.backlog.Sequence()}, From: positions.First}
		task.Targets = slices.Insert(task.Targets, 0, target)
	}
}

// finishLookups handles the end of task.
func (l *prefix16Lookups) finishLookups(task *Task, result Result) {
	isAnswered := task.isLookup && task.phase == phaseTransfer && task.queried.Prefix16() == task.lookupPrefix16
	if isAnswered {
		l.answered[task.lookupPrefix16] = true
	}
	if (task.hasSentNewKeys || isAnswered || task.isLookup && result == ResultPeerFailure) && !l.env.policy.IsSessionLimited {
		l.resumeLookups(task.state.Peer)
	}
}
