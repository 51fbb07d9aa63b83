package planner

import (
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// maxNeighborCount bounds the peers that are examined for the holders of some positions. A complete table has about 100.
const maxNeighborCount = 384

// listNeighbors returns the known peers that may hold keys of positions. If those are too many, it returns the ones next to state.
func (p *Planner) listNeighbors(state *peerState, positions keyspace.Set) []*peertable.Peer {
	holders := p.table.ListHolders(positions.Bounds())
	if len(holders) > maxNeighborCount {
		index := sort.Search(len(holders), func(index int) bool { return holders[index].Position() >= state.Position() })
		holders = holders[min(max(index-maxNeighborCount/2, 0), len(holders)-maxNeighborCount):][:maxNeighborCount]
	}
	p.dispatch.cost += len(holders) / 8
	return holders
}

// getRepairedKeys returns the keys whose holders order the chunks of state.
// A slow peer cannot wait until keys are established: its first hours decide which of them it has.
func (p *Planner) getRepairedKeys(state *peerState) *backlog.KeyIndex {
	if p.peerSpeeds.IsSlow(p.estimator.GetRecordSeconds(state.rate)) {
		return p.backlog.Released()
	}
	return p.backlog.Established()
}

// findDeficit returns where a live peer is no holder, although it is one of the closest.
func (p *Planner) findDeficit(state *peerState, needs peerNeeds) (deficit scheduler.Deficit) {
	if !state.KeepsRecords() {
		return scheduler.Deficit{Discarded: needs.closest}
	}
	if missing := needs.Missing.Intersect(needs.closest); p.getRepairedKeys(state).MayHaveKeys(missing, 0) {
		deficit.Missing, deficit.Outdated = missing.Subtract(needs.Expired), missing.Intersect(needs.Expired)
	}
	if p.policy.VisitBudget*2*float64(p.periods.establish) < float64(p.periods.churn) {
		// Visits are so rare that new keys are late everywhere, and each visit would be for a few of them.
		return deficit
	}
	established := p.backlog.Established()
	for _, selection := range needs.New {
		if !established.MayHaveKeys(selection.Positions, selection.After) {
			continue
		}
		for _, released := range p.backlog.SelectReleased(selection.Positions.Intersect(needs.closest)) {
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
func (p *Planner) setDeficit(state *peerState, deficit scheduler.Deficit) {
	if deficit == state.deficit {
		return
	}
	changed := state.deficit.GetPositions().Union(deficit.GetPositions())
	state.deficit = deficit
	for _, known := range p.listNeighbors(state, changed) {
		if known.Status() != peertable.Live {
			continue
		}
		if neighbor := p.peers.get(known); neighbor != state && !neighbor.isValueStale && neighbor.deficit.IsRepairable() {
			neighbor.isValueStale = true
			p.dispatch.staleValues = append(p.dispatch.staleValues, neighbor)
		}
	}
}

// valueDeficit returns the values of the records that would remove the deficit of state.
// The repairs of the peers that are mature before minMaturity count as delivered.
func (p *Planner) valueDeficit(state *peerState, minMaturity clock.Wall) scheduler.ValueMap {
	neighbors := p.listNeighbors(state, state.deficit.GetPositions())
	around := scheduler.Neighborhood{
		Deficits: p.dispatch.deficitBuffer[:0], Keys: p.getRepairedKeys(state),
		ClosestCount: min(max(len(p.table.Live()), keyspace.FindableCount), keyspace.ReplicaCount),
		WereFindable: func() bool { return p.wasFindable(state, neighbors) },
	}
	if p.policy.IsSessionLimited {
		// Between rare visits a key loses about one holder unnoticed.
		around.ClosestCount--
	}
	for _, known := range neighbors {
		if known.Status() != peertable.Live {
			continue
		}
		if neighbor := p.peers.get(known); neighbor != state && (!neighbor.deficit.Discarded.IsEmpty() ||
			neighbor.deficit.IsRepairable() && p.table.Forecast.GetMaturityTime(known) >= minMaturity) {
			around.Deficits = append(around.Deficits, &neighbor.deficit)
		}
	}
	p.dispatch.deficitBuffer, p.dispatch.cost = around.Deficits, p.dispatch.cost+len(around.Deficits)
	return scheduler.NewValueMap(state.deficit, around)
}

// wasFindable reports whether enough of neighbors, live or not, have ever acknowledged a sample of the keys that state lacks.
func (p *Planner) wasFindable(state *peerState, neighbors []*peertable.Peer) bool {
	position, _ := p.getRepairedKeys(state).FindPosition(state.deficit.GetPositions(), 0, state.Position())
	holderCount := 0
	for _, known := range neighbors {
		if known.HasAnswered() && p.peers.get(known).ledger.FindEntry(position).Sequence > 0 {
			holderCount++
		}
	}
	return holderCount >= min(keyspace.FindableCount, len(p.table.Live()))
}
