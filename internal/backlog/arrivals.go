package backlog

import (
	"sort"

	"github.com/keysweep/keysweep/internal/ledger"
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

// CountAddedAfter returns a close upper bound of the keys that were added after the commit sequence.
func (b *Backlog) CountAddedAfter(sequence ledger.Sequence) int64 {
	index := sort.Search(len(b.arrivals), func(index int) bool { return b.arrivals[index].sequence > sequence })
	if index == 0 {
		return b.addedCount
	}
	return b.addedCount - b.arrivals[index-1].addedCount
}
