package engine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestDiscardedLedgerResendsKeysAndDeletesRemovedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, saved, removed := removeKeysBetweenSlots(t)
		e := startEngine(t, config)
		time.Sleep(time.Second)
		network.restoreOldDisks(removed)
		require.NoError(t, e.DiscardLedger())
		require.Empty(t, e.GetKeyReport(keyspace.Locate(saved[0]), 1).Holders)

		// The second call finds chunks in flight.
		for network.countRecords(saved) < keyspace.ReplicaCount {
			time.Sleep(time.Second)
		}
		network.restoreOldDisks(removed)
		require.NoError(t, e.DiscardLedger())
		time.Sleep(3 * config.Planner.Grace)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(saved...))
		require.Zero(t, network.countRecords(removed))
	})
}
