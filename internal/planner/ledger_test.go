package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// TestLedgerOnlyUnderstates compares a ledger with exact entries for 64 prefixes.
func TestLedgerOnlyUnderstates(t *testing.T) {
	const prefixCount, shift = 64, keyspace.PositionBits - 6
	random := rand.New(rand.NewPCG(1, 1))
	var actual ledger
	var exact [prefixCount]*entry
	for step := range 2000 {
		now, sequence := instant(step+1), Sequence(step/2+1)
		first := random.IntN(prefixCount)
		last := min(first+random.IntN(6), prefixCount-1)
		positions := keyspace.Range{First: keyspace.Position(first) << shift, Last: keyspace.Position(last+1)<<shift - 1}.Set()
		operation := random.IntN(3)
		[]func(){
			func() { actual.acknowledgeAll(positions, sequence, now) },
			func() { actual.acknowledgeNew(positions, sequence) },
			func() { actual.markDue(positions, now-10) },
		}[operation]()
		for index := first; index <= last; index++ {
			switch e := exact[index]; {
			case operation == 0:
				exact[index] = &entry{Sequence: sequence, SentAfter: now}
			case operation == 1 && e != nil:
				e.Sequence = sequence
			case operation == 2 && e != nil:
				e.Due = e.Due || e.SentAfter < now-10
			}
		}
		actual.compact(0, 20)

		require.LessOrEqual(t, len(actual), maxLedgerEntries)
		for index, expected := range exact {
			e, found := actual.findEntry(keyspace.Position(index) << shift)
			require.True(t, found == (expected != nil), "step %d, prefix %d", step, index)
			require.True(t, !found || e.Sequence <= expected.Sequence && e.SentAfter <= expected.SentAfter && (e.Due || !expected.Due),
				"step %d, prefix %d", step, index)
		}
	}
}
