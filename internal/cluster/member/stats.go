package member

import (
	"cmp"
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/router"
	"github.com/keysweep/keysweep/internal/node"
)

// Gateway has the calls of a node for one provider of the cluster.
type Gateway struct {
	*router.Provider
	member   *Member
	provider Provider
}

// Stats sums the stats of the provider's shards, and names those that it lacks. It waits for the other members for under a second.
func (g *Gateway) Stats() node.Stats {
	reports := g.member.reports.collect(reportRequest{Provider: g.provider.Name})
	layout := g.member.GetLayout(g.provider.Name)
	ids := layout.ListShardIDs(g.provider.Name)
	cluster := g.member.buildStatus(reports, ids).summarize(g.provider.Name)
	seen := map[registry.ShardID]bool{}
	var byMember [][]node.Stats
	for _, report := range reports {
		var owned []node.Stats
		for _, shard := range report.shards {
			// A shard that has moved between two reports is in both, and one that has been split is there with its children.
			if shard.Stats != nil && !seen[shard.ID] && slices.Contains(ids, shard.ID) {
				owned, seen[shard.ID] = append(owned, *shard.Stats), true
			}
		}
		byMember = append(byMember, owned)
	}
	var missingShare float64
	for index, id := range ids {
		if !seen[id] {
			cluster.MissingShards = append(cluster.MissingShards, string(id))
			missingShare += math.Ldexp(1, -int(layout[index].Length))
		}
	}
	stats := sumStats(byMember)
	stats.Cluster, stats.PeerID, stats.StartedAt, stats.IntervalSeconds = cluster, g.provider.PeerID, g.member.startedAt, g.provider.Config.Interval.Seconds()
	if len(cluster.MissingShards) > 0 {
		stats.BindingLimit, stats.KeepingUp, stats.Sustainable = node.LimitMissingShard, false, false
		stats.CapacityKeys, stats.CatchUpSeconds = -1, -1
		// The estimate is a lower bound, so the keys of those shards count as not findable.
		stats.EstimatedCoverage = min(stats.EstimatedCoverage, stats.EstimatedCoverage*(1-missingShare))
	}
	return stats
}

// Regions returns the regions of all shards, and one entry for each shard that it lacks.
func (g *Gateway) Regions() (regions []node.RegionStats) {
	byShard := map[registry.ShardID][]node.RegionStats{}
	for _, report := range g.member.reports.collect(reportRequest{Provider: g.provider.Name, WithRegions: true}) {
		for _, shard := range report.shards {
			if shard.Regions != nil {
				byShard[shard.ID] = shard.Regions
			}
		}
	}
	for _, id := range g.member.GetLayout(g.provider.Name).ListShardIDs(g.provider.Name) {
		if byShard[id] == nil {
			byShard[id] = []node.RegionStats{{Prefix: id.GetPrefix().String(), Missing: true}}
		}
		regions = append(regions, byShard[id]...)
	}
	return append([]node.RegionStats{}, regions...)
}

