package membership

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
)

func TestIsolatedMembersAreTheSmallerSideOfAPartition(t *testing.T) {
	for _, test := range []struct {
		// unreachable has the addresses that each of the members a, b, ... cannot call.
		unreachable []string
		expected    []string
	}{
		{[]string{"", "", ""}, nil},
		{[]string{"b c", "", ""}, []string{"a"}},
		{[]string{"", "a", "a"}, []string{"a"}},
		{[]string{"", "a"}, []string{"a"}},
		{[]string{"b", "a"}, []string{"b"}},
		{[]string{"c d e", "c d e", "a b", "a b", "a b"}, []string{"a", "b"}},
		{[]string{"b c", "a c", "a b"}, []string{"b", "c"}},
		{[]string{"lost", ""}, nil},
	} {
		var view View
		for index, addresses := range test.unreachable {
			view = append(view, Heartbeat{Address: string(rune('a' + index)), Phase: Active, Unreachable: strings.Fields(addresses)})
		}
		require.ElementsMatch(t, test.expected, view.ListIsolated(), "%q", test.unreachable)
	}
}

func TestPlacementIgnoresTheAgeOfKeyCounts(t *testing.T) {
	layout, err := registry.NewLayout(8)
	require.NoError(t, err)
	ids := layout.ListShardIDs("main")
	var view View
	// The member a has reported just after the start of a load, and b just before it. No member has the last shard.
	for index, keyCount := range []int64{700_000, 0} {
		view = append(view, Heartbeat{Address: string(rune('a' + index)), Phase: Active, Weight: 1, Providers: []string{"main"}, Shards: map[registry.ShardID]Holding{}})
		for _, id := range ids[4*index : min(4*index+4, 7)] {
			view[index].Shards[id] = Holding{placement.Owning, keyCount}
		}
	}
	for id, plan := range view.Place(ids) {
		require.Equal(t, []any{view[id.GetPrefix().Start>>31].Address, int64(400_000)}, []any{plan.Owner, plan.Keys}, id)
	}
	view[0].Shards[ids[0]] = Holding{placement.Owning, 50_000_000}
	require.EqualValues(t, 50_000_000, view.Place(ids)[ids[0]].Keys)
}
