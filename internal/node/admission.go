package node

import (
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// measureLoad returns the planner's load, with the keys that it has not seen yet.
func (n *Node) measureLoad() capacity.Load {
	primary := n.getPrimary()
	load, usage := primary.engine.GetLoad(), primary.network.Usage()
	load.RecordSize, load.MaxBandwidth = usage.RecordSize, usage.MaxBandwidth
	if load.MaxBandwidth > 0 {
		load.MaxBandwidth = max(1, int64(float64(load.MaxBandwidth)*n.computeBandwidthShare(primary, load)))
	}
	return load.AddKeys(n.store.Usage().Keys - load.KeyCount)
}

// computeBandwidthShare returns the share of all networks' records that go to primary, whose load is primaryLoad.
func (n *Node) computeBandwidthShare(primary overlay, primaryLoad capacity.Load) float64 {
	primaryRate, otherRate := primaryLoad.ComputeKeyRate(primaryLoad.SteadyTurnover), 0.0
	for _, other := range n.overlays {
		if load := other.engine.GetLoad(); other.engine != primary.engine && load.PeerCount > 0 && !load.IsOffline {
			otherRate += load.ComputeKeyRate(load.SteadyTurnover)
		}
	}
	return primaryRate / (primaryRate + otherRate)
}

// reserveKeys admits request, and tells whether its keys have priority. After a
// nil error the caller calls admission.Release. Any other wraps ErrBacklog or ErrCapacity.
func (n *Node) reserveKeys(request capacity.Request) (hasPriority bool, err error) {
	hasPriority, refusal := n.admission.Reserve(request, n.measureLoad(), time.Now())
	switch {
	case refusal == nil:
		return hasPriority, nil
	case refusal.IsTemporary:
		return false, fmt.Errorf("%w: %w", ErrBacklog, refusal)
	default:
		return false, fmt.Errorf("%w: %w", ErrCapacity, refusal)
	}
}

// prioritizeKeys announces saved keys ahead of the backlog of every network.
func (n *Node) prioritizeKeys(keys [][]byte) {
	for _, network := range n.overlays {
		network.engine.Prioritize(keys)
	}
}

// resourceLimits maps the resource of a refusal to its name in Stats.
var resourceLimits = map[capacity.Resource]Limit{
	capacity.Bandwidth:   LimitBandwidth,
	capacity.Throughput:  LimitThroughput,
	capacity.Connections: LimitConnections,
	capacity.PeerSpeed:   LimitThroughput,
}
