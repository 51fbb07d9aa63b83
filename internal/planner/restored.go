package planner

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const maxRestoredKeys = 1 << 16

// RestoredKey is a key that was removed and saved again. Most of its holders
// may still have its record, so the others get it as an express key.
type RestoredKey struct {
	Position keyspace.Position
	// EarlierSequence is the commit that had saved the key before, and Absence is how long it was removed.
	EarlierSequence Sequence
	Absence         time.Duration
}

// restoredEntry says that the key at position was saved up to the commit upTo, and that transfers since omittedSince omitted it.
type restoredEntry struct {
	position     keyspace.Position
	omittedSince instant
	upTo         Sequence
}

// restoredList is sorted by position, then by omittedSince.
type restoredList []restoredEntry

// mayBeLacking reports whether l has a key at position that a peer with fills may lack.
func (l restoredList) mayBeLacking(position keyspace.Position, fills ledger) bool {
	index := sort.Search(len(l), func(index int) bool { return l[index].position >= position })
	if index == len(l) || l[index].position != position {
		return false
	}
	e, _ := fills.findEntry(position)
	return e.SentAfter >= l[index].omittedSince
}

// getMaxAbsence returns the absence up to which a key's earlier records outlast a backlog, even if they missed a renewal.
func (p *Planner) getMaxAbsence() time.Duration { return (p.config.RecordTTL - p.config.Interval) / 2 }

// recordFill adds positions to the fills of state. It also adds the outdated entries of
// an earlier assignment, which no longer seem outdated once their missing keys are removed.
func (p *Planner) recordFill(state *peerState, positions keyspace.Set) {
	expiry := p.now - p.getMaxAbsence() - p.config.Grace
	if p.lastRemove < expiry && len(p.express.restored) == 0 {
		state.fills = nil
		return
	}
	for _, e := range state.ledger {
		isNewer := func(other entry) bool { return other.Sequence > e.Sequence }
		if slices.ContainsFunc(state.ledger, isNewer) && e.Positions.Intersect(state.assignment).IsEmpty() {
			state.fills.acknowledgeAll(e.Positions, 0, p.now+p.config.Interval)
		}
	}
	state.fills.acknowledgeAll(positions, 0, p.now)
	state.fills = slices.DeleteFunc(state.fills, func(e entry) bool { return e.SentAfter < expiry })
	state.fills.compact(0, 0)
}

// earlyRemoves describes the removes during a backlog: until latest, they may have removed keys above the sequence after before their release.
type earlyRemoves struct {
	after  Sequence
	latest instant
}

// recordRemove notes a remove, before the backlog reflects it.
func (p *Planner) recordRemove() {
	if p.lastRemove = p.now; p.backlog.held.getTotal() == 0 {
		return
	}
	lowest := p.backlog.findLowestWatermark()
	if p.now-p.earlyRemoves.latest < p.config.RecordTTL {
		lowest = min(lowest, p.earlyRemoves.after)
	}
	p.earlyRemoves = earlyRemoves{lowest, p.now}
}

// ReportRestoredKeys reports keys after the UpdateKeys of their commits.
func (p *Planner) ReportRestoredKeys(keys []RestoredKey) {
	e := &p.express
	if len(keys) == 0 {
		return
	}
	lowest := p.backlog.findLowestWatermark()
	e.restored = slices.DeleteFunc(slices.Clone(e.restored), func(r restoredEntry) bool { return r.upTo <= lowest })
	// A burst may be as large as the node delivers in a grace.
	room := p.drainBucket(&e.restoredBudget) + float64(p.getWindowSize())*float64(p.config.Grace/p.periods.delivery)
	for _, key := range keys {
		// A key costs the share of its holders that churn replaces until it is sent.
		omittedSince, cost := p.now-key.Absence, 1-math.Exp(-max(ReferenceChurn, p.probes.estimateChurn())*float64(key.Absence+p.config.Grace/2)/float64(p.config.Interval))
		unreleased := omittedSince <= p.earlyRemoves.latest+p.periods.coalesce && key.EarlierSequence > p.earlyRemoves.after
		if unreleased || key.Absence > p.getMaxAbsence() {
			omittedSince, cost = 0, 1
		}
		if cost <= room && len(e.restored) < maxRestoredKeys && key.Absence < p.config.RecordTTL {
			e.restored = append(e.restored, restoredEntry{key.Position, omittedSince, p.keys.sequence})
			room, e.restoredBudget.keyCount = room-cost, e.restoredBudget.keyCount+cost
		}
	}
	slices.SortFunc(e.restored, func(a, b restoredEntry) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.omittedSince, b.omittedSince))
	})
	e.extendBounds(sequenceRange{e.sequence, p.keys.sequence})
}
