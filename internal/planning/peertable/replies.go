package peertable

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// replyState describes the replies of a peer's last answered visit.
type replyState struct {
	// hasReplied is false until the first answer since the node started.
	hasReplied bool
	// named holds the peers that those replies named, and ignoredCount counts the further ones that the table did not take.
	named        []*Peer
	ignoredCount int
	// radius is the distance from target, the position of the query key, to the farthest peer in its reply.
	target, radius keyspace.Position
}

// RecordReplies stores the peers that one visit's replies of responder name. The first reply is that for target.
// It follows LearnPeers for the same replies.
func (t *Table) RecordReplies(responder *Peer, target keyspace.Position, replies ...[]peer.AddrInfo) {
	responder.replyState = replyState{hasReplied: true, named: responder.named[:0], target: target}
	closestCount := 0
	for index, reply := range replies {
		for _, info := range reply {
			if p, isKnown := t.peers[info.ID]; isKnown {
				responder.named = append(responder.named, p)
				if !p.wasNamed {
					p.wasNamed, p.isNewcomer = true, !p.hasAnswered && t.Exploration.explored.Contains(p.position)
				}
				if index == 0 {
					responder.radius = max(responder.radius, p.position^target)
					closestCount++
				}
			} else if !isTrusted(responder) {
				responder.ignoredCount++
			}
		}
	}
	// A peer outside the positions of its reply knows only a sample of their peers.
	if responder.ignoredCount == 0 && responder.position^target < responder.radius {
		t.Forecast.recordArrivals(responder, responder.named[:closestCount])
		t.Exploration.recordExplored(responder)
	}
}

// IsCoveredByReply reports whether the last reply of one of Closest spans both that peer and position. It has then named the peers closest to position.
func (n Neighbors) IsCoveredByReply(position keyspace.Position) bool {
	return slices.ContainsFunc(n.Closest, func(p *Peer) bool { return max(p.position^p.target, position^p.target) < p.radius })
}

// isUnreachable reports whether the peer has failed its last visit, or is expected to fail its first.
func (p *Peer) isUnreachable() bool {
	return p.status == Failed || p.status == Candidate && (p.HasFailed() || !p.IsLikelyToAnswer())
}

// IsPartitioned reports whether the live ones of neighbors are only a small part of the peers
// that their own last replies name. The true closest peers are then among the others.
func (n Neighbors) IsPartitioned() bool {
	var responders []*Peer
	agreeingCount := 0
	for _, p := range n.Closest {
		if p.status != Live || !p.hasReplied {
			continue
		}
		if responders = append(responders, p); p.namesMostlyUnreachablePeers() {
			agreeingCount++
		}
	}
	if len(responders) == 0 {
		// Only a reply can show that a network is small.
		return len(n.Closest) < keyspace.FindableCount
	}
	// A minority that invents peers must not decide the result.
	return 2*agreeingCount > len(responders) && keyspace.IsPartitioned(countNamedPeers(responders))
}

func (p *Peer) namesMostlyUnreachablePeers() bool {
	unreachableCount := p.ignoredCount
	for _, named := range p.named {
		if named.isUnreachable() {
			unreachableCount++
		}
	}
	return 2*unreachableCount > len(p.named)+p.ignoredCount
}

// countNamedPeers counts responders and the distinct peers that they have named.
func countNamedPeers(responders []*Peer) (liveCount, unreachableCount int) {
	distinct := map[*Peer]bool{}
	for _, responder := range responders {
		// The ignored peers of different responders may be the same.
		distinct[responder], unreachableCount = true, max(unreachableCount, responder.ignoredCount)
		for _, named := range responder.named {
			distinct[named] = true
		}
	}
	for p := range distinct {
		if p.status == Live {
			liveCount++
		} else if p.isUnreachable() {
			unreachableCount++
		}
	}
	return liveCount, unreachableCount
}
