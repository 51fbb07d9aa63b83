package capacity

import (
	"cmp"
	"math"
	"time"
)

const (
	// These fit the measured records per key: see ComputeKeyRate.
	repairRecordsPerTurnover        = 22
	reducedRepairRecordsPerTurnover = 18.5
	savedRenewalsPerTurnover        = 0.3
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
	PeerRecords Resource = "limit of records per peer"
)

// Model describes a node and its network. A limit of 0 is unknown or absent.
type Model struct {
	Interval, Grace        time.Duration
	PeerCount, HolderCount int
	// OtherPeerCount is the PeerCount of the other nodes on the link.
	OtherPeerCount int
	// AllowsReducedHolders is that of the Policy. PrefersReducedHolders asks for ReducedHolderCount even on a link with room.
	AllowsReducedHolders, PrefersReducedHolders bool
	// Turnover is the share of peers that are replaced per interval. SteadyTurnover leaves out a recent mass departure.
	Turnover, SteadyTurnover float64
	// IsTurnoverUnknown is set until the departures of one grace have been counted.
	IsTurnoverUnknown bool
	// RecordSize is in bytes, and MaxBandwidth in bytes per second. HandshakeSize is the bytes that a dial sends besides messages.
	RecordSize, HandshakeSize int
	MaxBandwidth              int64
	Link                      Measurement
	MaxSessions               int
	PeerSpeeds
}

// countChurnPeriods returns the length of the interval in churn periods.
func (m Model) countChurnPeriods() float64 {
	return max(1, float64(m.Interval)/float64(GracesPerChurnPeriod*m.Grace))
}

func (m Model) getReferenceTurnover() float64 { return ReferenceChurn * m.countChurnPeriods() }

func (m Model) countProbedPeers() float64 { return float64(m.PeerCount + m.OtherPeerCount) }

// computeProbeRate returns the records per second that would fit in the bytes of the probes, at DefaultHolderCount.
func (m Model) computeProbeRate() float64 {
	periodCount := m.countChurnPeriods()
	probeCount := m.countProbedPeers() * periodCount * CountProbes(max(m.Turnover/periodCount, ReferenceChurn))
	return probeCount * probeSize / float64(max(m.RecordSize, 1)) / m.Interval.Seconds()
}

// deductBurstReserve returns the part of utilization that the records of one newcomer leave.
func (m Model) deductBurstReserve(utilization float64) float64 {
	ratio := float64(m.PeerCount) / DefaultHolderCount
	return utilization - maxBurstReserve*min(ratio, 1/ratio)
}

// countRecords returns the records of the first announcement of keyCount keys.
func (m Model) countRecords(keyCount int64) float64 {
	return float64(keyCount) * float64(min(cmp.Or(m.PeerCount, DefaultHolderCount), DefaultHolderCount))
}

// GetRecordRate returns the most records per second that the node can deliver, which may be infinite, and the limiting resource.
func (m Model) GetRecordRate() (float64, Resource) {
	rate, resource := m.findBottleneck()
	return rate.Net, resource
}

func (m Model) getGrossRate() float64 {
	rate, _ := m.findBottleneck()
	return rate.Gross
}

// findBottleneck returns the rate of the scarcest resource.
func (m Model) findBottleneck() (rate LinkRate, resource Resource) {
	rate = LinkRate{math.Inf(1), math.Inf(1)}
	if m.MaxBandwidth > 0 {
		rate.Gross, resource = float64(m.MaxBandwidth)/float64(max(m.RecordSize, 1)), Bandwidth
		// Probes share the bandwidth with transfers, so they never take all of it.
		rate.Net = max(rate.Gross-m.computeProbeRate(), rate.Gross/4)
	}
	// A measurement near the bandwidth limit has measured that limit.
	// A record to a batch peer takes fewer bytes than RecordSize.
	if gross := max(m.Link.Net, m.Link.Gross); m.Link.IsLimit && minGain*gross < rate.Gross {
		rate, resource = LinkRate{min(m.Link.Net, rate.Net), gross}, Throughput
	}
	recordSeconds := m.MeanRecordSeconds - m.SkippedRecordSeconds
	if m.OutlierRecordSeconds > 0 {
		// The measured rate leaves out the slowest peers, because their records go last.
		measuredSeconds := m.Link.RecordSeconds + m.OutlierRecordSeconds
		if !m.Link.IsLimit {
			// Under a light load the measured time is mostly latency.
			measuredSeconds = min(measuredSeconds, m.MeanRecordSeconds)
		}
		recordSeconds = max(recordSeconds, measuredSeconds)
	}
	if connectionRate := float64(m.MaxSessions) / recordSeconds; m.MaxSessions > 0 && connectionRate < rate.Net {
		rate, resource = LinkRate{connectionRate, connectionRate}, Connections
	}
	return rate, resource
}

