package planner

import (
	"slices"

	"github.com/keysweep/keysweep/internal/clock"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/ledger"
	"github.com/keysweep/keysweep/internal/peertable"
)

// A visit has one query, but also sends the keys that arrive while it runs. If no reply has named the closest peers
// of such a key, it goes to the wrong ones. A probe for a key in its bucket then resumes the lookup.

const (
	// maxUnknownPeers is the estimate of unknown peers above which a key needs a lookup. It is half of the spare holders.
	maxUnknownPeers = (keyspace.ReplicaCount - keyspace.FindableCount) / 2.0
	// maxCheckedBuckets bounds the work of resumeLookups.
	maxCheckedBuckets = 8
)

// bucketLookups is the queries that are made for the lookup of one bucket.
type bucketLookups struct {
	// requested has the bucket for which a peer's next visit queries.
	requested map[*peerState]keyspace.Bucket
	answered  map[keyspace.Bucket]bool
	// restoredSequence is the last commit before a restored checkpoint. The table does not know which lookups those keys have had.
	restoredSequence ledger.Sequence
	// verifyAt is when a verification of failures stops waiting for deliveries, or 0.
	verifyAt clock.Instant
}

func (l *bucketLookups) isRequested(state *peerState) bool {
	_, isRequested := l.requested[state]
	return isRequested
}

// needsLookup reports whether over maxUnknownPeers of the closest peers of position may be unknown.
func (p *Planner) needsLookup(position keyspace.Position, neighbors peertable.Neighbors) bool {
	return !p.dispatch.lookups.answered[position.Bucket()] && p.table.EstimateUnknownPeers(position, neighbors) > maxUnknownPeers
}

// requestLookup makes the live peer closest to position probe for a key in its bucket. It reports whether that is a new request.
func (p *Planner) requestLookup(position keyspace.Position) bool {
	closest := p.table.FindClosest(position, 1)
	if len(closest) == 0 {
		return false
	}
	state, lookups := p.peers.get(closest[0]), &p.dispatch.lookups
	if lookups.isRequested(state) || state.task != nil && state.task.isLookup {
		return false
	}
	if lookups.requested == nil {
		lookups.requested, lookups.answered = map[*peerState]keyspace.Bucket{}, map[keyspace.Bucket]bool{}
	}
	lookups.requested[state] = position.Bucket()
	p.table.MarkChanged(state.Peer)
	return true
}

// resumeLookups requests the lookups that the keys of holder need, if their candidates have answered.
func (p *Planner) resumeLookups(holder *peertable.Peer) {
	positions := p.table.GetAssignment(holder)
	if bounds := positions.Bounds(); p.table.IsExplored(keyspace.NewPrefix(bounds.Start, max(1, bounds.Length)-1)) {
		return
	}
	for range maxCheckedBuckets {
		position, hasKey := p.backlog.Released().FindPosition(positions, p.dispatch.lookups.restoredSequence, holder.Position())
		if !hasKey {
			return
		}
		positions = positions.Subtract(position.Bucket().Prefix().Range().Set())
		if neighbors := p.table.FindNeighbors(position, false); neighbors.HasConverged() && p.needsLookup(position, neighbors) {
			p.requestLookup(position)
		}
	}
}

// takeLookupTarget puts a key of the requested bucket before the other targets of task.
func (p *Planner) takeLookupTarget(task *Task) {
	requested := p.dispatch.lookups.requested
	if task.lookupBucket, task.isLookup = requested[task.state]; task.isLookup {
		delete(requested, task.state)
		positions := task.lookupBucket.Prefix().Range()
		target := Target{Selection: ledger.Selection{Positions: positions.Set(), UpTo: p.backlog.Sequence()}, From: positions.First}
		task.Targets = slices.Insert(task.Targets, 0, target)
	}
}

// finishLookups handles the end of task.
func (p *Planner) finishLookups(task *Task, result Result) {
	isAnswered := task.isLookup && task.phase == phaseTransfer && task.queried.Bucket() == task.lookupBucket
	if isAnswered {
		p.dispatch.lookups.answered[task.lookupBucket] = true
	}
	if (task.hasSentNewKeys || isAnswered || task.isLookup && result == ResultPeerFailure) && !p.policy.AreVisitsScarce {
		p.resumeLookups(task.state.Peer)
	}
}
