package planner

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// maxOmissions bounds the omissions of one peer.
const maxOmissions = 16

// omission says that a peer may lack the keys of positions that were removed before the time at.
type omission struct {
	positions keyspace.Set
	at        instant
	// emptyAt is a time at which the peer had acknowledged nothing of positions, or 0. It certainly lacks the keys that were removed before.
	emptyAt instant
}

// omissionList may overstate what a peer lacks. Its emptyAt times may only understate it.
type omissionList []omission

func (l *omissionList) add(added omission) {
	if added.positions.IsEmpty() {
		return
	}
	for index, o := range *l {
		if o.at <= added.at && o.emptyAt <= added.emptyAt {
			(*l)[index].positions = o.positions.Subtract(added.positions)
		}
	}
	list := append(slices.DeleteFunc(*l, func(o omission) bool { return o.positions.IsEmpty() }), added)
	if len(list) > maxOmissions {
		list = slices.Replace(list, 0, 2, omission{positions: list[:2].getPositions(), at: max(list[0].at, list[1].at)})
	}
	*l = list
}

func (l omissionList) getPositions() (positions keyspace.Set) {
	for _, o := range l {
		positions = positions.Union(o.positions)
	}
	return positions
}

// checkKey reports whether the peer lacks the key at position that was removed at removedAt.
func (l omissionList) checkKey(position keyspace.Position, removedAt instant) (mayLack, lacks bool) {
	for _, o := range l {
		if o.at >= removedAt && o.positions.Contains(position) {
			mayLack, lacks = true, lacks || o.emptyAt >= removedAt
		}
	}
	return mayLack, lacks
}

// listOmissions returns a copy of the omissions of state, with those of the positions that it has yet to be sent.
func listOmissions(state *peerState) omissionList {
	return append(slices.Clone(state.omissions), omission{positions: state.assignment.Subtract(state.ledger.getPositions()), at: never})
}

// recordOmission adds an omission to state, if records of removed keys may exist.
func (p *Planner) recordOmission(state *peerState, added omission) {
	if p.mayRestoreKeys() {
		state.omissions.add(added)
	}
}

func (p *Planner) mayRestoreKeys() bool {
	return p.mayHaveRecords(p.removes.getLatest()) || len(p.express.restored) > 0
}

// updateOmissions drops the omissions of state once none can matter. Until then it adds the outdated
// entries of an earlier assignment, which no longer seem outdated once their missing keys are removed.
func (p *Planner) updateOmissions(state *peerState) {
	if !p.mayRestoreKeys() {
		state.omissions = nil
		return
	}
	var outdated keyspace.Set
	for _, e := range state.ledger {
		isNewer := func(other entry) bool { return other.Sequence > e.Sequence }
		if slices.ContainsFunc(state.ledger, isNewer) && e.Positions.Intersect(state.assignment).IsEmpty() {
			outdated = outdated.Union(e.Positions)
		}
	}
	// This covers every remove until the next slot repeats it.
	state.omissions.add(omission{positions: outdated, at: p.now + p.config.Interval})
}
