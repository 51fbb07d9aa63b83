package planner

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// majorityCount is the number of holders that make up most of a key's closest peers.
	majorityCount = keyspace.ReplicaCount/2 + 1
	// minNeighborCount is the number of peers around a peer that include the other holders of its keys.
	minNeighborCount = 3 * keyspace.ReplicaCount
	// sequenceSampleCount bounds the positions that sampleMajoritySequence consults.
	sequenceSampleCount = 8
)

// limitToNeighbors cuts selections down to the keys that most of their other
// holders have. Those are findable, or nearly, but with no margin against churn, so they do not wait for a backlog.
func (p *Planner) limitToNeighbors(state *peerState, selections []Selection) []Selection {
	var limit Sequence
	for index, selection := range selections {
		selections[index].Positions = p.table.findMajorityPositions(state, selection)
		limit = max(limit, p.table.sampleMajoritySequence(selections[index].Positions))
	}
	for index := range selections {
		selections[index].UpTo = limit
	}
	return slices.DeleteFunc(selections, func(selection Selection) bool { return selection.Positions.IsEmpty() || selection.After >= limit })
}

// findMajorityPositions returns the positions of selection at which majorityCount live peers have acknowledged more than state.
func (t *table) findMajorityPositions(state *peerState, selection Selection) keyspace.Set {
	// heldBy[n] is the positions at which more than n peers have.
	var heldBy [majorityCount]keyspace.Set
	for _, neighbor := range t.sorted.slice(t.live.Enclose(keyspace.NewPrefix(state.position, keyspace.PositionBits), minNeighborCount)) {
		var ahead keyspace.Set
		for _, e := range neighbor.ledger {
			if neighbor.status == statusLive && e.Sequence > selection.After {
				ahead = ahead.Union(e.Positions.Intersect(selection.Positions))
			}
		}
		for count := 0; count < majorityCount && !ahead.IsEmpty(); count++ {
			heldBy[count], ahead = heldBy[count].Union(ahead), heldBy[count].Intersect(ahead)
		}
	}
	return heldBy[majorityCount-1]
}

// sampleMajoritySequence returns the highest findMajoritySequence of a few of positions.
func (t *table) sampleMajoritySequence(positions keyspace.Set) (sequence Sequence) {
	for _, prefix := range positions.Cover(sequenceSampleCount) {
		position, _ := positions.FindNext(prefix.Start)
		sequence = max(sequence, t.findMajoritySequence(position))
	}
	return sequence
}

// findMajoritySequence returns the highest sequence up to which most of the closest live peers have acknowledged position, or 0.
func (t *table) findMajoritySequence(position keyspace.Position) Sequence {
	sequences := make([]Sequence, 1, keyspace.ReplicaCount+1)
	for _, state := range t.findClosest(position) {
		e, _ := state.ledger.findEntry(position)
		sequences = append(sequences, e.Sequence)
	}
	slices.Sort(sequences)
	return sequences[len(sequences)/2]
}
