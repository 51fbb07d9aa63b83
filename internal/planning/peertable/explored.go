package peertable

import (
	"math/bits"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// radiusPrecision is the number of leading bits of a radius that encloseRadius uses.
const radiusPrecision = 4

// encloseRadius returns the positions whose distance to center is under radius, less at most an eighth of them.
func encloseRadius(center, radius keyspace.Position) (enclosed keyspace.Set) {
	length := bits.Len32(uint32(radius))
	for index := length - 1; index >= max(0, length-radiusPrecision); index-- {
		if bit := keyspace.Position(1) << index; radius&bit != 0 {
			enclosed = enclosed.Union(keyspace.NewPrefix(center^radius^bit, uint8(keyspace.PositionBits-index)).Range().Set())
		}
	}
	return enclosed
}

// recordExplored adds the positions that the last reply of responder spans.
func (t *Table) recordExplored(responder *Peer) {
	if !t.explored.IsFull() {
		t.explored = t.explored.Union(encloseRadius(responder.target, responder.radius))
	}
}

// IsExplored reports whether replies have named all peers of prefix since the node started.
func (t *Table) IsExplored(prefix keyspace.Prefix) bool {
	isMember, last := t.explored.FindRun(prefix.Start)
	return isMember && last >= prefix.Range().Last
}

// EstimateUnknownPeers returns about how many peers that the table lacks are closer to position than the farthest of its neighbors.
func (t *Table) EstimateUnknownPeers(position keyspace.Position, neighbors Neighbors) float64 {
	if len(neighbors.Closest) < keyspace.ReplicaCount || t.explored.IsFull() {
		return 0
	}
	unexplored := encloseRadius(position, position^neighbors.Closest[keyspace.ReplicaCount-1].position).Subtract(t.explored)
	if unexplored.IsEmpty() {
		return 0
	}
	unknownCount := unexplored.Fraction() * float64(t.EstimateSize())
	for _, p := range t.sorted.slice(unexplored.Bounds()) {
		if unexplored.Contains(p.position) {
			unknownCount--
		}
	}
	return unknownCount
}
