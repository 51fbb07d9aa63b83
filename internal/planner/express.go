package planner

import (
	"slices"
	"sort"
)

const (
	// maxExpressKeys is the size of the largest express commit, and of a burst of them.
	maxExpressKeys = 1000
	// expressShare is the share of the throughput that express keys may take. They are sent again at their release.
	expressShare     = 1.0 / 6
	maxExpressRanges = 1024
)

// SequenceSet is a set of commits, as sorted ranges.
type SequenceSet []SequenceRange

// SequenceRange is the commits above After and at most UpTo.
type SequenceRange struct{ After, UpTo Sequence }

// Contains reports whether sequence is in s.
func (s SequenceSet) Contains(sequence Sequence) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].UpTo >= sequence })
	return index < len(s) && s[index].After < sequence
}

// expressCommits selects the small commits whose keys overtake a backlog. A watermark
// releases keys only in the order of their commits, so ordinary visits carry these ahead of it.
// That also repairs the earlier records of a key that was removed and provided again.
type expressCommits struct {
	selected SequenceSet
	// sequence and addedCount are those of keyIndex at updatedAt.
	sequence   Sequence
	addedCount int64
	updatedAt  instant
	// usedKeys is a leaky bucket of the selected keys.
	usedKeys float64
}

// selectExpressCommits judges the commits since its last call.
func (p *Planner) selectExpressCommits() {
	e := &p.express
	if p.backlog.held.getTotal() == 0 {
		*e = expressCommits{sequence: p.keys.sequence, addedCount: p.keys.addedCount}
	}
	if e.sequence == p.keys.sequence {
		return
	}
	commits, keyCount := SequenceRange{e.sequence, p.keys.sequence}, float64(p.keys.addedCount-e.addedCount)
	e.usedKeys = max(0, e.usedKeys-expressShare*float64(p.getWindowSize())*float64(p.now-e.updatedAt)/float64(p.periods.delivery))
	e.sequence, e.addedCount, e.updatedAt = p.keys.sequence, p.keys.addedCount, p.now
	if e.usedKeys+keyCount > maxExpressKeys {
		return
	}
	e.usedKeys += keyCount
	if last := len(e.selected) - 1; last >= 0 && e.selected[last].UpTo == commits.After {
		e.selected[last].UpTo = commits.UpTo
		return
	}
	lowest := p.keys.sequence
	for _, watermark := range p.backlog.listWatermarks() {
		lowest = min(lowest, watermark.Sequence)
	}
	if e.selected = slices.DeleteFunc(e.selected, func(r SequenceRange) bool { return r.UpTo <= lowest }); len(e.selected) < maxExpressRanges {
		e.selected = append(e.selected, commits)
	}
}

// addExpressKeys adds the express keys that its peer lacks to task, if keys have been held there for a quarter of the grace.
func (p *Planner) addExpressKeys(task *Task) {
	state, selected := task.state, p.express.selected
	if len(selected) == 0 {
		state.expressLedger = nil
		return
	}
	if p.now-p.config.Grace/4 < p.backlog.findOldest(newBucketSpan(state.assignment.Bounds().Range())) || !p.maySend(state) {
		return
	}
	lack, upTo := state.expressLedger.planTransfer(state.assignment, &p.backlog.held), selected[len(selected)-1].UpTo
	for _, lacking := range append(lack.New, Selection{Positions: lack.Missing}) {
		for _, released := range p.backlog.selectReleased(lacking.Positions) {
			if after := max(lacking.After, released.UpTo, selected[0].After); after < upTo && p.backlog.held.mayHaveKeys(released.Positions, after) {
				task.transfer.Express = append(task.transfer.Express, Selection{released.Positions, after, upTo})
			}
		}
	}
	task.transfer.ExpressCommits = slices.Clone(selected)
}

// acknowledgeExpressKeys enters the express keys that the peer of task acknowledged into its expressLedger.
func acknowledgeExpressKeys(task *Task, progress Progress) {
	if express := &task.state.expressLedger; !progress.Express.IsEmpty() {
		express.acknowledgeAll(progress.Express, task.transfer.Express[0].UpTo, 0)
		express.compact(0, 0)
	}
}
