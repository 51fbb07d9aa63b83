package utilization

import (
	"time"

	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// The least CPU time of saving a key, and of encoding, encrypting and writing a record. journal/design/full-size.md has the measurements.
const (
	keySeconds    = 1.3e-6
	recordSeconds = 117e-9
	// quorum is the records that make a key findable.
	quorum = 15
)

// peerRecordSeconds is the least CPU time that a peer needs for a record. docs/simulator-peers.md has the measurements.
var peerRecordSeconds = map[swarm.Kind]float64{swarm.KindStock: 5.8e-6, swarm.KindLightweight: 0.41e-6}

// Limit is the least real time that some work needs, and the resource that sets it.
type Limit struct {
	Seconds  float64 `json:"seconds"`
	Resource string  `json:"resource"`
}

// Work is what a node has to do in one phase.
type Work struct {
	// NewKeys have to be saved and made findable.
	NewKeys float64
	// MustVisitAll is set if any peer may have changed.
	MustVisitAll bool
}

// ComputeSwarmLimit returns the limit that the coreCount cores of the peers set for the newKeyCount keys of all nodes. It is zero if coreCount is 0.
func ComputeSwarmLimit(s *scenario.Scenario, newKeyCount, coreCount float64) Limit {
	if coreCount == 0 {
		return Limit{}
	}
	return Limit{newKeyCount * float64(min(quorum, s.Network.Peers)) * peerRecordSeconds[s.Network.Kind] / coreCount, "peers' CPU"}
}

// ComputeLimit returns the limit of work that starts at a simulated time. coreCount is 0 if CPU time is free.
func ComputeLimit(s *scenario.Scenario, at time.Duration, work Work, coreCount int) (limit Limit) {
	raise := func(resource string, amount, rate float64) {
		if rate > 0 && amount/rate > limit.Seconds {
			limit = Limit{amount / rate, resource}
		}
	}
	c := newConditions(s, at)
	recordCount := work.NewKeys * min(quorum, c.livePeers)
	visitCount := min(recordCount, c.routingEntries)
	if work.MustVisitAll {
		visitCount = c.routingEntries
	}
	raise("link", recordCount*recordSize, c.nodes.GetBandwidth())
	raise("dials", visitCount, c.nodes.MaxDialRate)
	raise("CPU", work.NewKeys*keySeconds+recordCount*recordSeconds, float64(coreCount))
	return limit
}
