package ledger_test

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

const cellCount, cellShift = 64, keyspace.PositionBits - 6

// selectCells returns the positions of the cells first to last, out of cellCount.
func selectCells(first, last int) keyspace.Set {
	return keyspace.Range{First: keyspace.Position(first) << cellShift, Last: keyspace.Position(last+1)<<cellShift - 1}.Set()
}

// TestLedgerOnlyUnderstates compares a ledger with an exact entry for each cell.
func TestLedgerOnlyUnderstates(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var actual ledger.Ledger
	var exact [cellCount]*ledger.Entry
	for step := range 2000 {
		now, sequence := clock.Wall(step+1), ledger.Sequence(step/2+1)
		first := random.IntN(cellCount)
		last := min(first+random.IntN(6), cellCount-1)
		positions, operation := selectCells(first, last), random.IntN(3)
		[]func(){
			func() { actual.AcknowledgeAll(positions, sequence, now) },
			func() { actual.AcknowledgeNew(positions, sequence, now) },
			func() { actual.MarkDue(positions, now-10) },
		}[operation]()
		for index := first; index <= last; index++ {
			switch e := exact[index]; {
			case operation == 0:
				exact[index] = &ledger.Entry{Sequence: sequence, SentAfter: now}
			case operation == 1 && e != nil:
				e.Sequence = sequence
			case operation == 2 && e != nil:
				e.Due = e.Due || e.SentAfter < now-10
			}
		}
		actual.Compact(20)

		require.Less(t, len(actual), cellCount/2, "Compact must bound the entries")
		fraction := 0.0
		for _, e := range actual {
			fraction += e.Positions.Fraction()
		}
		require.Equal(t, actual.GetPositions().Fraction(), fraction, "entries must be disjoint")
		for index, expected := range exact {
			e := actual.FindEntry(keyspace.Position(index) << cellShift)
			require.True(t, e.Positions.IsEmpty() == (expected == nil), "step %d, cell %d", step, index)
			require.True(t, expected == nil || e.Sequence <= expected.Sequence && e.SentAfter <= expected.SentAfter && (e.Due || !expected.Due),
				"step %d, cell %d", step, index)
		}
	}
}

func TestCompactMergesOnlyWithinTolerance(t *testing.T) {
	var l ledger.Ledger
	for cell, sentAfter := range []clock.Wall{100, 108, 116} {
		l.AcknowledgeAll(selectCells(cell, cell), 1, sentAfter)
	}
	l.AcknowledgeAll(selectCells(3, 3), 2, 100)
	l.Compact(10)
	require.ElementsMatch(t, ledger.Ledger{
		{Positions: selectCells(0, 1), Sequence: 1, SentAfter: 100},
		{Positions: selectCells(2, 2), Sequence: 1, SentAfter: 116},
		{Positions: selectCells(3, 3), Sequence: 2, SentAfter: 100},
	}, l)
}

// latestSequences is a ledger.KeyIndex with the highest sequence of each cell that has keys.
type latestSequences map[int]ledger.Sequence

func (s latestSequences) MayHaveKeys(positions keyspace.Set, after ledger.Sequence) bool {
	for cell, latest := range s {
		if latest > after && !positions.Intersect(selectCells(cell, cell)).IsEmpty() {
			return true
		}
	}
	return false
}

func TestCompareReturnsWhatThePeerLacks(t *testing.T) {
	var l ledger.Ledger
	l.AcknowledgeAll(selectCells(0, 3), 5, 100)
	l.AcknowledgeAll(selectCells(4, 5), 5, 300)
	l.MarkDue(selectCells(2, 5), 200)

	difference := l.Compare(selectCells(1, 7), latestSequences{1: 5, 2: 5, 4: 6, 7: 1}, 0)
	require.Equal(t, selectCells(6, 7), difference.Missing)
	require.Equal(t, []ledger.Selection{{Positions: selectCells(4, 5), After: 5}}, difference.New)
	require.Equal(t, selectCells(2, 3), difference.Due)
	require.EqualValues(t, 100, difference.DueSentAfter)
	require.True(t, difference.HasAbsentKeys())

	require.Zero(t, l.Compare(selectCells(1, 7), latestSequences{0: 9, 1: 5}, 0), "positions without keys need nothing")
	require.False(t, l.Compare(selectCells(1, 7), latestSequences{2: 5}, 0).HasAbsentKeys())
}

func TestDropExpiredKeepsAssignedAndUnexpiredRecords(t *testing.T) {
	var l ledger.Ledger
	l.AcknowledgeAll(selectCells(0, 3), 1, 100)
	l.AcknowledgeAll(selectCells(4, 5), 1, 300)
	l.DropExpired(selectCells(2, 4), 200)
	require.Equal(t, selectCells(2, 5), l.GetPositions())
}

func TestLedgerSurvivesEncoding(t *testing.T) {
	var original, decoded ledger.Ledger
	original.AcknowledgeAll(selectCells(3, 40), 7, 1<<62+1)
	original.MarkDue(selectCells(0, 9), 1<<62+2)
	data, err := json.Marshal(original)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &decoded))
	require.Equal(t, original, decoded)
}

func TestFirstKeysOfPositionsSetTheirAge(t *testing.T) {
	l := ledger.Ledger{{Positions: selectCells(0, 0), SentAfter: 100, Due: true}, {Positions: selectCells(1, 1), Sequence: 1, SentAfter: 100}}
	l.AcknowledgeNew(selectCells(0, 1), 2, 200)
	require.Equal(t, ledger.Ledger{{Positions: selectCells(0, 0), Sequence: 2, SentAfter: 200}, {Positions: selectCells(1, 1), Sequence: 2, SentAfter: 100}}, l)
}

func TestRecordsNearTheirExpiryCountAsMissing(t *testing.T) {
	var l ledger.Ledger
	l.AcknowledgeAll(selectCells(0, 0), 5, 100)
	l.AcknowledgeAll(selectCells(1, 1), 5, 200)
	require.Equal(t, ledger.Difference{Missing: selectCells(0, 0), Expired: selectCells(0, 0)}, l.Compare(selectCells(0, 1), latestSequences{0: 5, 1: 5}, 150))
}
