package memtable

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// The partition passes both sizes of its bitmap, and both merge ratios.
func TestGrowingPartitionFindsEveryKeyInFewRuns(t *testing.T) {
	const keyCount, commitKeys = 60_000, 400
	random, state := rand.New(rand.NewPCG(1, 2)), &Partition{}
	var rows []base.Row
	for sequence := base.Sequence(1); len(rows) < keyCount; sequence++ {
		var changes SortedRun
		for range commitKeys {
			row := base.Row{Position: keyspace.Position(random.Uint32()), Sequence: sequence, Key: binary.BigEndian.AppendUint64([]byte{1}, random.Uint64())}
			changes.AppendRow(row, false)
			rows = append(rows, row)
		}
		changes.SortEntries()
		previous := state
		state = state.AddRun(CommitRun{Changes: changes, FirstCommit: sequence, LastCommit: sequence})
		require.Less(t, len(state.Runs), UsualRunCount)
		if len(state.Positions) == len(previous.Positions) && len(rows) < keyCount {
			continue
		}
		for _, row := range rows {
			if latest, _ := state.FindLatest(row.Position, row.Key); latest.Sequence() != row.Sequence {
				t.Fatalf("key %x has the sequence %d after commit %d, expected %d", row.Key, latest.Sequence(), sequence, row.Sequence)
			}
		}
	}
	require.Len(t, state.Positions, largeBitmapWords)
}
