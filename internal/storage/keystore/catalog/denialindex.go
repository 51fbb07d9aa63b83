package catalog

import (
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// denialIndex holds all denials in memory. It is safe for concurrent use.
type denialIndex struct {
	// isLoaded is set once, because a salvage may lose or revive the rows.
	isLoaded atomic.Bool
	// needsCheck tells that the rows may differ from the index.
	needsCheck atomic.Bool
	count      atomic.Int64

	mutex sync.RWMutex
	// byPrefix has the denials of each 16-bit prefix, sorted by position. Their rows have the same grouping, so a load fills one group at a time.
	byPrefix map[uint16][]locatedDenial
	logIndex logIndex
}

// locatedDenial is a denial and the position of its key.
type locatedDenial struct {
	denial
	position keyspace.Position
}

func newDenialIndex() *denialIndex { return &denialIndex{byPrefix: map[uint16][]locatedDenial{}} }

// findPosition returns the group of position, and the part of it from start up to end that is at position. The caller holds mutex.
func (x *denialIndex) findPosition(position keyspace.Position) (group []locatedDenial, start, end int) {
	group = x.byPrefix[uint16(position>>16)]
	start = sort.Search(len(group), func(index int) bool { return group[index].position >= position })
	for end = start; end < len(group) && group[end].position == position; {
		end++
	}
	return group, start, end
}

// applyDenial is idempotent, because a denial has two rows.
func (x *denialIndex) applyDenial(changed denial, isDeletion bool) {
	located := locatedDenial{changed, changed.locateKey()}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	group, start, end := x.findPosition(located.position)
	switch index, prefix := slices.Index(group[start:end], located), uint16(located.position>>16); {
	case index < 0 && !isDeletion:
		x.byPrefix[prefix] = slices.Insert(group, end, located)
		x.count.Add(1)
	case index >= 0 && isDeletion:
		if x.byPrefix[prefix] = slices.Delete(group, start+index, start+index+1); len(group) == 1 {
			delete(x.byPrefix, prefix)
		}
		x.count.Add(-1)
	}
}

func (x *denialIndex) applyLogIndex(changed logIndex, isDeletion bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !isDeletion && changed.value > x.logIndex.value {
		x.logIndex = changed
	}
}

func (x *denialIndex) getLogIndex() logIndex {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.logIndex
}

// listAt returns the denials of the keys at position.
func (x *denialIndex) listAt(position keyspace.Position) []locatedDenial {
	if x.count.Load() == 0 {
		return nil
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	group, start, end := x.findPosition(position)
	return slices.Clone(group[start:end])
}

func (x *denialIndex) findDenial(position keyspace.Position, key []byte) (denial, bool) {
	for _, candidate := range x.listAt(position) {
		if candidate.key == string(key) {
			return candidate.denial, true
		}
	}
	return denial{}, false
}

// listAll yields the denials with the positions of their keys. One that changes meanwhile may or may not appear.
func (x *denialIndex) listAll() iter.Seq2[keyspace.Position, denial] {
	return func(yield func(keyspace.Position, denial) bool) {
		x.mutex.RLock()
		prefixes := slices.Collect(maps.Keys(x.byPrefix))
		x.mutex.RUnlock()
		var group []locatedDenial
		for _, prefix := range prefixes {
			x.mutex.RLock()
			group = append(group[:0], x.byPrefix[prefix]...)
			x.mutex.RUnlock()
			for _, listed := range group {
				if !yield(listed.position, listed.denial) {
					return
				}
			}
		}
	}
}
