package engine

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// spanBits limits a transfer to 1<<spanBits spans, because its selections may alternate at every position.
const spanBits = 7

// scanSpan is the positions from first up to the next span. No selection has an After below after there.
type scanSpan struct {
	first keyspace.Position
	after ledger.Sequence
}

// scanSpans is sorted and covers the keyspace. The cost of a scan follows the keys above its lower
// sequence bound, so a repair of one range must not lower that bound where a peer lacks only new keys.
type scanSpans []scanSpan

// planScanSpans returns the spans of selections, whose union is positions.
func planScanSpans(selections []ledger.Selection, positions keyspace.Set) (spans scanSpans) {
	partLength := uint8(0)
	if slices.ContainsFunc(selections, func(s ledger.Selection) bool { return s.After != selections[0].After }) {
		partLength = min(positions.Bounds().Length+spanBits, keyspace.PositionBits)
	}
	for from, isFound := positions.FindNext(0); isFound; {
		part, after := keyspace.NewPrefix(from, partLength).Range(), ledger.Sequence(math.MaxUint64)
		for _, selection := range selections {
			if next, hasNext := selection.Positions.FindNext(from); hasNext && next <= part.Last {
				after = min(after, selection.After)
			}
		}
		if len(spans) == 0 {
			spans = scanSpans{{after: after}}
		} else if spans[len(spans)-1].after != after {
			spans = append(spans, scanSpan{part.First, after})
		}
		if part.Last == math.MaxUint32 {
			break
		}
		from, isFound = positions.FindNext(part.Last + 1)
	}
	return spans
}

// splitRange yields the part of keyRange in each span, and the lower sequence bound of its scan.
func (spans scanSpans) splitRange(keyRange keyspace.Range) iter.Seq2[keyspace.Range, keystore.Sequence] {
	return func(yield func(keyspace.Range, keystore.Sequence) bool) {
		index := max(0, sort.Search(len(spans), func(index int) bool { return spans[index].first > keyRange.First })-1)
		for ; index < len(spans) && spans[index].first <= keyRange.Last; index++ {
			part := keyspace.Range{First: max(keyRange.First, spans[index].first), Last: keyRange.Last}
			if index+1 < len(spans) {
				part.Last = min(part.Last, spans[index+1].first-1)
			}
			if !yield(part, keystore.Sequence(spans[index].after)) {
				return
			}
		}
	}
}
