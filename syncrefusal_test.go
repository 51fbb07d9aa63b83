package keysweep_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
)

func TestSuccessfulSyncNearCapacityRecordsNoRefusal(t *testing.T) {
	node := startLimitedNode(t)
	// An offline node refuses no call for its backlog.
	waitUntil(t, func() bool { return keysweep.IsOffline(node.Announcer) })
	oldKeys, keptKeys := node.keySets[0], node.keySets[1][:len(node.keySets[1])*2/3]
	require.NoError(t, node.Provide(t.Context(), slices.Concat(oldKeys, keptKeys)...))

	// The node is at 92% of its capacity, and newKeys take 14% of it.
	newKeys := generateKeys(t, 2*len(oldKeys), len(oldKeys)/4)
	syncKeys(t, node.Announcer, slices.Concat(oldKeys[len(newKeys):], keptKeys, newKeys))
	require.Nil(t, keysweep.GetRefusal(node.Announcer))

	require.ErrorIs(t, node.Provide(t.Context(), oldKeys...), keysweep.ErrCapacity)
	require.NotNil(t, keysweep.GetRefusal(node.Announcer))
}
