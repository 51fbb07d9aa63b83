// Package sizing applies the node's capacity model to a fleet that does not exist yet.
package sizing

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

const (
	// AlertShare is the share of the capacity above which KeysweepNearCapacity fires.
	AlertShare = 0.8
	// targetShare is the share of the capacity that the keys take at the recommended bandwidth.
	targetShare = 0.75
	// The measured costs of docs/storage.md and docs/performance.md.
	diskBytesPerKey   = 48
	filterBytesPerKey = 2.7
	processBytes      = 1 << 30
	// memberProcessBytes replaces processBytes in a cluster.
	memberProcessBytes = 2 << 30
	bytesPerVisit      = 7100
	// peerBytesPerRecord is the disk of a Kubo 0.43 server.
	peerBytesPerRecord = 129
	month              = 30 * 24 * time.Hour
	// keyCountTolerance keeps a rounding error from adding a key.
	keyCountTolerance = 0.001
	// firstSweepDialsPerPeer covers the discovery of a peer and the delivery of its records.
	firstSweepDialsPerPeer = 3
)

// Fleet describes equal nodes and their network.
type Fleet struct {
	// KeyCount and IngestRate, in keys per second, are totals over the nodes.
	KeyCount             int64
	IngestRate           float64
	NodeCount, PeerCount int
	// ShardCount is 0 unless the nodes are the members of a cluster. HolderCount is node.Config.Holders.
	ShardCount, HolderCount int
	// ChurnPerHour is the share of peers that leave per hour.
	ChurnPerHour    float64
	RecordSize      int
	Interval, Grace time.Duration
	MaxDialRate     float64
	// MaxBandwidth is in bytes per second. 0 selects Plan.RecommendedBandwidth.
	MaxBandwidth int64
}

// Plan is what one node needs and does. Bandwidths are in bytes per second.
type Plan struct {
	Keys       int64 `json:"keys_per_node"`
	RecordSize int   `json:"record_bytes"`
	Holders    int   `json:"holders"`
	// IngestRate is the node's part of Fleet.IngestRate.
	IngestRate float64 `json:"ingest_rate"`
	// RecordsPerKey and VisitsPerPeer are per interval.
	RecordsPerKey float64 `json:"records_per_key"`
	VisitsPerPeer float64 `json:"visits_per_peer"`
	// AverageBandwidth is the records of sweep, repair and ingest. VisitBandwidth is handshakes and replies, which no limit counts.
	AverageBandwidth     float64 `json:"average_bandwidth"`
	VisitBandwidth       float64 `json:"visit_bandwidth"`
	RecommendedBandwidth int64   `json:"recommended_bandwidth"`
	// MaxBandwidth is the limit for which the next three fields hold.
	MaxBandwidth int64 `json:"max_bandwidth"`
	CapacityKeys int64 `json:"capacity_keys"`
	// MaxIngestRate is the new keys per second that the node can announce beside its saved keys.
	MaxIngestRate float64 `json:"max_ingest_rate"`
	// FirstAnnouncementSeconds is how long an empty node needs to announce Keys, or -1 if they exceed CapacityKeys.
	FirstAnnouncementSeconds float64 `json:"first_announcement_seconds"`
	NeededDialRate           float64 `json:"needed_dial_rate"`
	// PeerRecords and PeerRecordRate are what the whole fleet keeps on an average peer, and sends it per second.
	PeerRecords    float64 `json:"peer_records"`
	PeerRecordRate float64 `json:"peer_record_rate"`
	// PeerDiskBytes is what PeerRecords take of a Kubo server's disk.
	PeerDiskBytes int64 `json:"peer_disk_bytes"`
	// MonthlyEgressBytes is AverageBandwidth and VisitBandwidth over 30 days. It errs high, because the latter includes the replies.
	MonthlyEgressBytes int64 `json:"monthly_egress_bytes"`
	DiskBytes          int64 `json:"disk_bytes"`
	// MemoryBytes includes the page cache of the keystore's fingerprints.
	MemoryBytes int64 `json:"memory_bytes"`
	// Cluster is nil without Fleet.ShardCount.
	Cluster *ClusterPlan `json:"cluster,omitempty"`
}

