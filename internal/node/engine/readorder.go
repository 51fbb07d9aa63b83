package engine

import (
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// batchFinder tells where the batches of one transfer's keys are.
type batchFinder interface {
	// findCached returns the first part of keyRange that is in the keystore's cache.
	findCached(keyRange keyspace.Range) (keyspace.Range, bool)
	// loadBatch brings the first batch of keyRange into the cache, and returns the position up to which it has all keys.
	loadBatch(keyRange keyspace.Range) (keyspace.Position, error)
}

// readOrder is the order in which a transfer reads its positions: a list of disjoint segments, each in keyspace order.
//
// The peers of a region need the same keys, but start at different times and run at different rates, and the regions in
// progress exceed the cache. A transfer therefore reads first what the others have just read. The list only grows, so a reader can rewind.
type readOrder struct {
	positions keyspace.Set
	// last is at or after the last of positions.
	last     keyspace.Position
	segments []keyspace.Range
	// planned is the union of segments, as sorted ranges that do not touch.
	planned []keyspace.Range
}

func newReadOrder(positions keyspace.Set) *readOrder {
	return &readOrder{positions: positions, last: positions.Bounds().Range().Last}
}

// findSegment returns the index of the segment that contains position, or -1.
func (o *readOrder) findSegment(position keyspace.Position) int {
	for index, segment := range slices.Backward(o.segments) {
		if segment.Contains(position) {
			return index
		}
	}
	return -1
}

// selectUnread returns position, which is in a segment, and what the order has not passed when it reaches that.
// It has passed whatever precedes the first unread member of positions, so an ascending order leaves one range.
func (o *readOrder) selectUnread(position keyspace.Position) keyspace.Set {
	index := o.findSegment(position)
	passed := newReadOrder(o.positions)
	for _, segment := range o.segments[:index] {
		passed.addSegment(segment)
	}
	if first := o.segments[index].First; first < position {
		passed.addSegment(keyspace.Range{First: first, Last: position - 1})
	}
	gap, _ := passed.findGap(0)
	unread := keyspace.Range{First: gap.First, Last: keyspace.FullRange().Last}.Set()
	for _, keyRange := range passed.planned[passed.searchPlanned(gap.First):] {
		unread = unread.Subtract(keyRange.Set())
	}
	return unread
}

// chooseBatch returns the next batch after the last segment if that is cached, or else the first one that is, or else the next one.
func (o *readOrder) chooseBatch(finder batchFinder) (next keyspace.Range, isFound bool, err error) {
	if count := len(o.segments); count > 0 && o.segments[count-1].Last < o.last {
		next, isFound = o.findGap(o.segments[count-1].Last + 1)
	}
	if !isFound {
		if next, isFound = o.findGap(0); !isFound {
			return next, false, nil
		}
	}
	if cached, isCached := finder.findCached(next); isCached && cached.First == next.First {
		return cached, true, nil
	} else if cached, isCached = o.findFirstCached(finder); isCached {
		return cached, true, nil
	}
	next.Last, err = finder.loadBatch(next)
	return next, true, err
}

// findGap returns the range from the first unplanned member of positions, at or after from, up to the next planned position.
func (o *readOrder) findGap(from keyspace.Position) (keyspace.Range, bool) {
	for {
		first, isFound := o.positions.FindNext(from)
		if !isFound {
			return keyspace.Range{}, false
		}
		switch rest := o.planned[o.searchPlanned(first):]; {
		case len(rest) == 0:
			return keyspace.Range{First: first, Last: o.last}, true
		case rest[0].First > first:
			return keyspace.Range{First: first, Last: rest[0].First - 1}, true
		case rest[0].Last >= o.last:
			return keyspace.Range{}, false
		default:
			from = rest[0].Last + 1
		}
	}
}

// findFirstCached returns the first cached range that is unplanned and starts at a member of positions.
func (o *readOrder) findFirstCached(finder batchFinder) (keyspace.Range, bool) {
	gap, isFound := o.findGap(0)
	for isFound {
		cached, isCached := finder.findCached(gap)
		switch {
		case isCached && cached.First == gap.First:
			return cached, true
		case isCached:
			gap, isFound = o.findGap(cached.First)
		case gap.Last < o.last:
			gap, isFound = o.findGap(gap.Last + 1)
		default:
			isFound = false
		}
	}
	return keyspace.Range{}, false
}

// searchPlanned returns the index of the first planned range that ends at or after position.
func (o *readOrder) searchPlanned(position keyspace.Position) int {
	return sort.Search(len(o.planned), func(index int) bool { return o.planned[index].Last >= position })
}

// addSegment appends unplanned positions to the order, as a new segment or as a longer last one.
func (o *readOrder) addSegment(added keyspace.Range) {
	if count := len(o.segments); count > 0 && isAdjacent(o.segments[count-1], added) {
		o.segments[count-1].Last = added.Last
	} else {
		o.segments = append(o.segments, added)
	}
	start := o.searchPlanned(added.First)
	end := start
	if end < len(o.planned) && isAdjacent(added, o.planned[end]) {
		added.Last, end = o.planned[end].Last, end+1
	}
	if start > 0 && isAdjacent(o.planned[start-1], added) {
		added.First, start = o.planned[start-1].First, start-1
	}
	o.planned = slices.Replace(o.planned, start, end, added)
}

func isAdjacent(first, second keyspace.Range) bool {
	return first.Last < second.First && first.Last+1 == second.First
}
