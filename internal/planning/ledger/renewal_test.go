package ledger_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// TestEveryRecordIsRenewedWithinACycle mixes renewal by slot and by age, with more schedules than a ledger has entries.
func TestEveryRecordIsRenewedWithinACycle(t *testing.T) {
	const cycle, freshAge, rejoinAge = cellCount, 3, cellCount - 6
	for seed := range uint64(5) {
		random, keys := rand.New(rand.NewPCG(seed, 1)), latestSequences{}
		var l ledger.Ledger
		var sentAt [cellCount]clock.Wall
		for now := clock.Wall(1000); now < 1000+10*cycle; now++ {
			if cell := random.IntN(cellCount); random.IntN(2) == 0 {
				l.AcknowledgeAll(selectCells(cell, cell), 1, now)
				l.RenewByAge(selectCells(cell, cell))
				sentAt[cell], keys[cell] = now, 1
			}
			slot := selectCells(int(now%cycle), int(now%cycle))
			l.RejoinSweep(slot, now-rejoinAge)
			l.MarkDue(slot, now-freshAge)
			next := l.MarkAged(now-cycle, false)
			require.True(t, next == 0 || next > now-cycle)
			due := l.Compare(selectCells(0, cellCount-1), keys, 0).Due
			l.AcknowledgeRenewal(due, 1, now)
			l.Compact(6)
			for cell := range keys {
				position := keyspace.Position(cell) << cellShift
				if due.Contains(position) {
					sentAt[cell] = now
				}
				if now-sentAt[cell] > cycle+freshAge || l.FindEntry(position).SentAfter > sentAt[cell] {
					t.Fatalf("seed %d: at %d cell %d was last sent at %d, and has the entry %+v", seed, now, cell, sentAt[cell], l.FindEntry(position))
				}
			}
		}
	}
}

func TestSlotSkipsRecordsThatRenewByAge(t *testing.T) {
	var l ledger.Ledger
	keys := latestSequences{0: 1, 1: 1}
	l.AcknowledgeAll(selectCells(0, 1), 1, 100)
	l.RenewByAge(selectCells(1, 1))
	l.MarkDue(selectCells(0, 1), 200)
	require.Equal(t, selectCells(0, 0), l.Compare(selectCells(0, 1), keys, 0).Due)
	l.AcknowledgeRenewal(selectCells(0, 0), 1, 200)

	require.EqualValues(t, 100, l.MarkAged(99, false))
	require.Zero(t, l.MarkAged(300, false))
	require.Equal(t, selectCells(1, 1), l.Compare(selectCells(0, 1), keys, 0).Due)

	l.Backdate(keyspace.FullRange().Set(), 150)
	difference := l.Compare(selectCells(0, 1), keys, 0)
	require.Equal(t, selectCells(0, 1), difference.Due)
	require.EqualValues(t, 100, difference.DueSentAfter)
}