// ComputePlan returns the plan of the busiest node of fleet, whose counts, sizes and durations must be positive.
func ComputePlan(fleet Fleet) Plan {
	plan := Plan{RecordSize: fleet.RecordSize}
	// A node has keyShare of the keys, visits peerShare of the peers, and stores copyCount keys for each that it announces.
	keyShare, peerShare, copyCount, failoverGrowth, baseMemoryBytes := 1/float64(fleet.NodeCount), 1.0, 1.0, 0.0, int64(processBytes)
	if fleet.ShardCount > 0 {
		plan.Cluster = planCluster(fleet)
		keyShare = float64(plan.Cluster.ShardsPerMember) / float64(fleet.ShardCount)
		peerShare, baseMemoryBytes = keyShare, memberProcessBytes
		copyCount = float64(countHeldShards(fleet.ShardCount, fleet.NodeCount)) / float64(plan.Cluster.ShardsPerMember)
		failoverGrowth = float64(plan.Cluster.ShardsAfterLoss)/float64(plan.Cluster.ShardsPerMember) - 1
	}
	peerCount := max(peerShare*float64(fleet.PeerCount), float64(min(fleet.PeerCount, capacity.DefaultHolderCount)))
	churnPeriod, interval := min(fleet.Interval, capacity.GracesPerChurnPeriod*fleet.Grace), fleet.Interval.Seconds()
	churn, turnover := fleet.ChurnPerHour*churnPeriod.Hours(), fleet.ChurnPerHour*fleet.Interval.Hours()
	policy := capacity.ChoosePolicy(capacity.Conditions{
		Churn: churn, MeasuredChurn: churn, SteadyChurn: churn, PeerCount: int(peerCount),
		DialBudget: fleet.MaxDialRate * churnPeriod.Seconds() / peerCount, SessionBudget: math.Inf(1),
	}, capacity.Policy{})
	n := node{
		Model: capacity.Model{
			Interval: fleet.Interval, Grace: fleet.Grace, PeerCount: int(peerCount), HolderCount: policy.HolderCount,
			AllowsReducedHolders: policy.AllowsReducedHolders, PrefersReducedHolders: fleet.HolderCount == capacity.ReducedHolderCount,
			Turnover: turnover, SteadyTurnover: turnover, RecordSize: fleet.RecordSize, HandshakeSize: bytesPerVisit / 2,
		},
		keyCount:       convertToCount(math.Ceil(keyShare*float64(fleet.KeyCount) - keyCountTolerance)),
		ingestRate:     keyShare * fleet.IngestRate,
		failoverGrowth: failoverGrowth,
	}
	plan.Keys, plan.IngestRate, plan.RecommendedBandwidth = n.keyCount, n.ingestRate, n.findSufficientBandwidth()
	n = n.withBandwidth(cmp.Or(fleet.MaxBandwidth, plan.RecommendedBandwidth))
	plan.MaxBandwidth, plan.MaxIngestRate, plan.Holders = n.MaxBandwidth, n.computeMaxIngestRate(), n.HolderCount
	if plan.CapacityKeys = n.computeAdmittedKeys(); plan.Cluster != nil {
		plan.Cluster.CapacityKeys = convertToCount(float64(plan.CapacityKeys) / keyShare)
	}
	plan.FirstAnnouncementSeconds = -1
	if plan.Keys <= plan.CapacityKeys {
		plan.FirstAnnouncementSeconds = max(n.computeLoadSeconds(), firstSweepDialsPerPeer*peerCount/fleet.MaxDialRate)
	}

	plan.RecordsPerKey = n.ComputeKeyRate(turnover) * interval
	recordRate := float64(n.keyCount)*plan.RecordsPerKey/interval + n.ingestRate*n.countHolders()
	plan.AverageBandwidth = recordRate * float64(fleet.RecordSize)
	plan.PeerRecords, plan.PeerRecordRate = float64(fleet.KeyCount)*n.countHolders()/float64(fleet.PeerCount), recordRate/keyShare/float64(fleet.PeerCount)

	plan.NeededDialRate = capacity.CountVisits(churn, n.HolderCount) * peerCount / churnPeriod.Seconds()
	dialRate := min(plan.NeededDialRate, fleet.MaxDialRate)
	plan.VisitsPerPeer, plan.VisitBandwidth = dialRate*interval/peerCount, dialRate*bytesPerVisit
	plan.PeerDiskBytes, plan.MonthlyEgressBytes = convertToCount(plan.PeerRecords*peerBytesPerRecord), convertToCount((plan.AverageBandwidth+plan.VisitBandwidth)*month.Seconds())
	storedKeyCount := copyCount * float64(n.keyCount) * (1 + failoverGrowth)
	plan.DiskBytes, plan.MemoryBytes = convertToCount(storedKeyCount*diskBytesPerKey), baseMemoryBytes+convertToCount(storedKeyCount*filterBytesPerKey)
	return plan
}

