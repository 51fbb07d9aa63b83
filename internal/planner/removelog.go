package planner

import (
	"math"
	"sort"
)

// removeGroup describes consecutive removes, up to the commit upTo.
type removeGroup struct {
	upTo        Sequence
	first, last instant
	// releasedUpTo is a sequence up to which every key was released before its remove.
	releasedUpTo Sequence
}

// removeLog dates the removes of the last RecordTTL on the planner's clock. Its first group stands for all earlier ones too.
type removeLog []removeGroup

// findGroup returns the group of the remove with the given commit. Its times are 0 if there is none.
func (l removeLog) findGroup(commit Sequence) (group removeGroup) {
	if index := sort.Search(len(l), func(index int) bool { return l[index].upTo >= commit }); index < len(l) {
		group = l[index]
	}
	return group
}

// getLatest returns the time of the latest remove, or 0.
func (l removeLog) getLatest() instant {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].last
}

// mayHaveRecords reports whether peers may still hold records that were sent by lastSentAt, which is 0 if there are none.
func (p *Planner) mayHaveRecords(lastSentAt instant) bool {
	return lastSentAt != 0 && (p.now-lastSentAt < p.config.RecordTTL || p.hasClockStepped())
}

// recordRemove notes a remove, before the backlog reflects it.
func (p *Planner) recordRemove() {
	for len(p.removes) > 1 && !p.mayHaveRecords(p.removes[1].last) {
		p.removes = p.removes[1:]
	}
	if len(p.removes) == 0 || p.now-p.removes[len(p.removes)-1].first > p.periods.delivery {
		// The commit was visible shortly before it was reported.
		p.removes = append(p.removes, removeGroup{first: p.now - p.periods.coalesce, releasedUpTo: math.MaxUint64})
	}
	group := &p.removes[len(p.removes)-1]
	group.upTo, group.last = p.keys.sequence, p.now
	if p.backlog.held.getTotal() > 0 {
		group.releasedUpTo = min(group.releasedUpTo, p.backlog.findLowestWatermark())
	}
}
