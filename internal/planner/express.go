package planner

import (
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// maxExpressKeys is the size of the largest express commit, and of a burst of them.
	maxExpressKeys = 1000
	// expressShare is the share of the throughput that express keys may take. They are sent again at their release.
	expressShare     = 1.0 / 6
	maxExpressRanges = 1024
)

// expressKeys selects the few keys that overtake a backlog: those of small commits, and those that were removed and
// provided again. A watermark releases keys only in the order of their commits, so ordinary visits carry these ahead of it.
type expressKeys struct {
	// commits and restored are sorted. restored is replaced and never changed, because running transfers read it.
	commits  []sequenceRange
	restored restoredList
	// restoredUpTo is the latest commit of restored.
	restoredUpTo Sequence
	// bounds contains the commits of all express keys. It is zero if there are none.
	bounds sequenceRange
	// Restored keys whose earlier records expire by horizon go to every holder. firstExpiry is the earliest such time.
	horizon, firstExpiry instant
	// Each kind has its own budget, so that a stream of small commits cannot displace the other.
	commitBudget, restoredBudget leakyBucket
	// sequence and addedCount are those of keyIndex when commits were last judged.
	sequence   Sequence
	addedCount int64
}

// sequenceRange is the commits above after and at most upTo.
type sequenceRange struct{ after, upTo Sequence }

type leakyBucket struct {
	keyCount  float64
	updatedAt instant
}

// drainBucket brings bucket up to date, and returns how many more keys it can take.
func (p *Planner) drainBucket(bucket *leakyBucket) float64 {
	drainedCount := expressShare * float64(p.getWindowSize()) * float64(max(0, p.now-bucket.updatedAt)) / float64(p.periods.delivery)
	*bucket = leakyBucket{max(0, bucket.keyCount-drainedCount), p.now}
	return maxExpressKeys - bucket.keyCount
}

func (e *expressKeys) extendBounds(commits sequenceRange) {
	if e.bounds.upTo == 0 {
		e.bounds.after = commits.after
	}
	e.bounds.upTo = commits.upTo
}

// selectExpressCommits judges the commits since its last call.
func (p *Planner) selectExpressCommits() {
	e := &p.express
	commits, keyCount := sequenceRange{e.sequence, p.keys.sequence}, float64(p.keys.addedCount-e.addedCount)
	e.sequence, e.addedCount = p.keys.sequence, p.keys.addedCount
	if p.backlog.held.getTotal() == 0 {
		*e = expressKeys{sequence: e.sequence, addedCount: e.addedCount}
		return
	}
	if commits.after == commits.upTo || keyCount > p.drainBucket(&e.commitBudget) {
		return
	}
	e.commitBudget.keyCount += keyCount
	e.extendBounds(commits)
	if last := len(e.commits) - 1; last >= 0 && e.commits[last].upTo == commits.after {
		e.commits[last].upTo = commits.upTo
		return
	}
	lowest := p.backlog.findLowestWatermark()
	if e.commits = slices.DeleteFunc(e.commits, func(r sequenceRange) bool { return r.upTo <= lowest }); len(e.commits) < maxExpressRanges {
		e.commits = append(e.commits, commits)
	}
}

// newExpressFilter returns Transfer.IsExpress for the present express keys and state.
func (p *Planner) newExpressFilter(state *peerState) func(keyspace.Position, Sequence) bool {
	commits, restored, holder := slices.Clone(p.express.commits), p.express.restored, p.newExpressHolder(state)
	return func(position keyspace.Position, sequence Sequence) bool {
		index := sort.Search(len(commits), func(index int) bool { return commits[index].upTo >= sequence })
		if index < len(commits) && commits[index].after < sequence {
			if acknowledged, _ := holder.acknowledged.findEntry(position); acknowledged.Sequence < sequence {
				return true
			}
		}
		return slices.ContainsFunc(restored.findEntries(position), func(r restoredEntry) bool {
			_, needed := holder.findNeed(&r)
			return needed
		})
	}
}

// selectExpressKeys returns the held keys of positions among which acknowledged does not cover the express ones.
func (p *Planner) selectExpressKeys(acknowledged ledger, positions keyspace.Set) (selections []Selection) {
	if p.express.areRecordsExpiring() {
		// A key may be needed again, so only the filter can omit it.
		acknowledged = nil
	}
	bounds, lack := p.express.bounds, acknowledged.planTransfer(positions, &p.backlog.held)
	for _, lacking := range append(lack.New, Selection{Positions: lack.Missing}) {
		for _, released := range p.backlog.selectReleased(lacking.Positions) {
			if after := max(lacking.After, released.UpTo, bounds.after); after < bounds.upTo && p.backlog.held.mayHaveKeys(released.Positions, after) {
				selections = append(selections, Selection{released.Positions, after, bounds.upTo})
			}
		}
	}
	return selections
}

func (e *expressKeys) areRecordsExpiring() bool {
	return e.firstExpiry != 0 && e.firstExpiry <= e.horizon
}

// addExpressKeys adds the express keys that its peer lacks to task, if keys have been held there for so long that they are worth sending twice.
func (p *Planner) addExpressKeys(task *Task) {
	state := task.state
	if p.express.bounds.upTo == 0 {
		state.expressLedger = nil
		return
	}
	task.transfer.IsExpress = p.newExpressFilter(state)
	if task.transfer.restoreDeadline != 0 && !task.transfer.fillsPeer() {
		// Other express keys must not delay a repair of restored keys.
		return
	}
	// Probes have no share of the throughput. Unless one can take that of repair, only a few may carry keys at once, and none while upkeep is late.
	isProbe, isRepairIdle := task.class == classProbe, p.running[classRepair]+p.ready[classRepair].Len() == 0
	crowded := p.getUpkeepSlack() == 0 || p.now < p.yieldUntil && float64(p.running[classProbe]) > p.countSufficientTransfers()
	if isProbe && !isRepairIdle && crowded || p.now-p.config.Grace/8 < p.backlog.findOldest(newBucketSpan(state.assignment.Bounds().Range())) || !p.maySend(state) {
		return
	}
	task.transfer.Express = p.selectExpressKeys(state.expressLedger, state.assignment)
	if isProbe && isRepairIdle && len(task.transfer.Express) > 0 {
		p.setClass(task, classRepair)
	}
}

// acknowledgeExpressKeys enters the express keys that the peer of task acknowledged into its expressLedger.
func acknowledgeExpressKeys(task *Task, progress Progress) {
	if express := &task.state.expressLedger; !progress.Express.IsEmpty() {
		express.acknowledgeAll(progress.Express, task.transfer.Express[0].UpTo, task.horizon)
		express.compact(0, 0)
	}
}
