package node_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestSyncRemovesBeforeItWaitsForTheBacklog(t *testing.T) {
	instance := startLimitedNode(t)
	saved, added := instance.keySets[0], instance.keySets[1][:len(instance.keySets[1])/2]
	require.NoError(t, instance.Provide(t.Context(), saved...))
	require.ErrorIs(t, instance.Provide(t.Context(), added...), node.ErrBacklog)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := instance.Sync(ctx, streamKeys(slices.Concat(saved[1:], added), nil))
		result <- err
	}()
	waitUntil(t, func() bool { return instance.Stats().Sync.Phase == "adding" || len(result) > 0 })
	cancel()
	if err := <-result; err != nil {
		require.ErrorIs(t, err, context.Canceled)
	}
	require.NotContains(t, listKeys(t, instance.Node), saved[0])
}

func TestSyncThatExceedsTheCapacityMakesItsRemovals(t *testing.T) {
	instance := startLimitedNode(t)
	// An offline node refuses no call for its backlog.
	waitUntil(t, func() bool { return node.IsOffline(instance.Node) })
	saved := instance.keySets[0]
	require.NoError(t, instance.Provide(t.Context(), saved...))
	listed := streamKeys(slices.Concat(saved[1:], instance.keySets[1]), nil)
	_, err := instance.SyncKeys(t.Context(), listed, node.SyncOptions{})
	require.ErrorIs(t, err, node.ErrCapacity)
	require.ElementsMatch(t, saved, listKeys(t, instance.Node))

	result, err := instance.Sync(t.Context(), listed)
	require.ErrorIs(t, err, node.ErrCapacity)
	require.EqualValues(t, 1, result.Removed)
	require.ElementsMatch(t, saved[1:], listKeys(t, instance.Node))
}

func TestSmallDatasetWriteOvertakesTheBacklog(t *testing.T) {
	instance := startLimitedNode(t)
	require.NoError(t, instance.Provide(t.Context(), instance.keySets[0]...))
	bulk, small := instance.keySets[1][:101], instance.keySets[1][101:121]
	require.ErrorIs(t, instance.Provide(t.Context(), bulk...), node.ErrBacklog)
	result, err := instance.PutDataset(t.Context(), "upload", streamKeys(small, nil), node.DatasetOptions{Replace: true})
	require.NoError(t, err)
	require.EqualValues(t, len(small), result.Added)
	require.ErrorIs(t, instance.Provide(t.Context(), bulk...), node.ErrBacklog, "the write has waited for the end of the backlog")
}
