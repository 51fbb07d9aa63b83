package keysweep_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
)

func TestSyncRemovesBeforeItWaitsForTheBacklog(t *testing.T) {
	node := startLimitedNode(t)
	saved, added := node.keySets[0], node.keySets[1][:len(node.keySets[1])/2]
	require.NoError(t, node.Provide(t.Context(), saved...))
	require.ErrorIs(t, node.Provide(t.Context(), added...), keysweep.ErrBacklog)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := node.Sync(ctx, streamKeys(slices.Concat(saved[1:], added), nil))
		result <- err
	}()
	waitUntil(t, func() bool { return node.Stats().Sync.Phase == "adding" || len(result) > 0 })
	cancel()
	if err := <-result; err != nil {
		require.ErrorIs(t, err, context.Canceled)
	}
	require.NotContains(t, listKeys(t, node.Announcer), saved[0])
}

func TestSyncThatExceedsTheCapacityMakesItsRemovals(t *testing.T) {
	node := startLimitedNode(t)
	// An offline node refuses no call for its backlog.
	waitUntil(t, func() bool { return keysweep.IsOffline(node.Announcer) })
	saved := node.keySets[0]
	require.NoError(t, node.Provide(t.Context(), saved...))
	listed := streamKeys(slices.Concat(saved[1:], node.keySets[1]), nil)
	_, err := node.SyncKeys(t.Context(), listed, keysweep.SyncOptions{})
	require.ErrorIs(t, err, keysweep.ErrCapacity)
	require.ElementsMatch(t, saved, listKeys(t, node.Announcer))

	result, err := node.Sync(t.Context(), listed)
	require.ErrorIs(t, err, keysweep.ErrCapacity)
	require.EqualValues(t, 1, result.Removed)
	require.ElementsMatch(t, saved[1:], listKeys(t, node.Announcer))
}
