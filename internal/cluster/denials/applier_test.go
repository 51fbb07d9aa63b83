package denials

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// countingShard counts the commits that deny keys.
type countingShard struct {
	adoptedShard
	commitCount int
}

func (s *countingShard) DenyLogged(ctx context.Context, keys []multihash.Multihash, index uint64, deniedAt time.Time) (node.DenyResult, error) {
	s.commitCount++
	return s.adoptedShard.DenyLogged(ctx, keys, index, deniedAt)
}

func TestNewShardAppliesALongLogInFewCommits(t *testing.T) {
	const entryCount, maxCommitCount = 200, 50
	log := NewLog(&buckettest.Memory{})
	for id := range uint64(entryCount) {
		_, err := log.Append(t.Context(), catalog.Call{ID: 1 + id}, false, []multihash.Multihash{fmt.Append(nil, id)})
		require.NoError(t, err)
	}
	shard := &countingShard{adoptedShard: adoptedShard{modelShard{saved: map[string]bool{}, denied: map[string]bool{}}}}

	_, err := StartApplier(t.Context(), log, shard, keyspace.Prefix{})

	require.NoError(t, err)
	require.Len(t, shard.denied, entryCount)
	if shard.commitCount > maxCommitCount {
		err = fmt.Errorf("%d entries took %d commits, expected at most %d", entryCount, shard.commitCount, maxCommitCount)
	}
	expectfail.Check(t, "CLUSTER-8", err)
}
