package denials

import (
	"context"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// adoptedShard is a modelShard without faults, which has keys and denials before its first term.
type adoptedShard struct{ modelShard }

func (s *adoptedShard) DenyLogged(_ context.Context, keys []multihash.Multihash, index uint64, _ time.Time) (node.DenyResult, error) {
	return node.DenyResult{}, s.applyEntry(keys, index, true)
}

func (s *adoptedShard) AllowLogged(_ context.Context, keys []multihash.Multihash, index uint64) (node.AllowResult, error) {
	return node.AllowResult{}, s.applyEntry(keys, index, false)
}

func (s *adoptedShard) ChangeLogged(_ context.Context, changes map[string]catalog.DenialChange, index uint64) error {
	return s.applyChanges(changes, index)
}

func TestAdoptedNodeKeepsKeysWhoseDenialHasEnded(t *testing.T) {
	ctx, log := t.Context(), NewLog(&buckettest.Memory{})
	_, err := log.Append(ctx, catalog.Call{ID: 1}, false, []multihash.Multihash{[]byte("allowed"), []byte("denied"), []byte("denied by the node")})
	require.NoError(t, err)
	_, err = log.Append(ctx, catalog.Call{ID: 2}, true, []multihash.Multihash{[]byte("allowed"), []byte("denied by the node")})
	require.NoError(t, err)

	shard := &adoptedShard{modelShard{saved: map[string]bool{"allowed": true, "denied": true}, denied: map[string]bool{"denied by the node": true}}}
	for range 2 {
		require.NoError(t, Import(ctx, log, shard))
		_, err = StartApplier(ctx, log, shard, keyspace.Prefix{})
		require.NoError(t, err)
		require.Equal(t, map[string]bool{"allowed": true, "denied": false, "denied by the node": false}, shard.saved)
		require.Equal(t, map[string]bool{"denied": true, "denied by the node": true}, shard.denied)
		require.EqualValues(t, 3, log.GetHead())
	}
}
