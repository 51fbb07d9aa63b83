package member

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node/admission"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// updateAdmission describes the cluster to the admission of the member's shards.
func (m *Member) updateAdmission(plans map[registry.ShardID]membership.Plan) {
	cluster, keyCounts := admission.Cluster{Failover: findLargestFailover(plans, m.config.Address), ProviderKeyCounts: map[peer.ID]int64{}}, map[string]int64{}
	for _, plan := range plans {
		cluster.KeyCount += plan.Keys
		keyCounts[plan.Provider] += plan.Keys
	}
	for _, provider := range m.config.Providers {
		cluster.ProviderKeyCounts[provider.Options.GetPeerID()] = keyCounts[provider.Name]
	}
	m.config.Providers[0].Options.Resources.SetCluster(cluster)
}

// findLargestFailover returns the most that the member at address takes over from any one other member.
func findLargestFailover(plans map[registry.ShardID]membership.Plan, address string) (largest capacity.Failover) {
	ownedCount, shardCounts, keyCounts := 0, map[string]int{}, map[string]int64{}
	for _, plan := range plans {
		if plan.Owner == address {
			ownedCount++
		} else if plan.Follower == address {
			shardCounts[plan.Owner]++
			keyCounts[plan.Owner] += plan.Keys
		}
	}
	for owner, shardCount := range shardCounts {
		largest.KeyCount = max(largest.KeyCount, keyCounts[owner])
		largest.ShardRatio = max(largest.ShardRatio, float64(shardCount)/float64(max(1, ownedCount)))
	}
	return largest
}
