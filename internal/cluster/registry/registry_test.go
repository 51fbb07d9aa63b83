package registry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

func newProvider(t *testing.T, name, peerID string, shardCount int, addrs ...string) Provider {
	layout, err := NewLayout(shardCount)
	require.NoError(t, err)
	return Provider{Name: name, PeerID: peerID, AnnounceAddrs: addrs, Shards: layout}
}

func TestConcurrentRegistrationsAgreeOnOneLayout(t *testing.T) {
	store, results := &buckettest.Memory{}, make([][]Provider, 8)
	var group errgroup.Group
	for index := range results {
		provider := newProvider(t, "main", "a", 1<<index)
		group.Go(func() (err error) {
			results[index], err = Register(t.Context(), store, []Provider{provider})
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, result := range results {
		require.Equal(t, results[0], result)
	}
}

func TestAConfigurationThatDisagreesChangesNothing(t *testing.T) {
	store, main, other := &buckettest.Memory{}, newProvider(t, "main", "a", 4, "/dns4/a"), newProvider(t, "other", "b", 1)
	_, err := Register(t.Context(), store, []Provider{main})
	require.NoError(t, err)
	for expected, configured := range map[string][]Provider{
		`"main" is missing`:     {other},
		"has the peer ID a":     {other, newProvider(t, "main", "c", 4, "/dns4/a")},
		`announces ["/dns4/a"]`: {other, newProvider(t, "main", "a", 4, "/dns4/b")},
		"the same peer ID":      {main, newProvider(t, "other", "a", 1)},
	} {
		_, err := Register(t.Context(), store, configured)
		require.ErrorIs(t, err, ErrMismatch)
		require.ErrorContains(t, err, expected)
	}
	registered, err := Read(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, []Provider{main}, registered)

	moved := newProvider(t, "main", "a", 4, "/dns4/b")
	changedNames, err := SetAddrs(t.Context(), store, []Provider{moved})
	require.NoError(t, err)
	require.Equal(t, []string{"main"}, changedNames)
	registered, err = Register(t.Context(), store, []Provider{other, moved})
	require.NoError(t, err)
	require.Equal(t, []Provider{other, moved}, registered)
}

func TestThePrefixOfASingleNodeIsRefused(t *testing.T) {
	store := &buckettest.Memory{}
	require.NoError(t, store.Create(t.Context(), "histories/1", nil))
	_, err := Register(t.Context(), store, []Provider{newProvider(t, "main", "a", 1)})
	require.ErrorContains(t, err, "single node")
}

func TestALayoutCoversTheKeyspaceOnce(t *testing.T) {
	var layout Layout
	require.NoError(t, layout.UnmarshalText([]byte("0 100 101 11")))
	require.Equal(t, []ShardID{"p/0", "p/100", "p/101", "p/11"}, Provider{Name: "p", Shards: layout}.ListShardIDs())
	for index, prefix := range layout {
		for _, position := range []keyspace.Position{prefix.Range().First, prefix.Range().Last} {
			require.Equal(t, index, layout.FindIndex(position))
		}
	}
	for _, text := range []string{"", "0", "0 1 1", "1 0", "0 10", "0 2", "all all"} {
		require.Error(t, layout.UnmarshalText([]byte(text)), text)
	}
	for _, shardCount := range []int{-1, 0, 3, 2 * MaxShards} {
		_, err := NewLayout(shardCount)
		require.ErrorContains(t, err, fmt.Sprint(shardCount))
	}
}

func TestShardsDoNotShareObjects(t *testing.T) {
	store := &buckettest.Memory{}
	short, long := OpenShard(store, "main/0"), OpenShard(store, "main/00")
	for _, name := range []string{"log/1", "log/2"} {
		require.NoError(t, short.Create(t.Context(), name, nil))
		require.NoError(t, long.Create(t.Context(), name, nil))
	}
	require.NoError(t, long.Delete(t.Context(), []string{"log/2"}))
	names, err := short.List(t.Context(), "", "log/1", 10)
	require.NoError(t, err)
	require.Equal(t, []string{"log/2"}, names)
}

func TestLayoutListsTheShardsThatCoverAnEarlierOne(t *testing.T) {
	var layout Layout
	require.NoError(t, layout.UnmarshalText([]byte("0 100 101 11")))
	for id, expected := range map[ShardID][]ShardID{
		"a/all": {"a/0", "a/100", "a/101", "a/11"}, "a/10": {"a/100", "a/101"}, "a/11": {"a/11"}, "a/01": {"a/0"},
	} {
		require.Equal(t, expected, layout.ListCovering(id.GetPrefix()).ListShardIDs("a"))
		require.Equal(t, id != "a/01", id.Contains(expected[0]))
		require.False(t, id.Contains("b/100"))
	}
}
