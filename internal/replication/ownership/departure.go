package ownership

import (
	"context"
	"maps"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/lookup"
)

// checkDepartures reports whether read is conclusive although no heartbeat peer among holders has answered, because all have
// departed. query adds to read, whose lookup from seeds has ended.
func (r *networkRegistry) checkDepartures(ctx context.Context, query queryFunc, isSkipped func(peer.ID) bool, read responses, seeds, bootstrap, holders []peer.AddrInfo) (bool, error) {
	heartbeatCount := read.limitHeartbeatCount(r.getHeartbeatCount())
	if len(holders) == 0 || read.hasHeartbeatAnswer(holders, heartbeatCount) {
		return false, nil
	}
	isConclusive := read.hasMajorityAfterDepartures(seeds, bootstrap, holders, heartbeatCount, read.showsEviction)
	// The lookup omits the holders that are no longer among the closest peers, but any of them may now have the latest witness.
	if err := queryPeers(ctx, query, read.listPending(holders)); err != nil || isConclusive {
		return isConclusive, err
	}
	// Such holders are old, and an owner may have had others since, so their departure alone shows too little.
	candidates, neighbours := holders[:read.countLeadingUnnamed(holders)], read.listClosestAnswered()
	if !read.hasCloseWitness(heartbeatCount) || len(candidates) < min(len(holders), heartbeatCount) {
		return false, nil
	}
	isEvicted := visitPeers(candidates, func(holder peer.AddrInfo) bool {
		return read.showsEviction(holder.ID) || r.lookUpEviction(ctx, isSkipped, neighbours, holder.ID)
	})
	return read.hasMajorityAfterDepartures(seeds, bootstrap, holders, heartbeatCount, func(id peer.ID) bool {
		index := slices.Index(peer.AddrInfosToIDs(candidates), id)
		return index >= 0 && isEvicted[index]
	}), ctx.Err()
}

// lookUpEviction reports whether a lookup of id from seeds reaches most of its neighbours, and shows that they have evicted it.
func (r *networkRegistry) lookUpEviction(ctx context.Context, isSkipped func(peer.ID) bool, seeds []peer.AddrInfo, id peer.ID) bool {
	result, err := r.collectResponses([]byte(id), isSkipped, func(responses) {}, func(query queryFunc, partial responses) error {
		_, err := new(lookup.Verifier).FindHolders(ctx, lookup.Request{Self: r.self, Position: partial.position, Seeds: seeds, Query: query})
		return err
	})
	return err == nil && result.computeQuorum(seeds, nil, heartbeatPeerCount) == quorumMajority && result.showsEviction(id)
}

// hasMajorityAfterDepartures reports whether the heartbeat peers among holders have all failed and been evicted from their neighbours' routing
// tables, and most of the closest peers have answered. An owner then publishes to the closest remaining holder, so that one must answer too.
func (r responses) hasMajorityAfterDepartures(seeds, bootstrap, holders []peer.AddrInfo, heartbeatCount int, isEvicted func(peer.ID) bool) bool {
	// A bootstrap peer can become a holder without being in any routing table.
	bootstrapIDs := peer.AddrInfosToIDs(bootstrap)
	index := slices.IndexFunc(holders, func(holder peer.AddrInfo) bool {
		return slices.Contains(bootstrapIDs, holder.ID) || !r.hasFailed(holder.ID) || !isEvicted(holder.ID)
	})
	if index >= 0 && (index < r.limitHeartbeatCount(heartbeatCount) || !r.hasAnswered(holders[index].ID)) {
		return false
	}
	return r.computeQuorum(seeds, nil, heartbeatCount) == quorumMajority
}

// hasCloseWitness reports whether one of the heartbeatCount closest named peers has returned a witness. An owner has then found it, and sends it every heartbeat.
func (r responses) hasCloseWitness(heartbeatCount int) bool {
	closest := r.selectClosest(slices.Collect(maps.Keys(r.named)))
	return slices.ContainsFunc(closest[:min(len(closest), r.limitHeartbeatCount(heartbeatCount))], func(id peer.ID) bool { return r.witnesses[id].Version > 0 })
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
