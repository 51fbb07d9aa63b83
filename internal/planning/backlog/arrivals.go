package backlog

import (
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// maxArrivals bounds an arrivalLog.
const maxArrivals = 2048

// arrivalLog holds the number of keys added up to some commits, in their order.
type arrivalLog []arrival

type arrival struct {
	sequence   ledger.Sequence
	addedCount int64
}

// add appends a commit. A full log drops the entries that tell least: those close to the previous one, for their age.
func (l *arrivalLog) add(latest arrival) {
	if last := len(*l) - 1; last >= 0 && (*l)[last].sequence == latest.sequence {
		*l = (*l)[:last]
	}
	if len(*l) >= maxArrivals {
		kept := (*l)[:1]
		for _, next := range (*l)[1:] {
			if step := next.addedCount - kept[len(kept)-1].addedCount; step > (latest.addedCount-next.addedCount)/64 {
				kept = append(kept, next)
			}
		}
		*l = kept
	}
	*l = append(*l, latest)
}

// KeyCount says that at least Count of the saved keys have a sequence of at most Sequence.
type KeyCount struct {
	Sequence ledger.Sequence `json:"sequence"`
	Count    int64           `json:"count"`
}

// listKeyCounts summarizes the arrivals in a few dozen entries, which are closest together for the latest commits.
func (b *Backlog) listKeyCounts() (counts []KeyCount) {
	total := b.saved.GetTotal()
	maxCount := total
	for _, entry := range slices.Backward(b.arrivals) {
		if count := total - (b.addedCount - entry.addedCount); count > 0 && count <= maxCount {
			counts, maxCount = append(counts, KeyCount{entry.sequence, count}), count-max(1, total/200, (total-count)/8)
		}
	}
	slices.Reverse(counts)
	return counts
}

// restoreArrivals enters the commits of counts that precede the first Update.
func (b *Backlog) restoreArrivals(counts []KeyCount) {
	for _, count := range slices.Backward(counts) {
		if len(b.arrivals) > 0 && count.Sequence < b.arrivals[0].sequence {
			b.arrivals = slices.Insert(b.arrivals, 0, arrival{count.Sequence, min(count.Count, b.addedCount)})
		}
	}
}

// CountAddedAfter returns a close upper bound of the keys that were added after the commit sequence.
func (b *Backlog) CountAddedAfter(sequence ledger.Sequence) int64 {
	index := sort.Search(len(b.arrivals), func(index int) bool { return b.arrivals[index].sequence > sequence })
	if index == 0 {
		return b.addedCount
	}
	return b.addedCount - b.arrivals[index-1].addedCount
}

// EstimateReleasedAfter returns about how many released keys of positions were added after the commit sequence.
func (b *Backlog) EstimateReleasedAfter(positions keyspace.Set, sequence ledger.Sequence) float64 {
	laterShare := float64(b.CountAddedAfter(sequence)-b.held.GetTotal()) / float64(1+b.saved.GetTotal()-b.held.GetTotal())
	return min(max(laterShare, 0), 1) * b.released.EstimateCount(positions)
}
