package capacity

import (
	"math"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// ReducedHolderCount is the holders of a key where records are scarce. One of its closest peers then lacks it.
	ReducedHolderCount = keyspace.ReplicaCount - 1
	// reducedProbeFactor is how many times more probes make up for the lower margin: one in 10 minutes at ReferenceChurn.
	reducedProbeFactor = 2.85
	// reducedVisitsPerProbe replaces visitsPerProbe.
	reducedVisitsPerProbe = 1.16
	// A node reduces its holders once their records take reductionUtilization of what the probes leave.
	// It then admits keys up to reducedMaxUtilization, which exceeds maxUtilization because repairs displace renewals in a burst.
	reductionUtilization  = 0.84
	reducedMaxUtilization = 0.86
	// fillTimesPerGrace allows a newcomer two minutes for its records at ReferenceChurn. Keys lack two holders for that long.
	fillTimesPerGrace = 60
	// fillLinkShare is the share of the link that a newcomer gets beside the other repairs and the floor.
	fillLinkShare = 0.5
	// holderHysteresis is the ratio by which a condition for ReducedHolderCount must fail before a node returns to more. Each change costs records.
	holderHysteresis = 1.15
)

// ShouldReduceHolders reports whether keyCount keys should have ReducedHolderCount: that is safe, and either
// m.PrefersReducedHolders is set, or the node cannot sustain them otherwise.
func (m Model) ShouldReduceHolders(keyCount int64) bool {
	margin := 1.0
	if m.HolderCount == ReducedHolderCount {
		margin = holderHysteresis
	}
	unreducedCapacity := m.computeRateBesideProbes(1) * m.deductBurstReserve(reductionUtilization) / m.withoutReduction().ComputeKeyRate(m.SteadyTurnover)
	isNeeded := margin*float64(keyCount) > unreducedCapacity && m.computeReducedCapacity() > 0
	return (isNeeded || m.PrefersReducedHolders) && float64(keyCount) < margin*margin*m.countReducibleKeys()
}

func (m Model) withoutReduction() Model {
	m.HolderCount = max(m.HolderCount, DefaultHolderCount)
	return m
}

// computeRateBesideProbes returns the records per second that probeFactor times the usual probes leave. It rests on the gross rate,
// because the net rate was measured with other visits, and varies with the timing of the acknowledgements.
func (m Model) computeRateBesideProbes(probeFactor float64) float64 {
	rate, _ := m.findBottleneck()
	// No rate counts the handshakes, so those of the additional probes are deducted too.
	handshakeFactor := (probeFactor - 1) * float64(m.HandshakeSize) / probeSize
	return min(rate.Gross, minStep*rate.Net) - (probeFactor+handshakeFactor)*m.computeProbeRate()
}

// countReducibleKeys returns the most keys for which ReducedHolderCount is safe.
func (m Model) countReducibleKeys() float64 {
	if !m.AllowsReducedHolders {
		return 0
	}
	rate, _ := m.findBottleneck()
	fillSeconds := m.Grace.Seconds() / fillTimesPerGrace / max(1, m.SteadyTurnover/m.getReferenceTurnover())
	return fillSeconds / max(1/(fillLinkShare*rate.Net), m.MeanRecordSeconds) * m.countProbedPeers() / keyspace.ReplicaCount
}

// computeReducedCapacity returns the most keys that the node can sweep and repair at ReducedHolderCount,
// or 0 if the additional probes take more of the scarcest resource than the records would.
func (m Model) computeReducedCapacity() float64 {
	rate, resource := m.findBottleneck()
	if resource == Connections || math.IsInf(rate.Net, 1) {
		return 0
	}
	turnover, unreduced := max(m.Turnover, m.getReferenceTurnover()), m.withoutReduction()
	m.HolderCount = ReducedHolderCount
	keyRate := m.computeRateBesideProbes(reducedProbeFactor) / m.ComputeKeyRate(turnover)
	if keyRate <= 0 || keyRate < m.computeRateBesideProbes(1)/unreduced.ComputeKeyRate(turnover) {
		return 0
	}
	return min(keyRate*m.deductBurstReserve(reducedMaxUtilization), m.countReducibleKeys())
}
