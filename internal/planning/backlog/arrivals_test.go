package backlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

func TestCountAddedAfterStaysAnUpperBoundAfterARestart(t *testing.T) {
	const commitCount = 1000
	before, after := backlog.New(keyspace.Prefix{}), backlog.New(keyspace.Prefix{})
	var updates []backlog.Prefix16Update
	for sequence := ledger.Sequence(1); sequence <= commitCount; sequence++ {
		updates = append(updates, backlog.Prefix16Update{Prefix16: keyspace.Prefix16(sequence), Count: 1, Latest: sequence})
		before.Update(sequence, updates[len(updates)-1:], 1)
		if sequence == commitCount/2 {
			before.Release(keyspace.Prefix{}, commitCount, 1)
		}
	}
	checkpoint := before.TakeCheckpoint()
	require.Less(t, len(checkpoint.KeyCounts), 50)
	after.Update(commitCount, updates, 1)
	after.Restore(checkpoint, 1)
	for sequence := range ledger.Sequence(commitCount) {
		exact := int64(commitCount - sequence)
		require.GreaterOrEqual(t, after.CountAddedAfter(sequence), exact)
		require.LessOrEqual(t, after.CountAddedAfter(sequence), exact+max(5, exact/8))
	}
}
