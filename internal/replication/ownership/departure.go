package ownership

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// hasMajorityAfterDepartures reports whether a complete lookup is conclusive although no heartbeat peer among holders has
// answered, because all have departed. An owner then publishes to the closest remaining holder, so that one must answer.
func (r responses) hasMajorityAfterDepartures(seeds, bootstrap, holders []peer.AddrInfo, heartbeatCount int) bool {
	// A bootstrap peer can become a holder without being in any routing table.
	bootstrapIDs := peer.AddrInfosToIDs(bootstrap)
	index := slices.IndexFunc(holders, func(holder peer.AddrInfo) bool {
		return slices.Contains(bootstrapIDs, holder.ID) || !r.hasDeparted(holder.ID)
	})
	if index >= 0 && (index < r.limitHeartbeatCount(heartbeatCount) || r.answered[holders[index].ID].ID == "") {
		return false
	}
	return r.computeQuorum(seeds, nil, heartbeatCount) == quorumMajority
}

// hasDeparted reports whether id has failed and its neighbours have evicted it from their routing tables: no reply names it, and
// most of the closest peers name a more distant peer in a full reply. A peer that only this node cannot reach is still named.
func (r responses) hasDeparted(id peer.ID) bool {
	if !r.hasFailed(id) || r.named[id] {
		return false
	}
	skippedRangeCount := 0
	for _, responder := range r.listClosestAnswered() {
		reply := r.replies[responder.ID]
		if len(reply) >= keyspace.ReplicaCount && slices.Contains(r.selectClosest(append(slices.Clone(reply), id)), id) {
			skippedRangeCount++
		}
	}
	return 2*skippedRangeCount > keyspace.ReplicaCount
}
