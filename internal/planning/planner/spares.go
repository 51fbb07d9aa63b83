package planner

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// floorHolderCount is the deliveries per interval that the floor needs, and one for a newcomer that was not known yet.
const floorHolderCount = keyspace.FindableCount + 1

// recordExtraReplicaPositions notes for which of positions, whose keys state has just acknowledged, it is not one of the closest peers.
func (p *Planner) recordExtraReplicaPositions(state *peerState, positions keyspace.Set) {
	if !positions.IsEmpty() {
		closest := p.table.Live().Assign(state.Position(), keyspace.ReplicaCount)
		state.extraReplica = state.extraReplica.Union(positions).Subtract(positions.Intersect(closest))
	}
}

// markPromotedExtraReplicas makes the records that state got as an extra replica due where the floor depends on them.
// The floor counts only deliveries to the closest peers, and those become too few where many more holders leave than join.
func (p *Planner) markPromotedExtraReplicas(state *peerState) {
	promoted := state.extraReplica.Intersect(p.table.Live().Assign(state.Position(), floorHolderCount))
	for !promoted.IsEmpty() {
		covered := p.findPositionsAboveFloor(promoted)
		if covered.IsEmpty() {
			state.ledger.Backdate(promoted, p.clock.Wall().Add(-p.config.Interval))
			return
		}
		promoted = promoted.Subtract(covered)
	}
}

// findPositionsAboveFloor returns a part of positions, including the first one, that floorHolderCount
// peers got in the last interval while they were among the closest. It is empty if the first one has fewer.
func (p *Planner) findPositionsAboveFloor(positions keyspace.Set) keyspace.Set {
	first, _ := positions.FindNext(0)
	cutoff, holderCount := p.clock.Wall().Add(-p.config.Interval), 0
	for _, holder := range p.table.ListPeers(p.table.EncloseHolders(first.Prefix16().Prefix())) {
		state := p.peers.get(holder)
		entry := state.ledger.FindEntry(first)
		isBeingRenewed := entry.Sequence > 0 && holder.Status() == peertable.Live && p.table.GetAssignment(holder).Contains(first)
		if entry.SentAfter < cutoff && !isBeingRenewed || state.extraReplica.Contains(first) {
			continue
		}
		positions = positions.Intersect(entry.Positions).Subtract(state.extraReplica)
		if holderCount++; holderCount == floorHolderCount {
			return positions
		}
	}
	return keyspace.Set{}
}
