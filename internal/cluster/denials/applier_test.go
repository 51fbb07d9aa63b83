package denials

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// countingShard counts its commits. The result of a deny counts its keys.
type countingShard struct {
	adoptedShard
	commitCount int
}

func newCountingShard() *countingShard {
	return &countingShard{adoptedShard: adoptedShard{modelShard{saved: map[string]bool{}, denied: map[string]bool{}}}}
}

func (s *countingShard) DenyLogged(_ context.Context, keys []multihash.Multihash, index uint64, _ time.Time) (node.DenyResult, error) {
	s.commitCount++
	return node.DenyResult{Denied: int64(len(keys))}, s.applyEntry(keys, index, true)
}

func (s *countingShard) AllowLogged(ctx context.Context, keys []multihash.Multihash, index uint64) (node.AllowResult, error) {
	s.commitCount++
	return s.adoptedShard.AllowLogged(ctx, keys, index)
}

func (s *countingShard) ChangeLogged(_ context.Context, changes map[string]catalog.DenialChange, index uint64) error {
	s.commitCount++
	return s.applyChanges(changes, index)
}

func TestNewShardAppliesALongLogInFewCommits(t *testing.T) {
	const entryCount = 600
	log, isDenied := NewLog(&buckettest.Memory{}), map[string]bool{}
	for id := range uint64(entryCount) {
		key, isAllow := fmt.Append(nil, id%250), id%3 == 0
		_, err := log.Append(t.Context(), catalog.Call{ID: 1 + id}, isAllow, []multihash.Multihash{key})
		require.NoError(t, err)
		isDenied[string(key)] = !isAllow
	}
	for _, scope := range []keyspace.Prefix{{}, keyspace.NewPrefix(0, 6)} {
		shard, expected := newCountingShard(), maps.Clone(isDenied)
		maps.DeleteFunc(expected, func(key string, _ bool) bool { return !scope.Contains(keyspace.Locate([]byte(key))) })

		_, err := StartApplier(t.Context(), log, shard, scope)

		require.NoError(t, err)
		require.NotEmpty(t, expected)
		require.Equal(t, expected, shard.denied)
		require.LessOrEqual(t, shard.commitCount, unfoldedEntries+2)
		require.Greater(t, shard.index, uint64(entryCount-maxSkippedEntries))
	}
}

func TestLargeEntriesAreFoldedIntoSeveralCommitsAndTheLastKeepTheirResults(t *testing.T) {
	const largeEntryCount, keysPerLargeEntry = 3, maxFoldedKeys / 2
	log, shard := NewLog(&buckettest.Memory{}), newCountingShard()
	for id := range uint64(largeEntryCount + unfoldedEntries) {
		keys := []multihash.Multihash{fmt.Append(nil, id)}
		for id < largeEntryCount && len(keys) < keysPerLargeEntry {
			keys = append(keys, fmt.Append(nil, id, len(keys)))
		}
		_, err := log.Append(t.Context(), catalog.Call{ID: 1 + id}, false, keys)
		require.NoError(t, err)
	}

	applier, err := StartApplier(t.Context(), log, shard, keyspace.Prefix{})

	require.NoError(t, err)
	require.Equal(t, largeEntryCount*keysPerLargeEntry+unfoldedEntries, len(shard.denied))
	require.Equal(t, 2+unfoldedEntries, shard.commitCount)
	result, err := applier.ApplyDenials(t.Context(), largeEntryCount+1)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Deny.Denied)
}

func TestFoldedDenialHasTheTimeOfTheDenyThatBeganIt(t *testing.T) {
	changes, keys := map[string]catalog.DenialChange{}, []multihash.Multihash{[]byte("key")}
	for second, isAllow := range []bool{false, true, false, false} {
		(&entry{IsAllow: isAllow, Time: time.Unix(int64(second), 0), Keys: keys}).foldInto(changes)
	}
	require.Equal(t, catalog.DenialChange{DeniedAt: time.Unix(2, 0)}, changes["key"])
}
