package planner

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// A gap is the positions at which a live peer lacks keys that their other
// holders have. The risk of a position is the number of gaps that contain it.
const (
	// maxRisk is the risk from which keys are not findable.
	maxRisk = keyspace.ReplicaCount - keyspace.FindableCount + 1
	// urgentRisk is the risk from which positions are sent before others.
	urgentRisk = 2
	// gapBits limits a gap to 256 parts of the prefix around its assignment, which keeps its set small.
	gapBits = 8
)

// updateGap derives the gap of a live peer from all that it lacks.
func (p *Planner) updateGap(state *peerState, lack Transfer) {
	// One new key makes a whole ledger entry lacking, so a few count only once they are late.
	isDense := func(selection Selection) bool { return selection.After < p.releases.denseSequence }
	switch since := state.lackingSince[classNewKeys]; {
	case state.slow && (since != 0 && p.now-since > p.config.Grace/4 || slices.ContainsFunc(lack.New, isDense)):
		p.setGap(state, lack.getAbsent())
	case lack.first:
		p.setGap(state, lack.restoreGap)
	default:
		p.setGap(state, lack.Missing.Union(lack.restoreGap))
	}
}

// getCellLength returns the prefix length of the parts of the gap of state.
func getCellLength(state *peerState) uint8 {
	return min(state.assignment.Bounds().Length+gapBits, keyspace.PositionBits)
}

// setGap records the gap of state less its claim, and notes which queued peers have a different risk now.
func (p *Planner) setGap(state *peerState, gap keyspace.Set) {
	if !gap.IsEmpty() {
		if len(p.table.reliable) < len(p.table.live) {
			// A substitute for an unreliable peer does not make a key findable.
			gap = gap.Intersect(p.table.live.Assign(state.position, HolderCount))
		}
		gap = gap.Coarsen(getCellLength(state))
	}
	if state.task != nil {
		gap = gap.Subtract(state.task.transfer.Urgent)
	}
	if gap == state.gap {
		return
	}
	added, previous := gap.Subtract(state.gap), state.gap
	state.gap = gap
	for _, neighbor := range p.table.listHolders(gap.Union(previous).Bounds()) {
		if neighbor == state || neighbor.task != nil || neighbor.changed || neighbor.gap.IsEmpty() {
			continue
		}
		neighbor.riskOverstated = neighbor.risk > 1
		if neighbor.risk < maxRisk && !neighbor.gap.Intersect(added).IsEmpty() {
			p.markChanged(neighbor)
		}
	}
}

// updateFirstRisks makes the first peers of the queues that risk orders the right ones.
// The others are corrected only when they come first, because every progress report lowers some risks.
func (p *Planner) updateFirstRisks() {
	for _, class := range []class{classRepair, classSlow} {
		for state, _ := p.ready[class].getFirst(); state != nil && state.riskOverstated; state, _ = p.ready[class].getFirst() {
			p.reschedule(state)
		}
	}
}

// mayHaveRepairableKeys reports whether positions may have keys that repairs carry: released or restored ones.
func (p *Planner) mayHaveRepairableKeys(positions keyspace.Set) bool {
	return p.backlog.released.mayHaveKeys(positions, 0) || p.express.restored.countEntries(positions) > 0
}

func (p *Planner) estimateRepairableKeys(positions keyspace.Set) float64 {
	return p.backlog.released.estimateCount(positions) + float64(p.express.restored.countEntries(positions))
}

// findHighestRisk returns the highest risk, up to maxRisk, of the repairable keys in positions, and where it applies.
func (p *Planner) findHighestRisk(positions keyspace.Set) (risk int, riskiest keyspace.Set) {
	if positions.IsEmpty() {
		return 0, positions
	}
	// atLeast holds the positions by the least risk that they have.
	atLeast := [maxRisk + 1]keyspace.Set{positions}
	for _, state := range p.table.listHolders(positions.Bounds()) {
		if state.gap.IsEmpty() {
			continue
		}
		for level := maxRisk; level > 0; level-- {
			atLeast[level] = atLeast[level].Union(atLeast[level-1].Intersect(state.gap))
		}
		if atLeast[maxRisk] == positions {
			break
		}
	}
	for risk = maxRisk; risk > 0 && !p.mayHaveRepairableKeys(atLeast[risk]); {
		risk--
	}
	return risk, atLeast[risk]
}
