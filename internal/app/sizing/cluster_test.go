package sizing

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/keysweep/keysweep/internal/cluster/placement"
)

func TestHeldShardsExceedThoseOfThePlacementByAtMostOne(t *testing.T) {
	for memberCount := 2; memberCount <= 20; memberCount++ {
		members, heldCounts := make([]placement.Member, memberCount), map[string]int{}
		for index := range members {
			members[index] = placement.Member{Name: fmt.Sprint(index), Capacity: 1, Providers: []string{"main"}}
		}
		shards := slices.Repeat([]placement.Shard{{Provider: "main", Keys: 1e8}}, RecommendShardCount(memberCount))
		for _, assignment := range placement.Place(members, shards) {
			heldCounts[assignment.Owner]++
			heldCounts[assignment.Follower]++
		}
		excess := countHeldShards(len(shards), memberCount) - slices.Max(slices.Collect(maps.Values(heldCounts)))
		assert.Contains(t, []int{0, 1}, excess, "%d members", memberCount)
	}
}
