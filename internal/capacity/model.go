package capacity

import (
	"math"
	"time"
)

const (
	// These fit the measured records per key: see ComputeKeyRate.
	repairRecordsPerTurnover = 22
	savedRenewalsPerTurnover = 0.3
	// maxUtilization is the share of a resource that sweep and repair may take. The rest absorbs bursts.
	maxUtilization = 0.8
	// minUtilization is the share up to which keys are admitted whatever churn may follow. Promise P5 needs over 0.5.
	minUtilization = 0.55
	// maxBurstReserve lowers maxUtilization in a network so small that one newcomer is assigned every key.
	maxBurstReserve = 0.5
	// probeSize is the bytes of a query with its protocol negotiation.
	probeSize = 100
)

// Unlimited is the capacity of a node without any known limit.
const Unlimited = math.MaxInt64 / 2

// Resource names what limits a capacity.
type Resource string

// The resources of a node.
const (
	Bandwidth   Resource = "bandwidth limit"
	Throughput  Resource = "measured throughput"
	Connections Resource = "connection cap"
	PeerSpeed   Resource = "speed of the peers"
)

// Model describes a node and its network. A limit of 0 is unknown or absent.
type Model struct {
	Interval, Grace        time.Duration
	PeerCount, HolderCount int
	// Turnover is the share of peers that are replaced per interval.
	Turnover float64
	// RecordSize is in bytes, and MaxBandwidth in bytes per second.
	RecordSize   int
	MaxBandwidth int64
	// LinkRate is the records per second that the link or the CPU can carry.
	LinkRate    float64
	MaxSessions int
	PeerSpeeds
}

// countChurnPeriods returns the length of the interval in churn periods.
func (m Model) countChurnPeriods() float64 {
	return max(1, float64(m.Interval)/float64(GracesPerChurnPeriod*m.Grace))
}

// GetRecordRate returns the most records per second that the node can deliver, which may be infinite, and the limiting resource.
func (m Model) GetRecordRate() (rate float64, resource Resource) {
	periodCount := m.countChurnPeriods()
	return m.computeRecordRate(float64(m.PeerCount) * periodCount * CountProbes(max(m.Turnover/periodCount, ReferenceChurn)) / m.Interval.Seconds())
}

// computeRecordRate is GetRecordRate beside probeRate probes per second.
func (m Model) computeRecordRate(probeRate float64) (rate float64, resource Resource) {
	rate = math.Inf(1)
	if m.MaxBandwidth > 0 {
		// Probes share the bandwidth with transfers, so they never take all of it.
		bandwidth := float64(m.MaxBandwidth)
		rate, resource = max(bandwidth-probeRate*probeSize, bandwidth/4)/float64(max(m.RecordSize, 1)), Bandwidth
	}
	// A measurement near the bandwidth limit has measured that limit.
	if m.LinkRate > 0 && 2*m.LinkRate < rate {
		rate, resource = m.LinkRate, Throughput
	}
	if connectionRate := float64(m.MaxSessions) / m.MeanRecordSeconds; m.MaxSessions > 0 && connectionRate < rate {
		rate, resource = connectionRate, Connections
	}
	return rate, resource
}

// ComputeKeyRate returns the records per second that sweep and repair send for one key at the given turnover.
// Each replaced holder costs a record, and one that leaves before its records age saves their renewal.
func (m Model) ComputeKeyRate(turnover float64) float64 {
	renewalCount := float64(max(m.HolderCount, MinHolderCount)) / (1 + savedRenewalsPerTurnover*turnover)
	return (renewalCount + repairRecordsPerTurnover*turnover) / m.Interval.Seconds()
}

// ComputeCapacity returns the most keys that the node can sweep and repair, and the limiting resource.
// It leaves room for ReferenceChurn even in a calm network, because saved keys cannot be refused later.
func (m Model) ComputeCapacity() (int64, Resource) {
	rate, resource := m.GetRecordRate()
	ratio, referenceTurnover := float64(m.PeerCount)/MinHolderCount, ReferenceChurn*m.countChurnPeriods()
	newcomerShare := min(ratio, 1/ratio)
	grossRate, _ := m.computeRecordRate(0)
	keyCount := max(
		rate*(maxUtilization-maxBurstReserve*newcomerShare)/m.ComputeKeyRate(max(m.Turnover, referenceTurnover)),
		grossRate*minUtilization/m.ComputeKeyRate(m.Turnover))
	// Where newcomers are rare, each may take longer.
	if fillCapacity := float64(m.FillCapacity) * max(1, referenceTurnover/(2*m.Turnover)); m.FillCapacity > 0 && fillCapacity < keyCount {
		keyCount, resource = fillCapacity, PeerSpeed
	}
	return min(int64(min(keyCount, Unlimited)), Unlimited), resource
}

// ComputeDrainTime returns how long the node needs for recordCount records beside the sweep and repair of keyCount keys.
func (m Model) ComputeDrainTime(recordCount float64, keyCount int64) time.Duration {
	rate, _ := m.computeRecordRate(0)
	spareRate := max(rate-float64(keyCount)*m.ComputeKeyRate(m.Turnover), (1-maxUtilization)*rate)
	return time.Duration(min(recordCount/spareRate*float64(time.Second), Unlimited))
}
