package wire

import (
	"sync/atomic"
	"time"
)

// All flights together stay within evenFlightBytes plus demandedFlightBytes. They are on the link, at the peers and in
// the kernel's buffers, and the muxer holds only what exceeds those. The demand follows the acknowledged rate, so it is low on a slow link.
const (
	// evenFlightBytes is divided evenly, so that a transfer can show a higher rate than it has had.
	evenFlightBytes = 64 << 20
	// demandedFlightBytes is divided by demand. It meets that of 16 million records a second at an RTT of 120 ms.
	demandedFlightBytes = 448 << 20
	// maxFlightBytes stays below the 4 MiB of unread data at which a JS peer aborts a stream.
	maxFlightBytes = 3 << 20
	// flightGain is a flight's demand over the bytes that its peer acknowledges in one RTT.
	// A flight that limits the rate grows by up to this factor in each round trip.
	flightGain = 2.5
	// rateDecay is the share of a peer's rate that one lower sample leaves.
	rateDecay = 0.75
)

// flightBudget divides the memory for unacknowledged records among the pipelines of a process. It is safe for concurrent use.
type flightBudget struct {
	pipelineCount, totalDemand atomic.Int64
}

// flightShare is one pipeline's part of a flightBudget.
type flightShare struct {
	budget *flightBudget
	demand int64
}

// openShare returns a share without demand, which the caller closes.
func (b *flightBudget) openShare() *flightShare {
	b.pipelineCount.Add(1)
	return &flightShare{budget: b}
}

// setDemand takes the peer's rate in bytes per second, and its RTT.
func (s *flightShare) setDemand(rate float64, rtt time.Duration) {
	demand := int64(min(flightGain*rate*rtt.Seconds(), maxFlightBytes))
	s.budget.totalDemand.Add(demand - s.demand)
	s.demand = demand
}

// getLimit returns the bytes that the pipeline may have in flight.
func (s *flightShare) getLimit() int {
	demanded := s.demand * demandedFlightBytes / max(s.budget.totalDemand.Load(), demandedFlightBytes)
	return int(min(max(demanded, evenFlightBytes/s.budget.pipelineCount.Load()), maxFlightBytes))
}

func (s *flightShare) close() {
	s.setDemand(0, 0)
	s.budget.pipelineCount.Add(-1)
}
