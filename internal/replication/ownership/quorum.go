package ownership

import (
	"cmp"
	"fmt"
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
	// replies holds the peers in the reply of each peer that answered.
	replies map[peer.ID][]peer.ID
	// failed holds the peers of which every query has failed.
	failed map[peer.ID]peer.AddrInfo
	// isCancelled tells whether the end of the lookup has cancelled the last query to a peer.
	isCancelled map[peer.ID]bool
	// isConclusiveAfterDepartures is the result of checkDepartures.
	isConclusiveAfterDepartures bool
}

func (r responses) hasAnswered(id peer.ID) bool { return r.answered[id].ID != "" }

// hasFailed reports whether the queries to id have failed without being cancelled.
func (r responses) hasFailed(id peer.ID) bool { return r.failed[id].ID != "" && !r.isCancelled[id] }

// listPendingHeartbeatPeers returns the heartbeat peers among holders that have not failed, unless one has answered.
func (r responses) listPendingHeartbeatPeers(holders []peer.AddrInfo, heartbeatCount int) []peer.AddrInfo {
	if len(holders) == 0 || r.hasHeartbeatAnswer(holders, heartbeatCount) {
		return nil
	}
	return r.listPending(holders[:min(len(holders), r.limitHeartbeatCount(heartbeatCount))])
}

// hasHeartbeatAnswer reports whether one of the first heartbeatCount of holders has answered or, without holders, of the closest peers.
func (r responses) hasHeartbeatAnswer(holders []peer.AddrInfo, heartbeatCount int) bool {
	ids := peer.AddrInfosToIDs(holders)
	if len(ids) == 0 {
		ids = r.selectClosest(r.listCredibleNames())
	}
	return slices.ContainsFunc(ids[:min(len(ids), r.limitHeartbeatCount(heartbeatCount))], r.hasAnswered)
}

// listPending returns those of peers that have neither answered nor failed.
func (r responses) listPending(peers []peer.AddrInfo) []peer.AddrInfo {
	return slices.DeleteFunc(slices.Clone(peers), func(info peer.AddrInfo) bool { return r.hasAnswered(info.ID) || r.hasFailed(info.ID) })
}

// listCredibleNames returns the peers that answered, and those in their replies. A peer can invent others, so for
// every three full replies it omits the one that names the most peers that did not answer. It omits none
// until a full set of peers has answered: beside peers that have just restarted, one reply may be the only informed one.
func (r responses) listCredibleNames() []peer.ID {
	names := slices.Collect(maps.Keys(r.answered))
	slices.SortFunc(names, func(a, b peer.ID) int {
		return cmp.Or(cmp.Compare(r.countUnanswered(r.replies[b]), r.countUnanswered(r.replies[a])), cmp.Compare(a, b))
	})
	fullReplyCount := 0
	for _, reply := range r.replies {
		if len(reply) >= keyspace.ReplicaCount && len(names) >= keyspace.ReplicaCount {
			fullReplyCount++
		}
	}
	for _, responder := range names[fullReplyCount/3:] {
		names = append(names, r.replies[responder]...)
	}
	return names
}

// limitHeartbeatCount returns heartbeatCount, or the lower one of a witness's publisher.
func (r responses) limitHeartbeatCount(heartbeatCount int) int {
	for _, witness := range r.witnesses {
		if witness.HeartbeatCount > 0 {
			heartbeatCount = min(heartbeatCount, witness.HeartbeatCount)
		}
	}
	return heartbeatCount
}

// hasMajorityOfWitnesses reports whether most of ids, and most of the first
// heartbeatCount of them that have not failed, have returned a witness.
func (r responses) hasMajorityOfWitnesses(ids []peer.ID, heartbeatCount int) bool {
	hasMajority := func(ids []peer.ID) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(ids), func(id peer.ID) bool { return r.witnesses[id].Version == 0 })) > len(ids)
	}
	remaining := slices.DeleteFunc(slices.Clone(ids), func(id peer.ID) bool { return r.failed[id].ID != "" })
	return hasMajority(ids) && hasMajority(remaining[:min(len(remaining), heartbeatCount)])
}

