package backlog

import (
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/clock"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/ledger"
)

// Watermark says that the keys from the bucket First to the next watermark are released up to Sequence.
type Watermark struct {
	First    int             `json:"first"`
	Sequence ledger.Sequence `json:"sequence"`
}

// segment is the buckets that share a watermark.
type segment struct {
	Watermark
	// raisedAt and addedCount are the time and Backlog.addedCount at which Sequence was the latest commit.
	raisedAt   clock.Instant
	addedCount int64
	// heldSince is when the oldest held key was saved, or 0.
	heldSince clock.Instant
}

// bucketSpan is the buckets from first up to, but excluding, end.
type bucketSpan struct{ first, end int }

func newBucketSpan(positions keyspace.Range) bucketSpan {
	return bucketSpan{int(positions.First.Bucket()), int(positions.Last.Bucket()) + 1}
}

func (s bucketSpan) getPositions() keyspace.Set {
	return keyspace.Range{First: keyspace.Bucket(s.first).Prefix().Start, Last: keyspace.Bucket(s.end - 1).Prefix().Range().Last}.Set()
}

// findSegment returns the index of the segment that contains bucket.
func (b *Backlog) findSegment(bucket int) int {
	return sort.Search(len(b.segments), func(index int) bool { return b.segments[index].First > bucket }) - 1
}

func (b *Backlog) getSpan(index int) bucketSpan {
	if index+1 == len(b.segments) {
		return bucketSpan{b.segments[index].First, keyspace.BucketCount}
	}
	return bucketSpan{b.segments[index].First, b.segments[index+1].First}
}

// visitSegments calls visit for each segment that overlaps span, with the buckets that they share.
func (b *Backlog) visitSegments(span bucketSpan, visit func(segment, bucketSpan)) {
	for index := b.findSegment(span.first); index < len(b.segments) && b.segments[index].First < span.end; index++ {
		own := b.getSpan(index)
		visit(b.segments[index], bucketSpan{max(own.first, span.first), min(own.end, span.end)})
	}
}

// setSegment makes replacement the segment of span.
func (b *Backlog) setSegment(span bucketSpan, replacement segment) {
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

func (b *Backlog) hasHeldKeys(span bucketSpan) bool { return b.held.findNext(span.first) < span.end }

// divideBucket makes the keys of bucket up to sequence the released ones. heldCount estimates the others, if there are any.
func (b *Backlog) divideBucket(bucket keyspace.Bucket, sequence ledger.Sequence, heldCount int64) {
	count, latest := b.saved.GetCount(bucket), b.saved.GetLatest(bucket)
	releasedCount := count
	switch {
	case latest <= sequence:
		heldCount = 0
	case sequence == 0:
		heldCount, releasedCount = count, 0
	default:
		heldCount, releasedCount = min(max(heldCount, 1), count), max(count-heldCount, 1)
	}
	b.held.update(BucketUpdate{Bucket: bucket, Count: heldCount, Latest: latest})
	b.released.update(BucketUpdate{Bucket: bucket, Count: releasedCount, Latest: min(latest, sequence)})
}

// findUnfinished returns the segment of span with the highest sequence, and
// the first bucket with held keys whose watermark is lower, or span.end.
func (b *Backlog) findUnfinished(span bucketSpan) (highest segment, next int) {
	b.visitSegments(span, func(s segment, _ bucketSpan) {
		if s.Sequence > highest.Sequence {
			highest = s
		}
	})
	next = span.end
	b.visitSegments(span, func(s segment, shared bucketSpan) {
		if s.Sequence < highest.Sequence && b.hasHeldKeys(shared) {
			next = min(next, b.held.findNext(shared.first))
		}
	})
	return highest, next
}

// release releases about maxKeyCount held keys of span, which must have some,
// in keyspace order. It returns their buckets and their count.
//
// A span that takes several calls keeps one sequence until all of it has that
// watermark, because each distinct watermark costs every holder a ledger entry.
func (b *Backlog) release(span bucketSpan, maxKeyCount int64, now clock.Instant) (released bucketSpan, keyCount int64) {
	target, next := b.findUnfinished(span)
	if next == span.end {
		target = segment{Watermark: Watermark{Sequence: b.sequence}, raisedAt: now, addedCount: b.addedCount}
		next = b.held.findNext(span.first)
	}
	newerCount := (b.addedCount - target.addedCount) / keyspace.BucketCount
	for released.first = next; next < span.end && keyCount < maxKeyCount; next = b.held.findNext(next + 1) {
		bucket := keyspace.Bucket(next)
		heldCount := b.held.GetCount(bucket)
		b.divideBucket(bucket, target.Sequence, min(heldCount, newerCount))
		keyCount += max(1, heldCount-newerCount)
	}
	released.end, target.heldSince = min(next, span.end), target.raisedAt
	b.setSegment(bucketSpan{span.first, released.end}, target)
	return released, keyCount
}

// setWatermark releases the keys of span up to sequence and holds the others, which are about heldShare of their buckets.
func (b *Backlog) setWatermark(span bucketSpan, sequence ledger.Sequence, heldShare float64, now clock.Instant) {
	for next := b.saved.findNext(span.first); next < span.end; next = b.saved.findNext(next + 1) {
		bucket := keyspace.Bucket(next)
		b.divideBucket(bucket, sequence, int64(heldShare*float64(b.saved.GetCount(bucket))))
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
		index := b.findSegment(int(first.Bucket()))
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
	b.visitSegments(newBucketSpan(prefix.Range()), func(s segment, shared bucketSpan) {
		if b.hasHeldKeys(shared) {
			oldest = min(oldest, s.heldSince)
		}
	})
	return oldest
}
