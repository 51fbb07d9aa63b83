package utilization

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// conditions is the expected state of the network and the node's limits at one time.
type conditions struct {
	nodes scenario.Nodes
	// interval and grace are in seconds, and bandwidth in bytes per second.
	interval, grace, bandwidth float64
	livePeers, routingEntries  float64
	// turnover is the departures per live peer and interval, temporary ones included.
	turnover float64
	// These are means over the peers.
	rttSeconds, recordSeconds, failedDialSeconds float64
}

func newConditions(s *scenario.Scenario, at time.Duration) conditions {
	network, slowdown := applyEvents(s, at)
	limits := s.SumLimits()
	c := conditions{
		nodes: limits, interval: s.Interval.Seconds() / s.Compression, grace: s.GetGrace().Seconds() / s.Compression,
		bandwidth:      cmp.Or(limits.GetBandwidth(), math.Inf(1)),
		routingEntries: float64(network.Peers) / (1 - network.UndialableShare),
	}
	if s.Mode == scenario.ModeSockets {
		// A scenario does not state its machine, so only one core is assumed to serve the peers.
		c.bandwidth = min(c.bandwidth, recordSize/model.StockRecordCost.Seconds())
	}
	faultFree := swarm.Class{Share: 1}
	for _, class := range network.Classes {
		faultFree.Share -= class.Share
	}
	meanRTT := network.RTT.Median.Seconds() * math.Exp(network.RTT.Sigma*network.RTT.Sigma/2)
	var liveShare, hourlyDepartures, rttSum, recordSum float64
	for _, class := range append(slices.Clone(network.Classes), faultFree) {
		share := class.Share
		if class.Uptime > 0 {
			share *= class.Uptime.Hours() / (class.Uptime + class.Downtime).Hours()
			hourlyDepartures += share / class.Uptime.Hours()
		}
		liveShare += share
		rttSum += share * meanRTT * max(1, class.Slowdown)
		recordSum += share * getRecordSeconds(class)
	}
	c.livePeers = max(1, liveShare*float64(network.Peers))
	c.turnover = (network.Churn + hourlyDepartures/liveShare) * s.Interval.Hours()
	c.rttSeconds = rttSum/liveShare + slowdown.Share*slowdown.Latency.Seconds()
	c.recordSeconds = recordSum/liveShare + slowdown.Share*slowdown.RecordLatency.Seconds()
	c.failedDialSeconds = network.RefusingShare*meanRTT + (1-network.RefusingShare)*s.Nodes.DialTimeout.Seconds()
	return c
}

func getRecordSeconds(class swarm.Class) float64 {
	seconds := model.StockRecordCost.Seconds() * max(1, class.Slowdown)
	if class.RecordRate > 0 {
		return max(seconds, 1/class.RecordRate)
	}
	return seconds
}

// applyEvents returns the population and the slowdown that the events up to a simulated time leave.
func applyEvents(s *scenario.Scenario, at time.Duration) (network swarm.Population, slowdown swarm.Slowdown) {
	network = s.Network
	events := s.ListOccurrences()
	slices.SortStableFunc(events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	for _, event := range events {
		switch {
		case event.At > at:
		case event.Action == scenario.ActionJoin:
			network.Peers += int(event.Share * float64(network.Peers))
		case event.Action == scenario.ActionDepart:
			network.Peers -= int(event.Share * float64(network.Peers))
		case event.Action == scenario.ActionChurn:
			network.Churn = event.Share
		case event.Action == scenario.ActionSlowPeers && at <= event.At+event.Duration:
			slowdown = swarm.Slowdown{Share: event.Share, Latency: event.Latency, RecordLatency: event.RecordLatency}
		}
	}
	return network, slowdown
}
