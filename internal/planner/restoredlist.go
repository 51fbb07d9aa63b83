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
	// Every holder gets the key if it may have been removed before its release, or if its records may expire at any time.
	unreleased, expiring bool
	removedAt            instant
	upTo                 Sequence
	// deadline is the time from which a peer that lacks the key has a gap there.
	deadline instant
}

func (r restoredEntry) mayBeOmitted(omissions omissionList) bool {
	mayLack, _ := omissions.checkKey(r.position, r.removedAt)
	return mayLack
}

// restoredList is sorted by position.
type restoredList []restoredEntry

// search returns the index of the first entry at or after position.
func (l restoredList) search(position keyspace.Position) int {
	return sort.Search(len(l), func(index int) bool { return l[index].position >= position })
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
		shiftInstants(delta, &shifted[index].removedAt, &shifted[index].deadline)
	}
	return shifted
}

// mayBeLacking reports whether l has a key at position that a peer with omissions may lack.
func (l restoredList) mayBeLacking(position keyspace.Position, omissions omissionList) bool {
	for index := l.search(position); index < len(l) && l[index].position == position; index++ {
		if l[index].unreleased || l[index].expiring || l[index].mayBeOmitted(omissions) {
			return true
		}
	}
	return false
}
