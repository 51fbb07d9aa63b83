package report

import "github.com/keysweep/keysweep/internal/sim/scenario"

// Lookups counts the lookups of unmodified clients by how far they got.
type Lookups struct {
	Started int `json:"started"`
	Found   int `json:"found"`
	// WithAddr counts those whose first reply with the record had a usable address.
	WithAddr int `json:"with_addr"`
	// Reachable counts those that ended with an address of the gateway or of the node, if necessary after a peer lookup.
	Reachable int `json:"reachable"`
}

// addLookupMetrics includes the snapshots at which P2 is suspended: a gateway must stay reachable while its node is down.
func (r *Report) addLookupMetrics() {
	var total Lookups
	for _, point := range r.Series {
		for _, node := range point.Nodes {
			total.Started += node.Lookups.Started
			total.Found += node.Lookups.Found
			total.WithAddr += node.Lookups.WithAddr
			total.Reachable += node.Lookups.Reachable
		}
	}
	if total.Started > 0 {
		r.Metrics[scenario.MetricLookups] = float64(total.Started)
		r.Metrics[scenario.MetricLookupFoundShare] = divideCounts(total.Found, total.Started)
		r.Metrics[scenario.MetricLookupAddrShare] = divideCounts(total.WithAddr, total.Started)
		r.Metrics[scenario.MetricLookupReachableShare] = divideCounts(total.Reachable, total.Started)
	}
}
