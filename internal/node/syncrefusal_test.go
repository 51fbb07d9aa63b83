package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestSuccessfulSyncNearCapacityRecordsNoRefusal(t *testing.T) {
	instance := startLimitedNode(t)
	// An offline node refuses no call for its backlog.
	waitUntil(t, func() bool { return node.IsOffline(instance.Node) })
	oldKeys, keptKeys := instance.keySets[0], instance.keySets[1][:len(instance.keySets[1])*2/3]
	require.NoError(t, instance.Provide(t.Context(), slices.Concat(oldKeys, keptKeys)...))

	// The node is at 92% of its capacity, and newKeys take 14% of it.
	newKeys := generateKeys(t, 2*len(oldKeys), len(oldKeys)/4)
	syncKeys(t, instance.Node, slices.Concat(oldKeys[len(newKeys):], keptKeys, newKeys))
	require.Nil(t, node.GetRefusal(instance.Node))

	require.ErrorIs(t, instance.Provide(t.Context(), oldKeys...), node.ErrCapacity)
	require.NotNil(t, node.GetRefusal(instance.Node))
}
