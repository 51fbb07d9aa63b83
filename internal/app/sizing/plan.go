// Package sizing applies the node's capacity model to a fleet that does not exist yet.
package sizing

import (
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
	bytesPerVisit     = 7100
	// peerBytesPerRecord is the disk of a Kubo 0.43 server.
	peerBytesPerRecord = 129
	month              = 30 * 24 * time.Hour
	// firstSweepDialsPerPeer covers the discovery of a peer and the delivery of its records.
	firstSweepDialsPerPeer = 3
)

// Fleet describes equal nodes and their network.
type Fleet struct {
	// KeyCount and IngestRate, in keys per second, are totals over the nodes.
	KeyCount             int64
	IngestRate           float64
	NodeCount, PeerCount int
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
}

// ComputePlan returns the plan of each node of fleet, whose counts, sizes and durations must be positive.
func ComputePlan(fleet Fleet) Plan {
	nodeCount, peerCount, interval := float64(fleet.NodeCount), float64(fleet.PeerCount), fleet.Interval.Seconds()
	churnPeriod := min(fleet.Interval, capacity.GracesPerChurnPeriod*fleet.Grace)
	churn, turnover := fleet.ChurnPerHour*churnPeriod.Hours(), fleet.ChurnPerHour*fleet.Interval.Hours()
	dialBudget := fleet.MaxDialRate * churnPeriod.Seconds() / peerCount
	policy := capacity.ChoosePolicy(capacity.Conditions{Churn: churn, MeasuredChurn: churn, DialBudget: dialBudget, SessionBudget: dialBudget}, capacity.Policy{})
	n := node{
		Model: capacity.Model{
			Interval: fleet.Interval, Grace: fleet.Grace, PeerCount: fleet.PeerCount, HolderCount: policy.HolderCount,
			Turnover: turnover, SteadyTurnover: turnover, RecordSize: fleet.RecordSize, MaxBandwidth: fleet.MaxBandwidth,
		},
		keyCount:   (fleet.KeyCount + int64(fleet.NodeCount) - 1) / int64(fleet.NodeCount),
		ingestRate: fleet.IngestRate / nodeCount,
	}
	plan := Plan{Keys: n.keyCount, RecordSize: fleet.RecordSize, RecommendedBandwidth: n.findSufficientBandwidth()}
	if n.MaxBandwidth == 0 {
		n.MaxBandwidth = plan.RecommendedBandwidth
	}
	plan.MaxBandwidth, plan.MaxIngestRate = n.MaxBandwidth, n.computeMaxIngestRate()
	plan.CapacityKeys, _ = n.ComputeCapacity()
	plan.FirstAnnouncementSeconds = -1
	if plan.Keys <= plan.CapacityKeys {
		plan.FirstAnnouncementSeconds = max(n.computeLoadSeconds(), firstSweepDialsPerPeer*peerCount/fleet.MaxDialRate)
	}

	plan.RecordsPerKey = n.ComputeKeyRate(turnover) * interval
	recordRate := float64(n.keyCount)*plan.RecordsPerKey/interval + n.ingestRate*n.countHolders()
	plan.AverageBandwidth = recordRate * float64(fleet.RecordSize)
	plan.PeerRecords, plan.PeerRecordRate = float64(fleet.KeyCount)*n.countHolders()/peerCount, recordRate*nodeCount/peerCount

	visitsPerProbe := policy.VisitBudget / policy.ProbeBudget
	plan.NeededDialRate = capacity.CountProbes(churn) * visitsPerProbe * peerCount / churnPeriod.Seconds()
	dialRate := min(plan.NeededDialRate, fleet.MaxDialRate)
	plan.VisitsPerPeer, plan.VisitBandwidth = dialRate*interval/peerCount, dialRate*bytesPerVisit
	plan.PeerDiskBytes, plan.MonthlyEgressBytes = convertToBytes(plan.PeerRecords*peerBytesPerRecord), convertToBytes((plan.AverageBandwidth+plan.VisitBandwidth)*month.Seconds())
	plan.DiskBytes, plan.MemoryBytes = n.keyCount*diskBytesPerKey, processBytes+int64(float64(n.keyCount)*filterBytesPerKey)
	return plan
}

func convertToBytes(size float64) int64 { return int64(min(size, math.MaxInt64/2)) }

// node is one node's model and work.
type node struct {
	capacity.Model
	keyCount   int64
	ingestRate float64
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
		n.MaxBandwidth = int64(max(candidate, 1))
		capacityKeys, _ := n.ComputeCapacity()
		return float64(n.keyCount) <= targetShare*float64(capacityKeys) && n.ingestRate <= targetShare*n.computeMaxIngestRate()
	}))
	bitRate := 8 * float64(bandwidth)
	step := math.Pow10(int(math.Log10(bitRate)) - 1)
	return int64(math.Ceil(bitRate/step) * step / 8)
}

// computeLoadSeconds returns the time to announce all keys, in steps, because those already announced need sweep and repair.
func (n node) computeLoadSeconds() (seconds float64) {
	const stepCount = 100
	stepKeys := float64(n.keyCount) / stepCount
	for step := range stepCount {
		seconds += n.ComputeDrainTime(stepKeys*n.countHolders(), int64(stepKeys*(float64(step)+0.5))).Seconds()
	}
	return seconds
}
