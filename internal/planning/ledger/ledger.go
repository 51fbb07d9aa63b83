// Package ledger owns what each peer has acknowledged, and the sweep cursor that makes it due for renewal.
package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

// maxEntries bounds one peer's ledger.
const maxEntries = 16

// Sequence numbers the commits of the keystore. The first is 1.
type Sequence uint64

// Selection is the saved keys in Positions with a sequence above After and at most UpTo.
type Selection struct {
	Positions   keyspace.Set
	After, UpTo Sequence
}

// JoinPositions returns the union of the positions of selections.
func JoinPositions(selections []Selection) (positions keyspace.Set) {
	for _, selection := range selections {
		positions = positions.Union(selection.Positions)
	}
	return positions
}

// Entry says that a peer acknowledged every saved key of Positions up to
// Sequence, none of them sent before SentAfter.
type Entry struct {
	Positions keyspace.Set `json:"positions"`
	Sequence  Sequence     `json:"sequence"`
	SentAfter clock.Wall   `json:"sent_after"`
	// Due is set once the records are worth renewing, until they are renewed.
	Due bool `json:"due,omitempty"`
	// RenewsByAge is set if the records become due at their age, because their slot would find them fresh.
	RenewsByAge bool `json:"renews_by_age,omitempty"`
}

// Ledger is what one peer has acknowledged. Its entries are disjoint, and may only understate.
type Ledger []Entry

// update applies change to the part of each entry that lies in positions.
func (l *Ledger) update(positions keyspace.Set, change func(*Entry)) {
	for index, original := range *l {
		changed := original
		if change(&changed); changed == original {
			continue
		}
		if changed.Positions = original.Positions.Intersect(positions); changed.Positions == original.Positions {
			(*l)[index] = changed
		} else if !changed.Positions.IsEmpty() {
			(*l)[index].Positions = original.Positions.Subtract(positions)
			*l = append(*l, changed)
		}
	}
}

// AcknowledgeAll records that every key of positions up to sequence was sent after sentAfter.
func (l *Ledger) AcknowledgeAll(positions keyspace.Set, sequence Sequence, sentAfter clock.Wall) {
	if positions.IsEmpty() {
		return
	}
	l.Forget(positions)
	*l = append(*l, Entry{Positions: positions, Sequence: sequence, SentAfter: sentAfter})
}

// Forget removes positions from every entry.
func (l Ledger) Forget(positions keyspace.Set) {
	for index, e := range l {
		l[index].Positions = e.Positions.Subtract(positions)
	}
}

// AcknowledgeNew records that the new keys of positions up to sequence were sent after sentAfter.
func (l *Ledger) AcknowledgeNew(positions keyspace.Set, sequence Sequence, sentAfter clock.Wall) {
	l.update(positions, func(e *Entry) {
		if e.Sequence == 0 && sequence > 0 {
			// The peer has no older record there.
			e.SentAfter, e.Due = sentAfter, false
		}
		e.Sequence = max(e.Sequence, sequence)
	})
}

// AcknowledgeRenewal is AcknowledgeAll for positions that have entries, which keep their schedule.
func (l *Ledger) AcknowledgeRenewal(positions keyspace.Set, sequence Sequence, sentAfter clock.Wall) {
	l.update(positions, func(e *Entry) { e.Sequence, e.SentAfter, e.Due = sequence, sentAfter, false })
}

// RenewByAge takes the records of positions off the schedule of the slots.
func (l *Ledger) RenewByAge(positions keyspace.Set) {
	l.update(positions, func(e *Entry) { e.RenewsByAge = true })
}

// MarkDue makes the records of positions that were sent before cutoff due for renewal.
func (l *Ledger) MarkDue(positions keyspace.Set, cutoff clock.Wall) {
	l.update(positions, func(e *Entry) { e.Due = e.Due || e.SentAfter < cutoff && !e.RenewsByAge })
}

// RejoinSweep returns the records of positions that were sent before cutoff to the schedule of the slots.
func (l *Ledger) RejoinSweep(positions keyspace.Set, cutoff clock.Wall) {
	l.update(positions, func(e *Entry) { e.RenewsByAge = e.RenewsByAge && e.SentAfter >= cutoff })
}

// MarkAged makes the records that were sent by cutoff due, if they renew by age or includesAll is set.
// It returns the earliest SentAfter of the others that it would mark later, or 0.
func (l Ledger) MarkAged(cutoff clock.Wall, includesAll bool) (next clock.Wall) {
	for index := range l {
		switch e := &l[index]; {
		case e.Due || !e.RenewsByAge && !includesAll:
		case e.SentAfter <= cutoff:
			e.Due, e.RenewsByAge = true, true
		default:
			next = min(cmp.Or(next, e.SentAfter), e.SentAfter)
		}
	}
	return next
}

// Backdate makes the records of positions due, as if they were sent no later than sentAfter.
func (l *Ledger) Backdate(positions keyspace.Set, sentAfter clock.Wall) {
	l.update(positions, func(e *Entry) { e.Due, e.SentAfter = true, min(e.SentAfter, sentAfter) })
}

// DropExpired forgets the records outside assignment that were sent before expiry.
func (l Ledger) DropExpired(assignment keyspace.Set, expiry clock.Wall) {
	for index, e := range l {
		if e.SentAfter < expiry {
			l[index].Positions = e.Positions.Intersect(assignment)
		}
	}
}

