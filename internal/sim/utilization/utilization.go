// Package utilization computes how much of a node's limits a scenario needs. It
// reads the scenario and the clients' calls, and nothing that the node measured.
// All rates and durations in it are in real time.
package utilization

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const (
	// Overloaded is the utilization above which a node may fail P2.
	Overloaded = 0.8
	// MustAdmit is the utilization below which a node may refuse no call.
	MustAdmit = 0.5
)

const (
	holderCount = 21
	recordSize  = 91
	querySize   = 41
	// repairShare is the records that replacing a holder adds. It is below 1 because a repair postpones a renewal.
	repairShare = 0.8
	// sweepDials is the dials per routing entry and interval without churn.
	sweepDials = 3
	// dialsPerDeparture makes 30 dials per peer a utilization of Overloaded at 5% hourly churn.
	// failedDialsPerDeparture of them go to the peer that left.
	dialsPerDeparture       = 18.7
	failedDialsPerDeparture = 2
	roundTripsPerVisit      = 5
	// fillTimesPerGrace allows a newcomer 20 minutes at the default grace.
	fillTimesPerGrace = 6
	// 19 holders take reducedRecordShare of the records. They need reducedVisitsPerGrace to each peer, and reducedFillShare of that fill time.
	reducedRecordShare    = 0.87
	reducedVisitsPerGrace = 14
	reducedFillShare      = 0.1
)

// Utilization is needed over allowed, for each resource.
type Utilization struct {
	Bytes       float64 `json:"bytes"`
	Dials       float64 `json:"dials"`
	Connections float64 `json:"connections"`
	// FillTime is the time that the mean newcomer needs for its records, over 20 minutes.
	FillTime float64 `json:"fill_time"`
	// Backlog is the backlog's drain time over half a grace.
	Backlog float64 `json:"backlog"`
}

// GetMax returns the utilization of the scarcest resource.
func (u Utilization) GetMax() float64 {
	return max(u.Bytes, u.Dials, u.Connections, u.FillTime, u.Backlog)
}

// ComputeSteady returns the utilization of a node with keyCount keys and no backlog, at a simulated time.
func ComputeSteady(s *scenario.Scenario, at time.Duration, keyCount float64) Utilization {
	return newConditions(s, at).computeSteady(keyCount)
}

// ComputeCapacity returns the keys at which a node reaches the utilization Overloaded, at a simulated time, with 19 holders where those are safe.
// bandwidth is in bytes per second. Dials do not grow with keys, and so set no capacity.
func ComputeCapacity(s *scenario.Scenario, at time.Duration, bandwidth float64) float64 {
	const keyCount = 1e9
	c := newConditions(s, at)
	c.bandwidth = bandwidth
	empty, loaded := c.computeSteady(0), c.computeSteady(keyCount)
	solve := func(empty, loaded float64) float64 { return keyCount * max(0, Overloaded-empty) / (loaded - empty) }
	linkKeys, connectionKeys, fillKeys := solve(empty.Bytes, loaded.Bytes), solve(empty.Connections, loaded.Connections), solve(empty.FillTime, loaded.FillTime)
	if c.computeVisitRate()*c.grace/c.livePeers >= reducedVisitsPerGrace {
		linkKeys = max(linkKeys, min(linkKeys/reducedRecordShare, reducedFillShare*fillKeys/Overloaded))
	}
	return min(linkKeys, connectionKeys, fillKeys)
}

func (c conditions) computeSteady(keyCount float64) Utilization {
	recordsPerCopy := keyCount * min(holderCount, c.livePeers)
	records := recordsPerCopy * (1 + repairShare*c.turnover)
	dials, dialSeconds := c.computeDials()
	result := Utilization{
		Bytes:       (records*recordSize + dials*querySize) / (c.bandwidth * c.interval),
		Dials:       dials / (c.nodes.MaxDialRate * c.interval),
		Connections: (dialSeconds + records*c.recordSeconds) / (c.getConcurrency(c.livePeers) * c.interval),
	}
	if c.turnover > 0 {
		fillSeconds := recordsPerCopy / c.livePeers * max(c.recordSeconds, recordSize/c.bandwidth)
		result.FillTime = fillSeconds / (c.grace / fillTimesPerGrace)
	}
	return result
}

// computeDials returns the dials that one interval needs, and their connection time without records.
func (c conditions) computeDials() (count, seconds float64) {
	departures := c.livePeers * c.turnover
	count = sweepDials*c.routingEntries + dialsPerDeparture*departures
	failedCount := sweepDials*(c.routingEntries-c.livePeers) + failedDialsPerDeparture*departures
	return count, (count-failedCount)*roundTripsPerVisit*c.rttSeconds + failedCount*c.failedDialSeconds
}

func (c conditions) getConcurrency(peerCount float64) float64 {
	return min(float64(c.nodes.MaxConnections), peerCount)
}

// computeTransferSeconds returns how long the records of keyCount keys that share prefixLength bits occupy the node.
func (c conditions) computeTransferSeconds(keyCount float64, prefixLength int) float64 {
	holders := min(holderCount, c.livePeers)
	peerCount := max(holders, math.Ldexp(c.livePeers, -prefixLength))
	return keyCount * holders * max(recordSize/c.bandwidth, c.recordSeconds/c.getConcurrency(peerCount))
}

// computeVisitRate returns the visits per second that the dial rate and the connection cap allow.
func (c conditions) computeVisitRate() float64 {
	count, seconds := c.computeDials()
	return min(c.nodes.MaxDialRate, float64(c.nodes.MaxConnections)*count/seconds)
}
