package keysweep_test

import (
	"errors"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
)

func TestSavedOnlyWriteHoldsNoLeftoverOfAFailedReplacement(t *testing.T) {
	node, keys, defaults := startLimitedNode(t), generateKeys(t, 0, 5000), keysweep.DefaultConfig()
	require.NoError(t, node.SetLimits(keysweep.Limits{MaxConnections: defaults.MaxConnections, MaxDialRate: defaults.MaxDialRate}))
	require.NoError(t, node.Provide(t.Context(), keys[0]))
	errInput := errors.New("input failed")
	_, err := node.PutDataset(t.Context(), "a", func(yield func(multihash.Multihash, error) bool) {
		streamKeys(keys, nil)(yield)
		// The first batch is saved, and its removal waits for the gate.
		node.commitGate.Lock()
		time.AfterFunc(300*time.Millisecond, node.commitGate.Unlock)
		yield(nil, errInput)
	}, keysweep.DatasetOptions{Replace: true})
	require.ErrorIs(t, err, errInput)

	result, err := node.PutDataset(t.Context(), "a", streamKeys(keys, nil), keysweep.DatasetOptions{SavedOnly: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Keys)
	require.Equal(t, keys[:1], listKeys(t, node.Announcer))
}