// Compact drops empty entries, and merges those that differ only in SentAfter, by
// at most tolerance. Above maxEntries it also merges the pairs that lose the least.
func (l *Ledger) Compact(tolerance time.Duration) {
	*l = slices.DeleteFunc(*l, func(e Entry) bool { return e.Positions.IsEmpty() })
	slices.SortFunc(*l, compareEntries)
	for len(*l) > 1 {
		best, bestLoss := 0, mergeLoss{sequence: math.MaxUint64}
		for index := range len(*l) - 1 {
			if loss := computeMergeLoss((*l)[index], (*l)[index+1]); loss.isBelow(bestLoss) {
				best, bestLoss = index, loss
			}
		}
		if len(*l) <= maxEntries && (mergeLoss{age: tolerance}).isBelow(bestLoss) {
			return
		}
		first, second := &(*l)[best], (*l)[best+1]
		first.Positions, first.SentAfter = first.Positions.Union(second.Positions), min(first.SentAfter, second.SentAfter)
		first.RenewsByAge = first.RenewsByAge && second.RenewsByAge
		*l = slices.Delete(*l, best+1, best+2)
	}
}

// mergeLoss is what a merge of two entries forgets. An acknowledged sequence is worth more
// than any age, and a later one more than an earlier one, so that each transfer makes progress.
type mergeLoss struct {
	sequence Sequence
	age      time.Duration
}

func (a mergeLoss) isBelow(b mergeLoss) bool {
	return a.sequence < b.sequence || a.sequence == b.sequence && a.age < b.age
}

// computeMergeLoss takes entries in the order of compareEntries.
func computeMergeLoss(first, second Entry) mergeLoss {
	switch {
	case first.Due != second.Due:
		return mergeLoss{sequence: math.MaxUint64}
	case first.Sequence != second.Sequence:
		return mergeLoss{sequence: second.Sequence}
	case first.RenewsByAge != second.RenewsByAge:
		return mergeLoss{age: math.MaxInt64}
	default:
		return mergeLoss{age: second.SentAfter.Sub(first.SentAfter).Abs()}
	}
}

// compareEntries puts due entries first, then orders by sequence, by schedule and by time.
func compareEntries(a, b Entry) int {
	switch {
	case a.Due == b.Due && a.Sequence == b.Sequence && a.RenewsByAge != b.RenewsByAge:
		if a.RenewsByAge {
			return 1
		}
		return -1
	case a.Due == b.Due:
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.SentAfter, b.SentAfter))
	case a.Due:
		return -1
	default:
		return 1
	}
}

// KeyIndex tells where keys are.
type KeyIndex interface {
	MayHaveKeys(positions keyspace.Set, after Sequence) bool
}

// Difference is what a peer should hold and has not acknowledged.
type Difference struct {
	// Missing is the positions of which the peer has acknowledged nothing since the cutoff. Expired is the part that it has before.
	Missing, Expired keyspace.Set
	// New is the keys that were saved after the peer acknowledged their positions. Their UpTo is not set.
	New []Selection
	// Due is the positions whose records need renewal. It may overlap New.
	Due keyspace.Set
	// DueSentAfter is the earliest SentAfter of Due.
	DueSentAfter clock.Wall
	// IsDueBySlot is set if a slot has made some of Due due.
	IsDueBySlot bool
}

// HasAbsentKeys reports whether the peer lacks a record, and not only a renewal.
func (d Difference) HasAbsentKeys() bool { return !d.Missing.IsEmpty() || len(d.New) > 0 }

// GetAbsentPositions returns the positions of Missing and of New.
func (d Difference) GetAbsentPositions() keyspace.Set { return d.Missing.Union(JoinPositions(d.New)) }

// Compare returns what the peer lacks of the keys in assignment. Records that were sent before cutoff count as missing.
func (l Ledger) Compare(assignment keyspace.Set, keys KeyIndex, cutoff clock.Wall) Difference {
	difference := Difference{Missing: assignment}
	for _, e := range l {
		held := e.Positions.Intersect(assignment)
		if e.SentAfter < cutoff && e.Sequence > 0 {
			difference.Expired = difference.Expired.Union(held)
			continue
		}
		difference.Missing = difference.Missing.Subtract(held)
		if e.Due && keys.MayHaveKeys(held, 0) {
			difference.Due, difference.IsDueBySlot = difference.Due.Union(held), difference.IsDueBySlot || !e.RenewsByAge
			difference.DueSentAfter = min(cmp.Or(difference.DueSentAfter, e.SentAfter), e.SentAfter)
		}
		if keys.MayHaveKeys(held, e.Sequence) {
			difference.New = append(difference.New, Selection{Positions: held, After: e.Sequence})
		}
	}
	if !keys.MayHaveKeys(difference.Missing, 0) {
		difference.Missing, difference.Expired = keyspace.Set{}, keyspace.Set{}
	}
	return difference
}

// Select returns the positions of the entries that satisfy isSelected.
func (l Ledger) Select(isSelected func(Entry) bool) (positions keyspace.Set) {
	for _, e := range l {
		if isSelected(e) {
			positions = positions.Union(e.Positions)
		}
	}
	return positions
}

// GetPositions returns the positions of all entries.
func (l Ledger) GetPositions() keyspace.Set { return l.Select(func(Entry) bool { return true }) }

// FindEntry returns the entry that contains position, or a zero entry.
func (l Ledger) FindEntry(position keyspace.Position) Entry {
	for _, e := range l {
		if e.Positions.Contains(position) {
			return e
		}
	}
	return Entry{}
}
