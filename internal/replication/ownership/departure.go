package ownership

import (
	"context"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/lookup"
)

// findDepartures fills read.departed, unless a heartbeat peer among holders has answered. A holder has departed if it fails and its
// neighbours have evicted it from their routing tables. query adds to read, whose lookup from seeds has ended.
func (r *networkRegistry) findDepartures(ctx context.Context, query queryFunc, isSkipped func(peer.ID) bool, read responses, seeds, holders []peer.AddrInfo) error {
	heartbeatPeers := holders[:min(len(holders), read.limitHeartbeatCount(r.getHeartbeatCount()))]
	if read.gradeAnswers(peer.AddrInfosToIDs(heartbeatPeers)) != quorumNone {
		return nil
	}
	// The lookup omits the holders that are no longer among the closest peers, but any of them may now have the latest witness.
	if err := queryPeers(ctx, query, read.listPending(holders)); err != nil {
		return err
	}
	candidates, neighbours := holders[:read.countLeadingUnnamed(holders)], read.listClosestAnswered()
	if len(candidates) < len(heartbeatPeers) || read.computeQuorum(seeds, nil, r.getHeartbeatCount()) < quorumMajority {
		return nil
	}
	isEvicted := visitPeers(candidates, func(holder peer.AddrInfo) bool {
		return read.showsEviction(holder.ID) || r.lookUpEviction(ctx, isSkipped, neighbours, holder.ID)
	})
	for index, holder := range candidates {
		read.departed[holder.ID] = isEvicted[index] && read.hasFailed(holder.ID)
	}
	return ctx.Err()
}

// lookUpEviction reports whether a lookup of id from seeds reaches most of its neighbours, and shows that they have evicted it.
func (r *networkRegistry) lookUpEviction(ctx context.Context, isSkipped func(peer.ID) bool, seeds []peer.AddrInfo, id peer.ID) bool {
	result, err := r.collectResponses([]byte(id), isSkipped, func(responses) {}, func(query queryFunc, partial responses) error {
		_, err := new(lookup.Verifier).FindHolders(ctx, lookup.Request{Self: r.self, Position: partial.position, Seeds: seeds, Query: query})
		return err
	})
	return err == nil && result.computeQuorum(seeds, nil, heartbeatPeerCount) == quorumMajority && result.showsEviction(id)
}

// hasMajorityAfterDepartures reports whether a complete lookup is conclusive although no heartbeat peer among holders has
// answered, because all have departed. An owner then publishes to the closest remaining holder, so that one must answer.
func (r responses) hasMajorityAfterDepartures(seeds, bootstrap, holders []peer.AddrInfo, heartbeatCount int) bool {
	// A bootstrap peer can become a holder without being in any routing table.
	bootstrapIDs := peer.AddrInfosToIDs(bootstrap)
	index := slices.IndexFunc(holders, func(holder peer.AddrInfo) bool {
		return slices.Contains(bootstrapIDs, holder.ID) || !r.departed[holder.ID]
	})
	if index >= 0 && (index < r.limitHeartbeatCount(heartbeatCount) || !r.hasAnswered(holders[index].ID)) {
		return false
	}
	return r.computeQuorum(seeds, nil, heartbeatCount) == quorumMajority
}

// countLeadingUnnamed returns the index of the first of holders that has answered or is in a reply, or len(holders).
func (r responses) countLeadingUnnamed(holders []peer.AddrInfo) int {
	if index := slices.IndexFunc(holders, func(holder peer.AddrInfo) bool { return r.named[holder.ID] }); index >= 0 {
		return index
	}
	return len(holders)
}

// showsEviction reports whether no reply names id, and most of the closest peers name a
// more distant peer in a full reply. A peer that only this node cannot reach is still named.
func (r responses) showsEviction(id peer.ID) bool {
	skippedRangeCount := 0
	for _, responder := range r.listClosestAnswered() {
		reply := r.replies[responder.ID]
		if len(reply) >= keyspace.ReplicaCount && slices.Contains(r.selectClosest(append(slices.Clone(reply), id)), id) {
			skippedRangeCount++
		}
	}
	return !r.named[id] && 2*skippedRangeCount > keyspace.ReplicaCount
}
