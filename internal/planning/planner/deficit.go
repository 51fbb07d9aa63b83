package planner

import (
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// maxNeighborCount bounds the peers that are examined for the holders of some positions. A complete table has about 100.
const maxNeighborCount = 384

// listNeighbors returns the known peers that may hold keys of positions, as far as listPeersAround does.
func (state *peerState) listNeighbors(positions keyspace.Set) []*peertable.Peer {
	return state.listPeersAround(state.env.table.EncloseHolders(positions.Bounds()))
}

// listPeersAround returns the known peers of prefix. If those are too many, it returns the ones next to state.
func (state *peerState) listPeersAround(prefix keyspace.Prefix) []*peertable.Peer {
	holders := state.env.table.ListPeers(prefix)
	if len(holders) > maxNeighborCount {
		index := sort.Search(len(holders), func(index int) bool { return holders[index].Position() >= state.Position() })
		holders = holders[min(max(index-maxNeighborCount/2, 0), len(holders)-maxNeighborCount):][:maxNeighborCount]
	}
	state.env.cost += len(holders) / 8
	return holders
}

// hasLowRate reports whether the peer takes far longer for a record than most.
func (state *peerState) hasLowRate() bool {
	return state.env.peerSpeeds.IsSlow(state.env.estimator.GetRecordSeconds(state.rate))
}

// getRepairedKeys returns the keys whose holders order the chunks of state.
// A slow peer cannot wait until keys are established: its first hours decide which of them it has.
func (state *peerState) getRepairedKeys() *backlog.KeyIndex {
	if state.hasLowRate() {
		return state.env.backlog.Released()
	}
	return state.env.backlog.Established()
}

// findDeficit returns where a live peer is no holder, although it is one of the closest.
func (state *peerState) findDeficit(needs peerNeeds) (deficit scheduler.Deficit) {
	if !state.KeepsRecords() {
		return scheduler.Deficit{Discarded: needs.closest}
	}
	if missing := needs.Missing.Intersect(needs.closest); state.getRepairedKeys().MayHaveKeys(missing, 0) {
		deficit.Missing, deficit.Outdated = missing.Subtract(needs.Expired), missing.Intersect(needs.Expired)
		deficit.HasExpired = !deficit.Outdated.IsEmpty()
	}
	if state.env.policy.VisitBudget*2*float64(state.env.periods.establish) < float64(state.env.periods.churn) {
		// Visits are so rare that new keys are late everywhere, and each visit would be for a few of them.
		return deficit
	}
	established := state.env.backlog.Established()
	for _, selection := range needs.New {
		if !established.MayHaveKeys(selection.Positions, selection.After) {
			continue
		}
		for _, released := range state.env.backlog.SelectReleased(selection.Positions.Intersect(needs.closest)) {
			switch {
			case released.UpTo <= selection.After || !established.MayHaveKeys(released.Positions, selection.After):
			case selection.After == 0:
				deficit.Missing = deficit.Missing.Union(released.Positions)
			default:
				deficit.Outdated = deficit.Outdated.Union(released.Positions)
			}
		}
	}
	return deficit
}

// setDeficit sets the deficit of state, and notes whose values that changes.
func (state *peerState) setDeficit(deficit scheduler.Deficit) {
	if deficit.IsRepairable() {
		// A young peer may be left without its records.
		isYoung := state.env.policy.IsChurnTransient && state.env.table.Forecast.GetMaturityTime(state.Peer) > state.env.clock.Wall()
		deficit.Position, deficit.IsPrompt = state.Position(), !isYoung && !state.IsFailingChunks() && !state.hasLowRate()
	}
	if deficit == state.deficit {
		return
	}
	changed := state.deficit.GetPositions().Union(deficit.GetPositions())
	state.deficit = deficit
	for _, known := range state.listNeighbors(changed) {
		if known.Status() != peertable.Live {
			continue
		}
		if neighbor := state.env.peers.get(known); neighbor != state && !neighbor.isValueStale && neighbor.deficit.IsRepairable() {
			neighbor.isValueStale = true
			state.env.staleValues = append(state.env.staleValues, neighbor)
		}
	}
}

// valueDeficit returns the values of the records that would remove the deficit of state.
func (state *peerState) valueDeficit() scheduler.ValueMap {
	neighbors := state.listNeighbors(state.deficit.GetPositions())
	around := scheduler.Neighborhood{
		Deficits: state.env.deficitBuffer[:0], Keys: state.getRepairedKeys(),
		ClosestCount: min(max(len(state.env.table.Live()), keyspace.FindableCount), keyspace.ReplicaCount),
		WereFindable: state.wasFindable,
	}
	if state.env.policy.IsSessionLimited || state.env.policy.AreProbesCostly {
		// Between rare visits a key loses about one holder unnoticed.
		around.ClosestCount--
	}
	for _, known := range neighbors {
		if known.Status() != peertable.Live {
			continue
		}
		if neighbor := state.env.peers.get(known); neighbor != state && (!neighbor.deficit.Discarded.IsEmpty() || neighbor.deficit.IsRepairable()) {
			around.Deficits = append(around.Deficits, &neighbor.deficit)
		}
	}
	state.env.deficitBuffer, state.env.cost = around.Deficits, state.env.cost+2*len(around.Deficits)
	return scheduler.NewValueMap(state.deficit, around)
}

// selectNeededPositions returns the part of missing, which state lacks, that allowedCount (1 or 2) other peers lack too and are not sent first.
// The peer that will be a holder for longest goes first: the closer one, or under transient churn the older one.
func (state *peerState) selectNeededPositions(missing keyspace.Set, allowedCount int) keyspace.Set {
	// lackedBy[n] is the part of missing that more than n such peers lack.
	var lackedBy [2]keyspace.Set
	forecast, now := state.env.table.Forecast, state.env.clock.Wall()
	for _, known := range state.listNeighbors(missing) {
		if known.Status() != peertable.Live || known == state.Peer {
			continue
		}
		neighbor := state.env.peers.get(known)
		shared := neighbor.deficit.GetPositions().Intersect(missing)
		if shared.IsEmpty() {
			continue
		}
		state.env.cost++
		maturityLead := max(forecast.GetMaturityTime(known), now).Sub(max(forecast.GetMaturityTime(state.Peer), now))
		switch {
		case !neighbor.deficit.IsRepairable() || neighbor.IsStalled() || neighbor.isSlow(state.env.backlog.Released().EstimateCount(shared)):
		case !state.env.policy.IsChurnTransient || maturityLead == 0:
			shared = shared.Intersect(keyspace.Population{known.Position()}.Assign(state.Position(), 1))
		case maturityLead < 0:
			continue
		}
		lackedBy = [2]keyspace.Set{lackedBy[0].Union(shared), lackedBy[1].Union(lackedBy[0].Intersect(shared))}
	}
	return lackedBy[allowedCount-1]
}

// assignDueHolder returns the part of closest at which state is one of the scheduler.DueHolderCount closest peers, or stands in for one that is not prompt.
func (state *peerState) assignDueHolder(closest keyspace.Set) keyspace.Set {
	positions := state.env.table.AssignClosest(state.Peer, scheduler.DueHolderCount)
	if rest := closest.Subtract(positions); !rest.IsEmpty() {
		for _, known := range state.listNeighbors(rest) {
			if deficit := &state.env.peers.get(known).deficit; known != state.Peer && deficit.IsRepairable() && !deficit.IsPrompt {
				positions = positions.Union(rest.Intersect(deficit.GetPositions()))
			}
		}
	}
	return positions
}

// wasFindable reports whether enough peers, live or not, have ever acknowledged a sample of the keys that state lacks.
func (state *peerState) wasFindable() bool {
	position, _ := state.getRepairedKeys().FindPosition(state.deficit.GetPositions(), 0, state.Position())
	// A mass join leaves the earlier holders outside the prefix of the present ones.
	const extraBits = 2
	around, holderCount := state.env.table.EncloseHolders(state.deficit.GetPositions().Bounds()), 0
	for _, known := range state.listPeersAround(keyspace.NewPrefix(around.Start, max(around.Length, extraBits)-extraBits)) {
		if !known.HasAnswered() || !state.env.peers.mayHaveRecords(known, keyspace.Range{First: position, Last: position}) {
			continue
		}
		if state.env.cost++; state.env.peers.get(known).ledger.FindEntry(position).Sequence > 0 {
			holderCount++
		}
	}
	return holderCount >= min(keyspace.FindableCount, len(state.env.table.Live()))
}