// ComputeKeyRate returns the records per second that sweep and repair send for one key at the given turnover.
// Each replaced holder costs a record, and one that leaves before its records age saves their renewal.
func (m Model) ComputeKeyRate(turnover float64) float64 {
	renewalCount := float64(cmp.Or(m.HolderCount, DefaultHolderCount)) / (1 + savedRenewalsPerTurnover*turnover)
	// In a network of fewer peers than holders, a key has one record per peer.
	holderShare := m.countRecords(1) / DefaultHolderCount
	return holderShare * (renewalCount + m.countRepairRecords(turnover)) / m.Interval.Seconds()
}

func (m Model) countRepairRecords(turnover float64) float64 {
	if m.HolderCount == ReducedHolderCount {
		return reducedRepairRecordsPerTurnover * turnover
	}
	return repairRecordsPerTurnover * turnover
}

// ComputeRepairShare returns the part of ComputeKeyRate that repairs take at m.Turnover.
func (m Model) ComputeRepairShare() float64 {
	return m.countRecords(1) / DefaultHolderCount * m.countRepairRecords(m.Turnover) / m.Interval.Seconds() / m.ComputeKeyRate(m.Turnover)
}

// ComputeCapacity returns the most keys that the node can sweep and repair, and the limiting resource.
// It leaves room for ReferenceChurn even in a calm network, because saved keys cannot be refused later.
// It is never under minUtilization by the most favourable estimates: the gross rate and SteadyTurnover.
func (m Model) ComputeCapacity() (int64, Resource) {
	rate, resource := m.findBottleneck()
	unreduced, referenceTurnover, lowestTurnover := m.withoutReduction(), m.getReferenceTurnover(), m.SteadyTurnover
	if m.IsTurnoverUnknown && m.Link.IsLimit {
		// A node that is near its capacity so early has a backlog of many graces, so it is overloaded at any turnover.
		lowestTurnover = referenceTurnover
	}
	keyCount := max(
		rate.Net*m.deductBurstReserve(maxUtilization)/unreduced.ComputeKeyRate(max(m.Turnover, referenceTurnover)),
		m.computeReducedCapacity(),
		rate.Gross*minUtilization/unreduced.ComputeKeyRate(lowestTurnover))
	// Where newcomers are rare, each may take longer.
	if fillCapacity := float64(m.FillCapacity) * max(1, referenceTurnover/(2*m.SteadyTurnover)); m.FillCapacity > 0 && fillCapacity < keyCount {
		keyCount, resource = fillCapacity, PeerSpeed
	}
	return min(int64(min(keyCount, Unlimited)), Unlimited), resource
}

// EstimateCapacity returns ComputeCapacity if that rests on a limit that was set or met. The rate of the connections
// is only an upper bound while it is far above any that the node has reached, because it counts no time for the fast peers.
func (m Model) EstimateCapacity() (keyCount int64, isKnown bool) {
	const maxExtrapolation = 2
	keyCount, resource := m.ComputeCapacity()
	rate, _ := m.GetRecordRate()
	return keyCount, keyCount < Unlimited && (resource != Connections || rate <= maxExtrapolation*m.Link.Net)
}

// computeSpareRate returns the records per second that the sweep and repair of keyCount keys leave.
func (m Model) computeSpareRate(keyCount int64, turnover float64) float64 {
	rate := m.getGrossRate()
	return max(rate-float64(keyCount)*m.ComputeKeyRate(turnover), (1-maxUtilization)*rate)
}

// ComputeDrainTime returns how long the node needs for recordCount records beside the sweep and repair of keyCount keys.
func (m Model) ComputeDrainTime(recordCount float64, keyCount int64) time.Duration {
	return time.Duration(min(recordCount/m.computeSpareRate(keyCount, m.Turnover)*float64(time.Second), Unlimited))
}
