package backlog

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// MaxLaneKeys bounds a PriorityLane.
const MaxLaneKeys = 1 << 16

// LaneKey is a saved key that is sent by itself, before its release.
type LaneKey struct {
	Position keyspace.Position
	// Sequence is at least the commit that saved the key.
	Sequence ledger.Sequence
	// IsMarked is set if the caller has asked for the priority.
	IsMarked bool
	// RemovedBy, unless 0, restricts the key to the peers that may have missed it after that remove.
	RemovedBy ledger.Sequence
	// ExpiresAt is when the records from before that remove may begin to expire.
	ExpiresAt clock.Wall

	// revision is that of the lane when the key was added or lost its restriction.
	revision ledger.Sequence
	addedAt  clock.Wall
}

// PriorityLane lists the keys that overtake the watermarks, which can release
// keys only in the order of their commits. The zero value is empty.
type PriorityLane struct {
	// keys is sorted by position.
	keys []LaneKey
	// prunedRevision is revision at the last Prune.
	revision, prunedRevision ledger.Sequence
}

// Receipts is the revisions of a lane that one peer has acknowledged. The zero value is none.
type Receipts struct{ revisions ledger.Ledger }

// Holder is what decides which keys of a lane one peer needs.
type Holder struct {
	Assignment    keyspace.Set
	Ledger        ledger.Ledger
	SkippedRanges SkippedRanges
	Receipts      *Receipts
}

// Len returns the number of keys.
func (l *PriorityLane) Len() int { return len(l.keys) }

// Revision returns a number that grows whenever peers may need further keys.
func (l *PriorityLane) Revision() ledger.Sequence { return l.revision }

// searchAfter returns the index of the first of keys after position.
func searchAfter(keys []LaneKey, position keyspace.Position) int {
	return sort.Search(len(keys), func(index int) bool { return keys[index].Position > position })
}

// Add adds as many of the first of keys as fit, and returns those. It reorders them.
func (l *PriorityLane) Add(keys []LaneKey, now clock.Wall) []LaneKey {
	end := len(l.keys)
	keys = keys[:min(len(keys), MaxLaneKeys-end)]
	slices.SortFunc(keys, func(a, b LaneKey) int { return cmp.Compare(a.Position, b.Position) })
	l.keys = append(l.keys, keys...)
	l.revision++
	for index, key := range slices.Backward(keys) {
		start := searchAfter(l.keys[:end], key.Position)
		copy(l.keys[start+index+1:], l.keys[start:end])
		key.revision, key.addedAt = l.revision, now
		l.keys[start+index], end = key, start
	}
	return keys
}

// Contains reports whether the lane sends key, or a later version of it, to all of its holders.
func (l *PriorityLane) Contains(key LaneKey) bool {
	for index := searchAfter(l.keys, key.Position) - 1; index >= 0 && l.keys[index].Position == key.Position; index-- {
		if l.keys[index].Sequence >= key.Sequence && l.keys[index].RemovedBy == 0 {
			return true
		}
	}
	return false
}

// Remove drops the keys whose positions are in positions.
func (l *PriorityLane) Remove(positions map[keyspace.Position]bool) {
	l.keys = slices.DeleteFunc(l.keys, func(key LaneKey) bool { return positions[key.Position] })
}

// Prune drops the keys that are released, unless they were added since its previous call.
// It lifts the restriction of those whose records expire by horizon, and returns them.
func (l *PriorityLane) Prune(b *Backlog, horizon clock.Wall) (expiring []LaneKey) {
	l.keys = slices.DeleteFunc(l.keys, func(key LaneKey) bool {
		return key.revision <= l.prunedRevision && !b.IsHeld(key.Position, key.Sequence)
	})
	l.prunedRevision = l.revision
	for index := range l.keys {
		if key := &l.keys[index]; key.RemovedBy != 0 && key.ExpiresAt <= horizon {
			l.revision = l.prunedRevision + 1
			key.RemovedBy, key.revision = 0, l.revision
			expiring = append(expiring, *key)
		}
	}
	return expiring
}

