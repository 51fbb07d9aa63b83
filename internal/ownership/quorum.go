package ownership

import (
	"cmp"
	"maps"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// quorum grades a lookup by the share of the witness's closest peers that answered.
type quorum int

const (
	// quorumNone is a lookup that did not converge: it reached none of the closest peers that it heard of.
	quorumNone quorum = iota
	// quorumMinority is the view from a small side of a partition, and also that after a mass departure.
	quorumMinority
	// quorumHalf intersects every majority, but not the other half.
	quorumHalf
	quorumMajority
)

// responses is what the peers returned in one read.
type responses struct {
	position  keyspace.Position
	witnesses map[peer.ID]Witness
	answered  map[peer.ID]peer.AddrInfo
	// named holds the peers that answered, and those in their replies.
	named map[peer.ID]bool
}

// computeQuorum grades a lookup that started from seeds. holders is the result of the last lookup
// with a majority, closest first, of which the first heartbeatCount get every publication.
func (r responses) computeQuorum(seeds, holders []peer.AddrInfo, heartbeatCount int) quorum {
	closest := r.selectClosest(slices.Collect(maps.Keys(r.named)))
	if r.gradeAnswers(closest) == quorumNone {
		return quorumNone
	}
	// A peer that has just restarted names no others, as if it were the whole network.
	if len(closest) < keyspace.ReplicaCount {
		closest = r.selectClosest(append(closest, peer.AddrInfosToIDs(seeds)...))
	}
	// Replies also name peers that the node can never dial. holders has none of those.
	expected := closest
	if len(holders) > 0 {
		expected = peer.AddrInfosToIDs(holders)
	}
	// The witness on the other holders is as old as the last full round.
	if r.gradeAnswers(expected[:min(len(expected), heartbeatCount)]) == quorumNone {
		return quorumMinority
	}
	return max(quorumMinority, r.gradeAnswers(closest), r.gradeAnswers(expected))
}

func (r responses) gradeAnswers(ids []peer.ID) quorum {
	answerCount := 0
	for _, id := range ids {
		if _, hasAnswered := r.answered[id]; hasAnswered {
			answerCount++
		}
	}
	switch {
	case answerCount == 0:
		return quorumNone
	case 2*answerCount < len(ids):
		return quorumMinority
	case 2*answerCount == len(ids):
		return quorumHalf
	}
	return quorumMajority
}

// listClosestAnswered returns the closest peers that answered, closest first.
func (r responses) listClosestAnswered() (closest []peer.AddrInfo) {
	for _, id := range r.selectClosest(slices.Collect(maps.Keys(r.answered))) {
		closest = append(closest, r.answered[id])
	}
	return closest
}

// selectClosest sorts ids by distance, and returns the first keyspace.ReplicaCount distinct ones.
func (r responses) selectClosest(ids []peer.ID) []peer.ID {
	slices.SortFunc(ids, func(a, b peer.ID) int {
		return cmp.Compare(keyspace.Locate([]byte(a))^r.position, keyspace.Locate([]byte(b))^r.position)
	})
	ids = slices.Compact(ids)
	return ids[:min(len(ids), keyspace.ReplicaCount)]
}
