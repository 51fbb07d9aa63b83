package backlog

import (
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// Watermark says that the keys from the 16-bit prefix First to the next watermark are released up to Sequence.
type Watermark struct {
	First    int             `json:"first"`
	Sequence ledger.Sequence `json:"sequence"`
}

// segment is the 16-bit prefixes that share a watermark.
type segment struct {
	Watermark
	// raisedAt and addedCount are the time and Backlog.addedCount at which Sequence was the latest commit.
	raisedAt   clock.Instant
	addedCount int64
	// heldSince is when the oldest held key was saved, or 0.
	heldSince clock.Instant
}

// prefix16Span is the 16-bit prefixes from first up to, but excluding, end.
type prefix16Span struct{ first, end int }

func newPrefix16Span(positions keyspace.Range) prefix16Span {
	return prefix16Span{int(positions.First.Prefix16()), int(positions.Last.Prefix16()) + 1}
}

func (s prefix16Span) getPositions() keyspace.Set {
	return keyspace.Range{First: keyspace.Prefix16(s.first).Prefix().Start, Last: keyspace.Prefix16(s.end - 1).Prefix().Range().Last}.Set()
}

// findSegment returns the index of the segment that contains 16-bit prefix.
func (b *Backlog) findSegment(prefix16 int) int {
	return sort.Search(len(b.segments), func(index int) bool { return b.segments[index].First > prefix16 }) - 1
}

func (b *Backlog) getSpan(index int) prefix16Span {
	if index+1 == len(b.segments) {
		return prefix16Span{b.segments[index].First, keyspace.Prefix16Count}
	}
	return prefix16Span{b.segments[index].First, b.segments[index+1].First}
}

// visitSegments calls visit for each segment that overlaps span, with the 16-bit prefixes that they share.
func (b *Backlog) visitSegments(span prefix16Span, visit func(segment, prefix16Span)) {
	for index := b.findSegment(span.first); index < len(b.segments) && b.segments[index].First < span.end; index++ {
		own := b.getSpan(index)
		visit(b.segments[index], prefix16Span{max(own.first, span.first), min(own.end, span.end)})
	}
}

// setSegment makes replacement the segment of span.
func (b *Backlog) setSegment(span prefix16Span, replacement segment) {
	first, last := b.findSegment(span.first), b.findSegment(span.end-1)
	replacement.First = span.first
	inserted := []segment{replacement}
	if rest := b.segments[last]; span.end < b.getSpan(last).end {
		rest.First = span.end
		inserted = append(inserted, rest)
	}
	if b.segments[first].First < span.first {
		inserted = slices.Insert(inserted, 0, b.segments[first])
	}
	b.segments = slices.Replace(b.segments, first, last+1, inserted...)
	for index := first; index < first+len(inserted); index++ {
		if !b.hasHeldKeys(b.getSpan(index)) {
			b.segments[index].heldSince = 0
		}
	}
}

func (b *Backlog) hasHeldKeys(span prefix16Span) bool { return b.held.findNext(span.first) < span.end }

// dividePrefix16 makes the keys of prefix16 up to sequence the released ones. heldCount estimates the others, if there are any.
func (b *Backlog) dividePrefix16(prefix16 keyspace.Prefix16, sequence ledger.Sequence, heldCount int64, ancestorCount int) {
	count, latest := b.saved.GetCount(prefix16), b.saved.GetLatest(prefix16)
	releasedCount := count
	switch {
	case latest <= sequence:
		heldCount = 0
	case sequence == 0:
		heldCount, releasedCount = count, 0
	default:
		heldCount, releasedCount = min(max(heldCount, 1), count), max(count-heldCount, 1)
	}
	b.held.update(Prefix16Update{Prefix16: prefix16, Count: heldCount, Latest: latest}, ancestorCount)
	b.released.update(Prefix16Update{Prefix16: prefix16, Count: releasedCount, Latest: min(latest, sequence)}, ancestorCount)
}

// findUnfinished returns the segment of span with the highest sequence, and
// the first 16-bit prefix with held keys whose watermark is lower, or span.end.
func (b *Backlog) findUnfinished(span prefix16Span) (highest segment, next int) {
	b.visitSegments(span, func(s segment, _ prefix16Span) {
		if s.Sequence > highest.Sequence {
			highest = s
		}
	})
	next = span.end
	b.visitSegments(span, func(s segment, shared prefix16Span) {
		if s.Sequence < highest.Sequence && b.hasHeldKeys(shared) {
			next = min(next, b.held.findNext(shared.first))
		}
	})
	return highest, next
}

// release releases about maxKeyCount held keys of span, which must have some,
// in keyspace order. It returns their 16-bit prefixes and their count.
//
// A span that takes several calls keeps one sequence until all of it has that
// watermark, because each distinct watermark costs every holder a ledger entry.
func (b *Backlog) release(span prefix16Span, maxKeyCount int64, now clock.Instant) (released prefix16Span, keyCount int64) {
	target, next := b.findUnfinished(span)
	if next == span.end {
		target = segment{Watermark: Watermark{Sequence: b.sequence}, raisedAt: now, addedCount: b.addedCount}
		next = b.held.findNext(span.first)
	}
	newerCount := (b.addedCount - target.addedCount) / int64(b.saved.leafCount)
	for released.first = next; next < span.end && keyCount < maxKeyCount; next = b.held.findNext(next + 1) {
		prefix16 := keyspace.Prefix16(next)
		heldCount := b.held.GetCount(prefix16)
		b.dividePrefix16(prefix16, target.Sequence, min(heldCount, newerCount), keyspace.Prefix16Bits)
		keyCount += max(1, heldCount-newerCount)
	}
	released.end, target.heldSince = min(next, span.end), target.raisedAt
	b.setSegment(prefix16Span{span.first, released.end}, target)
	return released, keyCount
}

// setWatermark releases the keys of span up to sequence and holds the others, which are about heldShare of their 16-bit prefixes.
func (b *Backlog) setWatermark(span prefix16Span, sequence ledger.Sequence, heldShare float64, now clock.Instant) {
	for next := b.saved.findNext(span.first); next < span.end; next = b.saved.findNext(next + 1) {
		prefix16 := keyspace.Prefix16(next)
		b.dividePrefix16(prefix16, sequence, int64(heldShare*float64(b.saved.GetCount(prefix16))), keyspace.Prefix16Bits)
	}
	b.setSegment(span, segment{Watermark: Watermark{Sequence: sequence}, raisedAt: now, addedCount: b.addedCount, heldSince: now})
}

// listWatermarks returns watermarks that describe the released keys.
func (b *Backlog) listWatermarks() (watermarks []Watermark) {
	for index, s := range b.segments {
		watermarks = append(watermarks, Watermark{s.First, b.getLimit(index)})
	}
	return slices.CompactFunc(watermarks, func(a, b Watermark) bool { return a.Sequence == b.Sequence })
}

// getLimit returns the highest sequence up to which the segment at index is known to have no held key.
func (b *Backlog) getLimit(index int) ledger.Sequence {
	if b.hasHeldKeys(b.getSpan(index)) {
		return b.segments[index].Sequence
	}
	return b.sequence
}

// SelectReleased returns disjoint selections that cover positions and contain exactly their released keys.
func (b *Backlog) SelectReleased(positions keyspace.Set) (selections []ledger.Selection) {
	if !b.held.MayHaveKeys(positions, 0) {
		return []ledger.Selection{{Positions: positions, UpTo: b.sequence}}
	}
	for first, found := positions.FindNext(0); found; first, found = positions.FindNext(first) {
		index := b.findSegment(int(first.Prefix16()))
		part, limit := positions.Intersect(b.getSpan(index).getPositions()), b.getLimit(index)
		positions = positions.Subtract(part)
		if same := slices.IndexFunc(selections, func(s ledger.Selection) bool { return s.UpTo == limit }); same >= 0 {
			selections[same].Positions = selections[same].Positions.Union(part)
		} else {
			selections = append(selections, ledger.Selection{Positions: part, UpTo: limit})
		}
	}
	return selections
}

// FindOldest returns when the oldest held key of prefix was saved, or clock.Never.
func (b *Backlog) FindOldest(prefix keyspace.Prefix) clock.Instant {
	oldest := clock.Never
	b.visitSegments(newPrefix16Span(prefix.Range()), func(s segment, shared prefix16Span) {
		if b.hasHeldKeys(shared) {
			oldest = min(oldest, s.heldSince)
		}
	})
	return oldest
}
