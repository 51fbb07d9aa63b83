package planner

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const maxRestoredKeys = 1 << 16

// restoredEntry says that the key at position was saved again, at the latest by the commit upTo.
type restoredEntry struct {
	position keyspace.Position
	// unreleased is set if the key may have been removed before its release, so that any peer may lack it.
	unreleased bool
	// expiresAt is when its earlier records may begin to expire, or never if they are not to be renewed.
	expiresAt instant
	removedAt instant
	upTo      Sequence
	// From these times on, a peer that lacks the key or its renewal has a gap there.
	repairDeadline, renewalDeadline instant
}

// restoredList is sorted by position.
type restoredList []restoredEntry

// findEntries returns the entries at position.
func (l restoredList) findEntries(position keyspace.Position) restoredList {
	return l[sort.Search(len(l), func(index int) bool { return l[index].position >= position }):l.searchAfter(position)]
}

// searchAfter returns the index of the first entry after position.
func (l restoredList) searchAfter(position keyspace.Position) int {
	return sort.Search(len(l), func(index int) bool { return l[index].position > position })
}

// selectEntries yields the runs of entries that lie in positions.
func (l restoredList) selectEntries(positions keyspace.Set) iter.Seq[restoredList] {
	return func(yield func(restoredList) bool) {
		for rest := l; len(rest) > 0; {
			member, last := positions.FindRun(rest[0].position)
			end := rest.searchAfter(last)
			if member && !yield(rest[:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

func (l restoredList) countEntries(positions keyspace.Set) (count int) {
	for entries := range l.selectEntries(positions) {
		count += len(entries)
	}
	return count
}

// merge returns a new list of the entries of l above the sequence released, and of as many of the first of added as fit. It reorders added.
func (l restoredList) merge(added []restoredEntry, released Sequence) restoredList {
	merged := slices.DeleteFunc(append(make(restoredList, 0, len(l)+len(added)), l...), func(r restoredEntry) bool { return r.upTo <= released })
	end := len(merged)
	added = added[:min(len(added), maxRestoredKeys-end)]
	slices.SortFunc(added, func(a, b restoredEntry) int { return cmp.Compare(a.position, b.position) })
	merged = merged[:end+len(added)]
	for index, r := range slices.Backward(added) {
		start := merged[:end].searchAfter(r.position)
		copy(merged[start+index+1:], merged[start:end])
		merged[start+index], end = r, start
	}
	return merged
}

// shiftTimes returns l with delta added to its instants.
func (l restoredList) shiftTimes(delta time.Duration) restoredList {
	shifted := slices.Clone(l)
	for index := range shifted {
		r := &shifted[index]
		shiftInstants(delta, &r.removedAt, &r.expiresAt, &r.repairDeadline, &r.renewalDeadline)
	}
	return shifted
}