// isSufficient reports whether an unfinished lookup has the latest witness, whatever its pending queries return.
func (r responses) isSufficient(seeds, holders []peer.AddrInfo, heartbeatCount int) bool {
	heartbeatCount = r.limitHeartbeatCount(heartbeatCount)
	return r.computeQuorum(seeds, holders, heartbeatCount) == quorumMajority &&
		r.hasMajorityOfWitnesses(peer.AddrInfosToIDs(holders), heartbeatCount) &&
		r.hasMajorityOfWitnesses(r.selectClosest(r.listCredibleNames()), heartbeatCount)
}

// computeQuorum grades a lookup that started from seeds. holders is the result of the last lookup
// with a majority, closest first, of which the first heartbeatCount get every publication.
func (r responses) computeQuorum(seeds, holders []peer.AddrInfo, heartbeatCount int) quorum {
	heartbeatCount = r.limitHeartbeatCount(heartbeatCount)
	closest := r.selectClosest(r.listCredibleNames())
	if r.gradeAnswers(closest) == quorumNone {
		// The closest peers are either invented, or have joined since and hold a later witness.
		if r.hasMajorityOfWitnesses(peer.AddrInfosToIDs(holders), heartbeatCount) {
			return quorumMinority
		}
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
	// The omitted replies may be true, and holders then lacks every peer that has the latest witness.
	if r.gradeAnswers(r.selectClosest(slices.Collect(maps.Keys(r.named)))) == quorumNone {
		return max(quorumMinority, r.gradeAnswers(closest))
	}
	return max(quorumMinority, r.gradeAnswers(closest), r.gradeAnswers(expected))
}

// describeAnswers returns how many peers of each set that computeQuorum grades have answered.
func (r responses) describeAnswers(holders []peer.AddrInfo, heartbeatCount int) string {
	formatShare := func(ids []peer.ID) string { return fmt.Sprintf("%d of %d", len(ids)-r.countUnanswered(ids), len(ids)) }
	ids := peer.AddrInfosToIDs(holders)
	return fmt.Sprintf("%s named peers, %s known holders, %s heartbeat peers", formatShare(r.selectClosest(r.listCredibleNames())),
		formatShare(ids), formatShare(ids[:min(len(ids), r.limitHeartbeatCount(heartbeatCount))]))
}

func (r responses) countUnanswered(ids []peer.ID) (unansweredCount int) {
	for _, id := range ids {
		if !r.hasAnswered(id) {
			unansweredCount++
		}
	}
	return unansweredCount
}

func (r responses) gradeAnswers(ids []peer.ID) quorum {
	switch answerCount := len(ids) - r.countUnanswered(ids); {
	case answerCount == 0:
		return quorumNone
	case 2*answerCount < len(ids):
		return quorumMinority
	case 2*answerCount == len(ids):
		return quorumHalf
	}
	return quorumMajority
}

// listMissing returns those of holders that failed or, without any, the closest peers that did. It returns none if no peer answered.
func (r responses) listMissing(holders []peer.AddrInfo) (missing []peer.AddrInfo) {
	if len(r.answered) == 0 {
		return nil
	}
	ids := slices.DeleteFunc(peer.AddrInfosToIDs(holders), func(id peer.ID) bool { return r.failed[id].ID == "" })
	if len(ids) == 0 {
		ids = slices.Collect(maps.Keys(r.failed))
	}
	for _, id := range r.selectClosest(ids) {
		missing = append(missing, r.failed[id])
	}
	return missing
}

// listClosestAnswered returns the closest peers that answered, closest first.
func (r responses) listClosestAnswered() (closest []peer.AddrInfo) {
	for _, id := range r.selectClosest(slices.Collect(maps.Keys(r.answered))) {
		closest = append(closest, r.answered[id])
	}
	return closest
}

// selectClosest returns the keyspace.ReplicaCount closest distinct ones of ids, closest first.
func (r responses) selectClosest(ids []peer.ID) []peer.ID {
	distances := map[peer.ID]keyspace.Position{}
	for _, id := range ids {
		if _, isKnown := distances[id]; !isKnown {
			distances[id] = keyspace.Locate([]byte(id)) ^ r.position
		}
	}
	closest := slices.SortedFunc(maps.Keys(distances), func(a, b peer.ID) int {
		return cmp.Or(cmp.Compare(distances[a], distances[b]), cmp.Compare(a, b))
	})
	return closest[:min(len(closest), keyspace.ReplicaCount)]
}
