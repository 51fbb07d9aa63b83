package peertable

import (
	"math/bits"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// Neighbors is the peers that a client may find closest to one position.
type Neighbors struct {
	// Closest has up to keyspace.ReplicaCount peers that are live, or candidates that are expected to answer.
	Closest []*Peer
	// Unreached has the peers among those that the node has failed to reach, but that replies still name.
	Unreached []*Peer
	// Unroutable has the peers among those to which the node has no route, and that replies still name.
	Unroutable []*Peer
	// HasSuspect tells whether one of Closest is a suspect.
	HasSuspect bool
	// Failed has all peers among those that are not live after a failure.
	Failed []*Peer
}

// FindNeighbors returns the neighbours of position, closest first. If skipsSuspects is set, further peers replace the suspects.
func (t *Table) FindNeighbors(position keyspace.Position, skipsSuspects bool) Neighbors {
	neighbors := Neighbors{Closest: make([]*Peer, 0, keyspace.ReplicaCount)}
	t.sorted.visitByDistance(position, func(p *Peer) bool {
		isSuspect := p.status == Live && p.isSuspect
		if p.status == Failed || p.status == Candidate && p.HasFailed() {
			neighbors.Failed = append(neighbors.Failed, p)
		}
		switch {
		case isSuspect && skipsSuspects:
		case p.status == Live || p.isPending || !p.isUnreachable():
			neighbors.Closest, neighbors.HasSuspect = append(neighbors.Closest, p), neighbors.HasSuspect || isSuspect
		default:
			if p.HasFailed() && (p.isReferred || p.status == Candidate) {
				neighbors.Unreached = append(neighbors.Unreached, p)
			}
			if t.mayBeLiveForOthers(p) {
				neighbors.Unroutable = append(neighbors.Unroutable, p)
			}
		}
		return len(neighbors.Closest) < keyspace.ReplicaCount
	})
	return neighbors
}

// HasConverged reports whether none of Closest waits for its first visit, whose reply may name closer peers.
func (n Neighbors) HasConverged() bool {
	return !slices.ContainsFunc(n.Closest, func(p *Peer) bool { return p.isPending && !p.hasAnswered && !p.HasFailed() })
}

// IsFindable reports whether a key is findable if holderCount of Closest hold it.
func (n Neighbors) IsFindable(holderCount int) bool {
	return keyspace.IsFindable(holderCount, len(n.Closest)) && !n.IsPartitioned()
}

// IsFindableAfterReturns reports whether a findable key with holderCount holders stays so if returnedCount closer peers that lack it are up.
// A network in which a key needs every peer is allowed one.
func (n Neighbors) IsFindableAfterReturns(holderCount, returnedCount int) bool {
	peerCount := len(n.Closest) + returnedCount
	displacedCount := max(0, peerCount-keyspace.ReplicaCount)
	return keyspace.IsFindable(holderCount-displacedCount, peerCount) || returnedCount == 1 && displacedCount == 0
}

// visitByDistance calls visit for the peers in the order of their distance to position. It stops, and returns false, when visit does.
func (l peerList) visitByDistance(position keyspace.Position, visit func(*Peer) bool) bool {
	if len(l) == 0 || l[0].position == l[len(l)-1].position {
		return !slices.ContainsFunc(l, func(p *Peer) bool { return !visit(p) })
	}
	last := l[len(l)-1].position
	bit := keyspace.Position(1) << (bits.Len32(uint32(l[0].position^last)) - 1)
	middle := l.search(uint64(last &^ (bit - 1)))
	near, far := l[:middle], l[middle:]
	if position&bit != 0 {
		near, far = far, near
	}
	return near.visitByDistance(position, visit) && far.visitByDistance(position, visit)
}
