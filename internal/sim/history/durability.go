package history

import (
	"cmp"
	"math/bits"
	"slices"
)

// Listing is a set of keys that a node returned.
type Listing struct {
	// KeyCount is the number of key IDs, and Bitmap has one bit for each.
	KeyCount uint64
	Bitmap   []uint64
	// ForeignKeys counts the listed keys that have no ID, and repeats.
	ForeignKeys uint64
}

// NewListing returns an empty listing for IDs below keyCount.
func NewListing(keyCount uint64) Listing {
	return Listing{KeyCount: keyCount, Bitmap: make([]uint64, (keyCount+63)/64)}
}

// Add inserts id.
func (l *Listing) Add(id KeyID) {
	l.ForeignKeys += l.countRange(id, id+1)
	l.Bitmap[id/64] |= 1 << (id % 64)
}

// CountKeys returns the number of listed keys that have an ID.
func (l *Listing) CountKeys() uint64 { return l.countRange(0, KeyID(l.KeyCount)) }

func (l *Listing) countRange(first, end KeyID) (count uint64) {
	for id := first; id < end; {
		length := min(64-id%64, end-id)
		count += uint64(bits.OnesCount64(l.Bitmap[id/64] >> (id % 64) << (64 - length)))
		id += length
	}
	return count
}

// CheckListing compares every key, sampled or not, with the node's listing. It
// returns the results for acknowledged provides (P1), for acknowledged removes
// (P3) and for keys that were refused or never offered (P5).
func (h *History) CheckListing() (provided, removed, refused Result) {
	refused.AddViolations(h.Listing.ForeignKeys, "%d listed keys are repeats or were never offered", h.Listing.ForeignKeys)
	h.visitSegments(func(first, end KeyID, state KeyState) {
		keyCount, listedCount := uint64(end-first), h.Listing.countRange(first, end)
		switch {
		case state.Status == Saved:
			provided.Checks += keyCount
			provided.AddViolations(keyCount-listedCount, "%d of keys %d to %d are lost, although a provide was acknowledged at %s",
				keyCount-listedCount, first, end-1, h.FormatTime(state.Since))
		case state.Status == Absent && state.Since.IsZero():
			refused.Checks += keyCount
			refused.AddViolations(listedCount, "%d of keys %d to %d are saved, although no provide of them was accepted", listedCount, first, end-1)
		case state.Status == Absent:
			removed.Checks += keyCount
			removed.AddViolations(listedCount, "%d of keys %d to %d are saved, although a remove was acknowledged at %s",
				listedCount, first, end-1, h.FormatTime(state.Since))
		}
	})
	return provided, removed, refused
}

// visitSegments splits the key IDs into segments whose keys were in the same
// calls, and visits each with its final state. Memory follows calls, not keys.
func (h *History) visitSegments(visit func(first, end KeyID, state KeyState)) {
	type boundary struct {
		id        KeyID
		callIndex int
		opens     bool
	}
	var boundaries []boundary
	for callIndex, call := range h.Calls {
		for _, span := range call.Keys {
			boundaries = append(boundaries, boundary{span.First, callIndex, true}, boundary{span.End(), callIndex, false})
		}
	}
	slices.SortFunc(boundaries, func(a, b boundary) int { return cmp.Compare(a.id, b.id) })

	var activeCalls []int
	var first KeyID
	for _, boundary := range boundaries {
		if boundary.id > first {
			var state KeyState
			for _, callIndex := range activeCalls {
				state.Apply(&h.Calls[callIndex])
			}
			visit(first, boundary.id, state)
			first = boundary.id
		}
		index, _ := slices.BinarySearch(activeCalls, boundary.callIndex)
		if boundary.opens {
			activeCalls = slices.Insert(activeCalls, index, boundary.callIndex)
		} else {
			activeCalls = slices.Delete(activeCalls, index, index+1)
		}
	}
	visit(first, KeyID(h.Listing.KeyCount), KeyState{})
}