// selectKeys yields the keys in positions with a revision above after.
func (l *PriorityLane) selectKeys(positions keyspace.Set, after ledger.Sequence) iter.Seq[*LaneKey] {
	return func(yield func(*LaneKey) bool) {
		for rest := l.keys; len(rest) > 0 && after < l.revision; {
			isMember, last := positions.FindRun(rest[0].Position)
			end := searchAfter(rest, last)
			for index := 0; isMember && index < end; index++ {
				if rest[index].revision > after && !yield(&rest[index]) {
					return
				}
			}
			rest = rest[end:]
		}
	}
}

// ListNeeded returns the first maxCount positions of the keys that holder needs.
// If there are none, it notes that in the receipts, so that the next call is quick.
func (l *PriorityLane) ListNeeded(holder Holder, maxCount int) (positions []keyspace.Position) {
	if len(l.keys) == 0 {
		*holder.Receipts = Receipts{}
		return nil
	}
	revisions, checkedCount := holder.Receipts.revisions, 0
	unacknowledged := ledger.Entry{Positions: holder.Assignment.Subtract(revisions.GetPositions())}
	for _, part := range append(slices.Clip(revisions), unacknowledged) {
		firstIndex := len(positions)
		for key := range l.selectKeys(part.Positions.Intersect(holder.Assignment), part.Sequence) {
			if len(positions) == firstIndex+maxCount {
				break
			}
			if len(positions) > firstIndex && positions[len(positions)-1] == key.Position {
				continue
			}
			checkedCount++
			mayLack := key.RemovedBy == 0 || holder.MayHaveMissed(key.Position, key.RemovedBy)
			if mayLack && holder.Ledger.FindEntry(key.Position).Sequence < key.Sequence {
				positions = append(positions, key.Position)
			}
		}
	}
	if len(positions) == 0 && checkedCount > 0 {
		holder.Receipts.Acknowledge(holder.Assignment, l.revision)
	}
	slices.Sort(positions)
	return positions[:min(len(positions), maxCount)]
}

// WasAddedBefore reports whether the key at position, which must exist, was added before cutoff and is no restored key.
func (l *PriorityLane) WasAddedBefore(position keyspace.Position, cutoff clock.Wall) bool {
	key := l.keys[searchAfter(l.keys, position)-1]
	return key.addedAt < cutoff && key.ExpiresAt == 0
}

// IsMarked reports whether the key at position, which must exist, is marked.
func (l *PriorityLane) IsMarked(position keyspace.Position) bool {
	return l.keys[searchAfter(l.keys, position)-1].IsMarked
}

// FindDistance returns the XOR distance from position to the closest nearby key that assignment contains.
func (l *PriorityLane) FindDistance(assignment keyspace.Set, position keyspace.Position) (distance keyspace.Position, isFound bool) {
	const keysPerSide = 8
	next := searchAfter(l.keys, position)
	for _, key := range l.keys[max(next-keysPerSide, 0):min(next+keysPerSide, len(l.keys))] {
		if assignment.Contains(key.Position) && (!isFound || key.Position^position < distance) {
			distance, isFound = key.Position^position, true
		}
	}
	return distance, isFound
}

// FindReceipt returns the receipt for an unrestricted key at position with at least the given sequence, or a zero entry.
func (l *PriorityLane) FindReceipt(receipts Receipts, position keyspace.Position, sequence ledger.Sequence) ledger.Entry {
	receipt := receipts.revisions.FindEntry(position)
	for key := range l.selectKeys(keyspace.Range{First: position, Last: position}.Set(), 0) {
		if key.Sequence >= sequence && key.RemovedBy == 0 && receipt.Sequence >= key.revision {
			receipt.SentAfter = key.addedAt
			return receipt
		}
	}
	return ledger.Entry{}
}

// Acknowledge records that the peer has the keys of positions that it needed at revision.
func (r *Receipts) Acknowledge(positions keyspace.Set, revision ledger.Sequence) {
	r.revisions.AcknowledgeAll(positions, revision, 0)
	r.revisions.Compact(0)
}
