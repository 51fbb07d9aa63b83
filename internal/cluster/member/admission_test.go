package member

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

func TestFailoverIsTheMostThatOneLostMemberLeaves(t *testing.T) {
	plans := map[registry.ShardID]membership.Plan{}
	for index, shard := range []struct {
		owner, follower string
		keyCount        int64
	}{{"a", "b", 10}, {"a", "c", 10}, {"b", "a", 20}, {"b", "a", 30}, {"c", "a", 40}, {"c", "b", 70}, {"d", "", 5}} {
		plans[registry.ShardID(fmt.Sprint(index))] = membership.Plan{
			Shard: placement.Shard{Keys: shard.keyCount}, Assignment: placement.Assignment{Owner: shard.owner, Follower: shard.follower},
		}
	}
	require.Equal(t, capacity.Failover{KeyCount: 50, ShardRatio: 1}, findLargestFailover(plans, "a"))
	require.Equal(t, capacity.Failover{KeyCount: 70, ShardRatio: 0.5}, findLargestFailover(plans, "b"))
	require.Zero(t, findLargestFailover(plans, "d"))
}
