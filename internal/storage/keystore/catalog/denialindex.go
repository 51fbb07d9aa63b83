package catalog

import (
	"iter"
	"slices"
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

	mutex      sync.RWMutex
	byPosition map[keyspace.Position][]denial
	logIndex   logIndex
}

func newDenialIndex() *denialIndex {
	return &denialIndex{byPosition: map[keyspace.Position][]denial{}}
}

// applyDenial is idempotent, because a denial has two rows.
func (x *denialIndex) applyDenial(changed denial, isDeletion bool) {
	position := changed.locateKey()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	previous := x.byPosition[position]
	switch index := slices.Index(previous, changed); {
	case index < 0 && !isDeletion:
		x.byPosition[position] = append(slices.Clip(previous), changed)
		x.count.Add(1)
	case index >= 0 && isDeletion:
		if x.byPosition[position] = slices.Concat(previous[:index], previous[index+1:]); len(previous) == 1 {
			delete(x.byPosition, position)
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

// listAt returns the denials of the keys at position. The caller must not modify them.
func (x *denialIndex) listAt(position keyspace.Position) []denial {
	if x.count.Load() == 0 {
		return nil
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.byPosition[position]
}

func (x *denialIndex) findDenial(position keyspace.Position, key []byte) (denial, bool) {
	for _, candidate := range x.listAt(position) {
		if candidate.key == string(key) {
			return candidate, true
		}
	}
	return denial{}, false
}

// listAll yields the denials with the positions of their keys. One that changes meanwhile may or may not appear.
func (x *denialIndex) listAll() iter.Seq2[keyspace.Position, denial] {
	return func(yield func(keyspace.Position, denial) bool) {
		// Go allows changes to a map between two steps of its iteration.
		x.mutex.RLock()
		defer x.mutex.RUnlock()
		yieldUnlocked := func(position keyspace.Position, listed denial) bool {
			x.mutex.RUnlock()
			defer x.mutex.RLock()
			return yield(position, listed)
		}
		for position, denials := range x.byPosition {
			for _, listed := range denials {
				if !yieldUnlocked(position, listed) {
					return
				}
			}
		}
	}
}
