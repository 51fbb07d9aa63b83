// Package backlog owns the saved keys that are not announced yet: the release
// watermarks, and the priority lane of the keys that overtake them.
package backlog

import (
	"math/bits"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// Backlog tracks each saved key from held to released to established. Transfers
// carry only released keys, so all holders of a key receive it at about the same
// time, and neither a repair nor a renewal grows with the keys that are not
// findable yet. A key is established once all of its holders should have it.
type Backlog struct {
	// sequence is the latest commit, and addedCount the number of keys that were added.
	sequence   ledger.Sequence
	addedCount int64
	arrivals   arrivalLog
	saved      KeyIndex
	// The counts of released and held are estimates, but a 16-bit prefix with a held key is always in held.
	released, held KeyIndex
	// nextEstablished and established are copies of released from the last two calls of Establish.
	nextEstablished, established KeyIndex
	// segments is sorted, and the first one starts at 16-bit prefix 0.
	segments []segment
}

// New returns a backlog without keys. scope has at most 16 bits, and contains every key.
func New(scope keyspace.Prefix) *Backlog {
	b := &Backlog{segments: []segment{{}}}
	for _, index := range []*KeyIndex{&b.saved, &b.released, &b.held, &b.nextEstablished, &b.established} {
		*index = newKeyIndex(scope)
	}
	return b
}

// Sequence returns the latest commit.
func (b *Backlog) Sequence() ledger.Sequence { return b.sequence }

// AddedCount returns the number of keys that Update has added.
func (b *Backlog) AddedCount() int64 { return b.addedCount }

// Saved returns the index of all keys.
func (b *Backlog) Saved() *KeyIndex { return &b.saved }

// Held returns the index of the keys that are not released.
func (b *Backlog) Held() *KeyIndex { return &b.held }

// Released returns the index of the released keys.
func (b *Backlog) Released() *KeyIndex { return &b.released }

// Established returns the index of the established keys. It may include keys that were removed since.
func (b *Backlog) Established() *KeyIndex { return &b.established }

// Establish makes the keys that were released at its previous call the established ones.
func (b *Backlog) Establish() {
	b.established, b.nextEstablished = b.nextEstablished, b.established
	copy(b.nextEstablished.latest, b.released.latest)
	copy(b.nextEstablished.counts, b.released.counts)
}

// Update applies the changes of the commits up to sequence. Added keys are held.
func (b *Backlog) Update(sequence ledger.Sequence, updates []Prefix16Update, now clock.Instant) {
	b.sequence = sequence
	segmentIndex, span := 0, b.getSpan(0)
	for index, update := range updates {
		ancestorCount := keyspace.Prefix16Bits
		if index+1 < len(updates) {
			ancestorCount = bits.Len16(uint16(update.Prefix16^updates[index+1].Prefix16)) - 1
		}
		addedCount := max(min(update.AddedCount, update.Count), update.Count-b.saved.GetCount(update.Prefix16))
		b.addedCount += addedCount
		b.saved.update(update, ancestorCount)
		b.dividePrefix16(update.Prefix16, b.released.GetLatest(update.Prefix16), b.held.GetCount(update.Prefix16)+addedCount, ancestorCount)
		if int(update.Prefix16) < span.first || int(update.Prefix16) >= span.end {
			segmentIndex = b.findSegment(int(update.Prefix16))
			span = b.getSpan(segmentIndex)
		}
		if s := &b.segments[segmentIndex]; s.heldSince == 0 && b.held.GetCount(update.Prefix16) > 0 {
			s.heldSince = now
		}
	}
	b.arrivals.add(arrival{sequence, b.addedCount})
}

// IsHeld reports whether a key at position that the commit sequence saved would still be held.
func (b *Backlog) IsHeld(position keyspace.Position, sequence ledger.Sequence) bool {
	return b.held.GetCount(position.Prefix16()) > 0 && sequence > b.released.GetLatest(position.Prefix16())
}

// FindNextHeld returns the start of the first 16-bit prefix with held keys from position on, wrapping around. Some key must be held.
func (b *Backlog) FindNextHeld(position keyspace.Position) keyspace.Position {
	next := b.held.findNext(int(position.Prefix16()))
	if next == keyspace.Prefix16Count {
		next = b.held.findNext(0)
	}
	return keyspace.Prefix16(next).Prefix().Start
}

// Release releases about maxKeyCount held keys of region, which must have some. It returns a prefix around them and their count.
func (b *Backlog) Release(region keyspace.Prefix, maxKeyCount int64, now clock.Instant) (keyspace.Prefix, int64) {
	released, keyCount := b.release(newPrefix16Span(region.Range()), maxKeyCount, now)
	return released.getPositions().Bounds(), keyCount
}

// Checkpoint describes the released keys. Without watermarks, all keys are released.
type Checkpoint struct {
	Watermarks   []Watermark `json:"watermarks"`
	ReleasedKeys int64       `json:"released_keys"`
	// KeyCounts is in the order of the commits.
	KeyCounts []KeyCount `json:"key_counts,omitempty"`
}

// TakeCheckpoint returns the state for Restore.
func (b *Backlog) TakeCheckpoint() Checkpoint {
	return Checkpoint{b.listWatermarks(), b.released.GetTotal(), b.listKeyCounts()}
}

// Restore releases and establishes the keys that checkpoint describes. It follows the first Update.
func (b *Backlog) Restore(checkpoint Checkpoint, now clock.Instant) {
	heldShare := 1 - float64(checkpoint.ReleasedKeys)/float64(1+b.saved.GetTotal())
	previous := Watermark{Sequence: b.sequence}
	for _, next := range append(slices.Clip(checkpoint.Watermarks), Watermark{First: keyspace.Prefix16Count}) {
		if next.First = min(max(next.First, previous.First), keyspace.Prefix16Count); next.First > previous.First {
			b.setWatermark(prefix16Span{previous.First, next.First}, min(previous.Sequence, b.sequence), heldShare, now)
		}
		previous = next
	}
	b.restoreArrivals(checkpoint.KeyCounts)
	b.Establish()
	b.Establish()
}
