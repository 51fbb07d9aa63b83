package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestSavedOnlyWriteHoldsNoLeftoverOfAFailedReplacement(t *testing.T) {
	instance, keys, defaults := startLimitedNode(t), generateKeys(t, 0, 5000), node.DefaultConfig()
	require.NoError(t, instance.SetLimits(node.Limits{MaxConnections: defaults.MaxConnections, MaxDialRate: defaults.MaxDialRate}))
	require.NoError(t, instance.Provide(t.Context(), keys[0]))
	errInput := errors.New("input failed")
	_, err := instance.PutDataset(t.Context(), "a", func(yield func(multihash.Multihash, error) bool) {
		streamKeys(keys, nil)(yield)
		// The first batch is saved, and its removal waits for the gate.
		instance.commitGate.Lock()
		time.AfterFunc(300*time.Millisecond, instance.commitGate.Unlock)
		yield(nil, errInput)
	}, node.DatasetOptions{Replace: true})
	require.ErrorIs(t, err, errInput)

	result, err := instance.PutDataset(t.Context(), "a", streamKeys(keys, nil), node.DatasetOptions{SavedOnly: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Keys)
	require.Equal(t, keys[:1], listKeys(t, instance.Node))
}
