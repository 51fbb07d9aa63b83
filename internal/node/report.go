package node

import (
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/engine"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// maxLostShare is the estimated share of announced keys that may be unfindable on a node that keeps up.
const maxLostShare = 0.005

// Stats returns the node's state.
func (n *Node) Stats() Stats {
	primary := n.overlays.getPrimary()
	report, disk, network, load := primary.engine.GetReport(), n.store.Usage(), primary.network.Usage(), n.measureLoad()
	stats := Stats{
		PeerID:            n.self.String(),
		Addrs:             []string{},
		StartedAt:         n.startedAt,
		IntervalSeconds:   n.config.Interval.Seconds(),
		Keys:              disk.Keys,
		Datasets:          disk.Datasets,
		DeniedKeys:        disk.DeniedKeys,
		DiskBytes:         disk.DiskBytes,
		Damage:            describeDamage(n.store.ListDamage()),
		Sync:              buildSyncStats(n.store),
		EstimatedCoverage: estimateCoverage(report, disk.Keys),
		Backlog:           BacklogStats{Peers: report.BacklogPeers, Records: report.BacklogRecords, AgeSeconds: report.BacklogAge.Seconds()},
		Sweep:             SweepStats{Position: report.SweepPosition, Regions: len(report.Regions), MaxLockHoldSeconds: primary.engine.GetMaxLockHold().Seconds()},
		Network:           n.buildNetworkStats(report, network, disk.Keys),
		Totals:            n.totals.buildStats(&primary.engine.Counters, disk, network),
	}
	for _, addr := range primary.network.Addrs() {
		stats.Addrs = append(stats.Addrs, addr.String())
	}
	lostKeys := 0.0
	for _, region := range report.Regions {
		if lostKeys += region.LostKeys; region.Overdue {
			stats.Sweep.OverdueRegions++
		}
	}
	admitted := n.admission.GetStatus()
	stats.CapacityKeys = admitted.CapacityKeys
	stats.CatchUpSeconds = primary.estimateCatchUpSeconds(stats, load)
	stats.Sustainable = stats.Sweep.OverdueRegions == 0 && !report.IsCoverageUnknown && !admitted.ExceedsRate && lostKeys <= maxLostShare*float64(stats.Keys)
	// A node with a long backlog is not keeping up, whether or not it refuses calls.
	current := stats
	current.Sustainable = stats.Sustainable && !admitted.IsBehind && !report.IsBacklogOld
	stats.BindingLimit = findBindingLimit(current, admitted.Refusal, report, disk, network)
	stats.KeepingUp = stats.BindingLimit == LimitNone
	addStaleness(&stats, n.gate)
	return stats
}

// estimateCatchUpSeconds returns the backlog divided by the rate at which it shrinks, or -1 if it does not.
func (o overlay) estimateCatchUpSeconds(stats Stats, load capacity.Load) float64 {
	arrivalRate := o.engine.GetKeyRate()*float64(min(load.HolderCount, load.PeerCount)) + float64(stats.Keys)*load.ComputeKeyRate(load.Turnover)
	switch drainRate := stats.Network.RecordsPerSecond - arrivalRate; {
	case !stats.Network.Online:
		return -1
	case stats.Backlog.Records == 0:
		return 0
	case drainRate <= 0:
		return -1
	default:
		return float64(stats.Backlog.Records) / drainRate
	}
}

func (n *Node) buildNetworkStats(report planner.Report, network transport.Usage, keyCount int64) NetworkStats {
	peerCount := int64(max(report.EstimatedSize, report.LivePeers))
	return NetworkStats{
		RecordsPerPeer:       min(keyCount, keyCount<<n.scope.Length*min(int64(report.Policy.HolderCount), peerCount)/max(1, peerCount)),
		MaxRecordsPerPeer:    n.config.getMaxRecordsPerPeer(),
		Online:               report.Online,
		EstimatedSize:        report.EstimatedSize,
		LivePeers:            report.LivePeers,
		FailedPeers:          report.FailedPeers,
		ChurnPerHour:         report.Churn * float64(time.Hour) / float64(n.config.Interval),
		ProbePeriodSeconds:   report.ProbePeriod.Seconds(),
		Holders:              report.Policy.HolderCount,
		Connections:          network.Connections,
		PeakConnections:      network.PeakConnections,
		MaxConnections:       network.MaxConnections,
		MaxConnectionsSource: string(network.CapSource),
		MaxBandwidth:         network.MaxBandwidth,
		UnroutablePeers:      network.UnroutablePeers,
		RecordsPerSecond:     n.overlays.getPrimary().engine.GetRecordRate(),
	}
}

// callTotals counts the keys of a node's calls.
type callTotals struct {
	providedKeys, removedKeys, refusedKeys, refusedCalls atomic.Uint64
}

func (t *callTotals) buildStats(counters *engine.Counters, disk keystore.Usage, network transport.Usage) TotalStats {
	return TotalStats{
		ProvidedKeys:  t.providedKeys.Load(),
		RemovedKeys:   t.removedKeys.Load(),
		RefusedCalls:  t.refusedCalls.Load(),
		RefusedKeys:   t.refusedKeys.Load(),
		Records:       counters.Records.Load(),
		Renewals:      counters.Renewals.Load(),
		Queries:       counters.Queries.Load(),
		Dials:         network.Dials,
		RefusedDials:  network.RefusedDials,
		Streams:       network.Streams,
		BytesSent:     network.BytesSent,
		BytesReceived: network.BytesReceived,
		OverheadBytes: network.OverheadBytes,
		FailedVisits:  counters.FailedVisits.Load(),
		DiskErrors:    disk.DiskErrors,
	}
}

// estimateCoverage returns the covered share of keyCount keys. Keys that report does not count yet are not covered.
func estimateCoverage(report planner.Report, keyCount int64) float64 {
	if keyCount == 0 || !report.Online || report.IsCoverageUnknown {
		return -1
	}
	var covered, total float64
	for _, region := range report.Regions {
		covered += region.Coverage * float64(region.Keys)
		total += float64(region.Keys)
	}
	return covered / max(total, float64(keyCount))
}

// findBindingLimit returns what keeps the node from keeping up. refusal is why it refuses keys, if it does.
func findBindingLimit(stats Stats, refusal *capacity.Refusal, report planner.Report, disk keystore.Usage, network transport.Usage) Limit {
	switch {
	case disk.Overloaded || disk.Damaged:
		return LimitDisk
	case !stats.Network.Online || report.IsPartitioned:
		return LimitOffline
	case len(stats.Addrs) == 0:
		return LimitAddress
	case refusal != nil:
		return resourceLimits[refusal.Resource]
	case stats.Sustainable:
		return LimitNone
	case capacity.EstimateExpiredShare(report.AuditFailureRate) > 0:
		return LimitRecordLoss
	case network.DialWaiters > 0 || report.Policy.AreDialsScarce:
		return LimitDialRate
	case network.BandwidthWaiters > 0:
		return LimitBandwidth
	case network.ConnectionWaiters > 0 || 4*network.Connections >= 3*network.MaxSessions || report.Policy.IsSessionLimited:
		return LimitConnections
	default:
		return LimitThroughput
	}
}

// Regions returns the state of every region, in keyspace order.
func (n *Node) Regions() []RegionStats {
	var regions []RegionStats
	for _, region := range n.overlays.getPrimary().engine.GetReport().Regions {
		regions = append(regions, RegionStats{
			Prefix:     region.Prefix.String(),
			Peers:      region.Peers,
			Keys:       region.Keys,
			Coverage:   region.Coverage,
			AgeSeconds: region.Age.Seconds(),
			NextSlot:   region.NextSlot,
			Overdue:    region.Overdue,
		})
	}
	return regions
}
