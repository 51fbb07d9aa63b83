package peertable

import (
	"math/bits"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// radiusPrecision is the number of leading bits of a radius that encloseRadius uses.
const radiusPrecision = 4

// Exploration is what replies have shown of the parts of the keyspace, and of the size of the network.
type Exploration struct {
	table *Table
	// explored is the positions whose peers a reply has named.
	explored keyspace.Set
	size     keyspace.SizeEstimator
	// estimate caches that of size, because each event reads it.
	estimate int
}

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
func (e *Exploration) recordExplored(responder *Peer) {
	if !e.explored.IsFull() {
		e.explored = e.explored.Union(encloseRadius(responder.target, responder.radius))
	}
}

// IsExplored reports whether replies have named all peers of prefix since the node started.
func (e *Exploration) IsExplored(prefix keyspace.Prefix) bool {
	isMember, last := e.explored.FindRun(prefix.Start)
	return isMember && last >= prefix.Range().Last
}

// EstimateUnknownPeers returns about how many peers that the table lacks are closer to position than the farthest of its neighbors.
func (e *Exploration) EstimateUnknownPeers(position keyspace.Position, neighbors Neighbors) float64 {
	if len(neighbors.Closest) < keyspace.ReplicaCount || e.explored.IsFull() {
		return 0
	}
	unexplored := encloseRadius(position, position^neighbors.Closest[keyspace.ReplicaCount-1].position).Subtract(e.explored)
	if unexplored.IsEmpty() {
		return 0
	}
	if e.estimate == 0 {
		// No reply has come since a restart.
		return keyspace.ReplicaCount
	}
	unknownCount := unexplored.Fraction() * float64(e.EstimateSize())
	for _, p := range e.table.sorted.slice(unexplored.Bounds()) {
		if unexplored.Contains(p.position) {
			unknownCount--
		}
	}
	return unknownCount
}

// ObserveDensity gives the size estimator a reply of sender, if sender is close enough to target to know its closest peers.
func (e *Exploration) ObserveDensity(sender *Peer, target keyspace.Position, named []peer.AddrInfo) {
	positions := append(make([]keyspace.Position, 0, keyspace.ReplicaCount+1), sender.position)
	isClose := false
	for _, info := range named {
		if p, isKnown := e.table.peers[info.ID]; isKnown {
			positions = append(positions, p.position)
			isClose = isClose || p.position^target > sender.position^target
		}
	}
	if isClose {
		e.size.Observe(target, positions)
		e.estimate = e.size.Estimate()
	}
}

// EstimateSize returns the size of the network by the density of replies, or 0.
func (e *Exploration) EstimateSize() int { return e.estimate }