// sumStats combines the stats of shards, which are grouped by their owners. Counts add up, and any other field is that of the worst shard.
func sumStats(byMember [][]node.Stats) node.Stats {
	for _, owned := range byMember {
		for index := 1; index < len(owned); index++ {
			clearProcessCounts(&owned[index])
		}
	}
	shards := slices.Concat(byMember...)
	total := router.SumFields(shards)
	total.Backlog = sumField(shards, func(s node.Stats) node.BacklogStats { return s.Backlog })
	total.Sweep = sumField(shards, func(s node.Stats) node.SweepStats { return s.Sweep })
	total.Network = sumField(shards, func(s node.Stats) node.NetworkStats { return s.Network })
	total.Totals = sumField(shards, func(s node.Stats) node.TotalStats { return s.Totals })
	shardCount, network := max(len(shards), 1), &total.Network
	total.Sweep.Position /= float64(shardCount)
	network.EstimatedSize, network.RecordsPerPeer = network.EstimatedSize/shardCount, network.RecordsPerPeer/int64(shardCount)
	network.ChurnPerHour, network.ProbePeriodSeconds = network.ChurnPerHour/float64(shardCount), network.ProbePeriodSeconds/float64(shardCount)

	total.Addrs, total.Sustainable, network.Online = []string{}, true, len(shards) > 0
	total.CatchUpSeconds, total.Backlog.AgeSeconds, total.Sweep.MaxLockHoldSeconds, network.Holders = 0, 0, 0, 0
	var coveredKeys float64
	isCoverageKnown := total.Keys > 0
	for _, shard := range shards {
		total.Addrs, total.Damage = append(total.Addrs, shard.Addrs...), append(total.Damage, shard.Damage...)
		total.BindingLimit, total.Stale = cmp.Or(total.BindingLimit, shard.BindingLimit), cmp.Or(total.Stale, shard.Stale)
		total.Sustainable, network.Online = total.Sustainable && shard.Sustainable, network.Online && shard.Network.Online
		total.Sync = addSync(total.Sync, shard.Sync, len(shards))
		total.Backlog.AgeSeconds = max(total.Backlog.AgeSeconds, shard.Backlog.AgeSeconds)
		total.Sweep.MaxLockHoldSeconds = max(total.Sweep.MaxLockHoldSeconds, shard.Sweep.MaxLockHoldSeconds)
		network.Holders = min(cmp.Or(network.Holders, shard.Network.Holders), shard.Network.Holders)
		network.MaxConnectionsSource = cmp.Or(network.MaxConnectionsSource, shard.Network.MaxConnectionsSource)
		if total.CatchUpSeconds >= 0 {
			if total.CatchUpSeconds = max(total.CatchUpSeconds, shard.CatchUpSeconds); shard.CatchUpSeconds < 0 {
				total.CatchUpSeconds = -1
			}
		}
		if shard.CapacityKeys < 0 {
			total.CapacityKeys = -1
		}
		coveredKeys += shard.EstimatedCoverage * float64(shard.Keys)
		isCoverageKnown = isCoverageKnown && (shard.Keys == 0 || shard.EstimatedCoverage >= 0)
	}
	if total.Datasets > 0 {
		total.Datasets = -1 // Each shard counts those of which it has keys.
	}
	slices.Sort(total.Addrs)
	total.Addrs, total.KeepingUp = slices.Compact(total.Addrs), total.BindingLimit == node.LimitNone
	if total.EstimatedCoverage = -1; isCoverageKnown {
		total.EstimatedCoverage = coveredKeys / float64(total.Keys)
	}
	return total
}

// addSync adds the sync of one of shardCount shards to total, whose phase is that of the first.
func addSync(total, shard node.SyncStats, shardCount int) node.SyncStats {
	if total.Phase == "" {
		total.StartedAt, total.Phase = shard.StartedAt, shard.Phase
	}
	total.ListedKeys, total.PhaseProgress = total.ListedKeys+shard.ListedKeys, total.PhaseProgress+shard.PhaseProgress/float64(shardCount)
	return total
}

func sumField[T any](shards []node.Stats, getField func(node.Stats) T) T {
	fields := make([]T, len(shards))
	for index, shard := range shards {
		fields[index] = getField(shard)
	}
	return router.SumFields(fields)
}

// clearProcessCounts zeroes the fields that every shard of a member reports for the whole process.
func clearProcessCounts(stats *node.Stats) {
	network, totals := &stats.Network, &stats.Totals
	network.Connections, network.PeakConnections, network.MaxConnections, network.UnroutablePeers = 0, 0, 0, 0
	totals.Dials, totals.RefusedDials, totals.Streams, totals.BytesSent, totals.BytesReceived, totals.OverheadBytes = 0, 0, 0, 0, 0, 0
}

// NewGateway returns the calls of the provider at index of Config.Providers.
func (m *Member) NewGateway(index int) *Gateway {
	provider := m.config.Providers[index]
	return &Gateway{m.router.NewProvider(provider.Name), m, provider}
}