func convertToCount(count float64) int64 { return int64(min(count, math.MaxInt64/2)) }

// node is one node's model and work.
type node struct {
	capacity.Model
	keyCount   int64
	ingestRate float64
	// failoverGrowth is the share by which the loss of another member raises keyCount.
	failoverGrowth float64
}

func (n node) computeAdmittedKeys() int64 {
	keyCount, _ := capacity.Load{Model: n.Model, Failover: capacity.Failover{ShardRatio: n.failoverGrowth}}.ComputeAdmittedCapacity()
	return keyCount
}

// withBandwidth returns n at maxBandwidth, with the holders that it then chooses. It has not reduced them before.
func (n node) withBandwidth(maxBandwidth int64) node {
	if n.MaxBandwidth = maxBandwidth; n.ShouldReduceHolders(n.keyCount) {
		n.HolderCount = capacity.ReducedHolderCount
	}
	return n
}

func (n node) countHolders() float64 { return float64(min(n.HolderCount, n.PeerCount)) }

func (n node) computeMaxIngestRate() float64 {
	recordRate, _ := n.GetRecordRate()
	return max(0, recordRate-float64(n.keyCount)*n.ComputeKeyRate(n.Turnover)) / n.countHolders()
}

// findSufficientBandwidth returns the lowest limit of two significant digits, in bits, that carries the keys and the ingest with a reserve.
func (n node) findSufficientBandwidth() int64 {
	const minBandwidth, maxBandwidth = 12_500, 1 << 50
	bandwidth := max(minBandwidth, sort.Search(maxBandwidth, func(candidate int) bool {
		n := n.withBandwidth(int64(max(candidate, 1)))
		return float64(n.keyCount) <= targetShare*float64(n.computeAdmittedKeys()) && n.ingestRate <= targetShare*n.computeMaxIngestRate()
	}))
	bitRate := 8 * float64(bandwidth)
	step := math.Pow10(int(math.Log10(bitRate)) - 1)
	return int64(math.Ceil(bitRate/step) * step / 8)
}

// computeLoadSeconds returns the time to announce all keys, in steps, because those already announced need repairs.
// Their renewals take nothing from new keys in the first half of an interval.
func (n node) computeLoadSeconds() (seconds float64) {
	const stepCount = 100
	stepKeys := float64(n.keyCount) / stepCount
	for step := range stepCount {
		announcedKeys := stepKeys * (float64(step) + 0.5)
		if seconds < n.Interval.Seconds()/2 {
			announcedKeys *= n.ComputeRepairShare()
		}
		seconds += n.ComputeDrainTime(stepKeys*n.countHolders(), int64(announcedKeys)).Seconds()
	}
	return seconds
}
