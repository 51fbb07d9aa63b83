package memtable

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

func listRows(run SortedRun) (rows []base.Row) {
	for index := range run.Len() {
		rows = append(rows, run.GetRow(index))
	}
	return rows
}

// The sequences tell apart the entries of one key, whose order must be that of their runs and then of AppendKey.
func TestSortAndMergeAreStable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var runs []SortedRun
		var expected []base.Row
		start, mask := random.Uint32(), uint32(1<<32-1)>>random.IntN(33)
		for range 1 + random.IntN(4) {
			var run SortedRun
			for range random.IntN(1 << random.IntN(10)) {
				row := base.Row{Position: keyspace.Position(start ^ random.Uint32()&mask), Sequence: base.Sequence(len(expected) + 1), Key: make([]byte, 1+random.IntN(3))}
				run.AppendRow(row, false)
				expected = append(expected, row)
			}
			run.SortEntries()
			// Unused bytes make the run look like a slice of a larger one.
			run.Data = append(run.Data, make([]byte, random.IntN(2))...)
			runs = append(runs, run)
		}
		slices.SortStableFunc(expected, func(a, b base.Row) int {
			return cmp.Or(cmp.Compare(a.Position, b.Position), bytes.Compare(a.Key, b.Key))
		})
		require.Equal(t, expected, listRows(MergeRuns(runs...)))
	}
}
