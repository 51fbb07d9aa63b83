package runner

import (
	"cmp"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/profiler"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

// buildReport checks the histories and evaluates the series. planned is the scenario with its milestones. runError is what ended the run early, if anything did.
func (c *coordinator) buildReport(planned *scenario.Scenario, runError error) *report.Report {
	s := c.scenario
	content, _ := yaml.Marshal(planned) // scenario.Load has done the same
	result := &report.Report{
		Setup:  report.Setup{Name: s.Name, Overrides: s.Overrides, Summary: s.Summarize(), Compression: s.Compression, Scenario: string(content)},
		Series: c.series, PeerLoad: c.peerLoad.windows, Milestones: c.listMilestones(planned),
	}
	slices.SortFunc(c.faults, func(a, b fault) int { return a.Start.Compare(b.Start) })
	for _, f := range c.faults {
		result.Faults = append(result.Faults, c.accountForFault(f))
	}
	result.Violations = c.listViolations()
	for index := range s.Traffic {
		result.Streams = append(result.Streams, c.summarizeRun(index))
	}
	for index, n := range c.managedNodes {
		n.history.FormatTime = c.clock.Format
		if n.listingError != nil {
			result.UncheckedNodes = append(result.UncheckedNodes, report.UncheckedNode{Node: index, Reason: n.listingError.Error()})
		} else {
			provided, removed, refused := n.history.CheckListing()
			result.Promises.P1.Merge(index, provided)
			result.Promises.P3.Merge(index, removed)
			result.Promises.P5.Merge(index, refused)
			result.SavedKeys += n.history.Listing.CountKeys()
		}
		result.Promises.P3.Merge(index, n.history.CheckReceipts())
		result.Promises.P4.Merge(index, n.history.CheckLimits())
		result.Promises.P5.Merge(index, n.history.CheckOverload())
		result.Promises.P5.Merge(index, c.accountForUtilization(n))
	}
	result.Evaluate(s, runError)
	for _, window := range s.Windows {
		var streams []report.Stream
		var profile profiler.Summary
		for _, n := range c.managedNodes {
			for _, d := range n.daemons {
				d.profiler.AddTo(&profile, c.clock.ToWall(window.Start), c.clock.ToWall(window.End))
			}
		}
		for index, traffic := range s.Traffic {
			if window.Stream == "" || window.Stream == traffic.Name {
				streams = append(streams, c.summarizeStream(index, history.Windows{{Start: c.clock.ToWall(window.Start), End: c.clock.ToWall(window.End)}}))
			}
		}
		result.CheckWindow(s, window, streams)
		if window.Name != "" {
			result.Phases[len(result.Phases)-1].Profile = profile
		}
	}
	return result
}

// accountForUtilization enters a node's utilization in the snapshots, and checks its refusals against it.
func (c *coordinator) accountForUtilization(n *managedNode) history.Result {
	var faults history.Windows
	for _, f := range c.faults {
		if f.nodes.Contains(n.index) && (f.action == scenario.ActionClockJump || len(c.listSuspensions(f)) > 0) {
			faults = append(faults, f.Window)
		}
	}
	tracker := utilization.NewTracker(c.scenario, c.clock, faults)
	samples, admission := tracker.Replay(&n.history)
	for index, point := range c.series {
		point.Nodes[n.index].Utilization = samples[index]
	}
	return admission
}

// accountForFault enters a fault in the histories and the snapshots of the nodes that it affects.
func (c *coordinator) accountForFault(f fault) report.Fault {
	toSeconds := func(wall time.Time) float64 { return c.clock.ToSimulated(wall).Seconds() }
	entry := report.Fault{Action: f.action, Description: f.description, Nodes: f.nodes, Outage: f.isOutage(), Start: toSeconds(f.Start), End: toSeconds(f.End), SuspendedUntil: toSeconds(f.End)}
	window := history.Window{Start: f.Start.Add(-c.swarmConfig.ClockTolerance), End: f.End.Add(c.swarmConfig.ClockTolerance + f.staleFor)}
	for index, n := range c.managedNodes {
		switch {
		case !f.nodes.Contains(index):
			continue
		case f.isOutage():
			n.history.Outages = append(n.history.Outages, window)
		case f.action == scenario.ActionDiskErrors:
			n.history.DiskFaults = append(n.history.DiskFaults, window)
		}
		if c.scenario.IsCluster() && f.allowsFailover() {
			n.history.Failovers = append(n.history.Failovers, history.Window{Start: window.Start, End: window.End.Add(c.scenario.Cluster.Lease + failoverMargin)})
		}
		for _, point := range c.series {
			if node := &point.Nodes[index]; f.action.TargetsNodes() && len(f.members) == 0 && f.action != scenario.ActionChangeAddress && point.Time >= entry.Start {
				node.InOutage = node.InOutage || f.isOutage() && point.Time <= entry.End
				node.FloorSuspended = node.FloorSuspended || point.Time <= entry.End+(c.scenario.Interval+c.scenario.GetGrace()).Seconds()
			}
		}
		for _, suspension := range c.listSuspensions(f) {
			entry.SuspendedUntil = toSeconds(suspension.End)
			for _, point := range c.series {
				if point.Time >= toSeconds(suspension.Start) && point.Time < entry.SuspendedUntil {
					point.Nodes[index].Suspended = true
				}
			}
		}
	}
	return entry
}

// summarizeRun is summarizeStream for the whole run, in which a key of an open-loop stream that was never sent counts as failed.
func (c *coordinator) summarizeRun(streamIndex int) report.Stream {
	stream, traffic := c.summarizeStream(streamIndex, history.Windows{{End: time.Now().Add(c.swarmConfig.ClockTolerance)}}), c.scenario.Traffic[streamIndex]
	if traffic.Operation == scenario.OperationDatasets {
		return stream // Its calls overlap, and are repeated until they succeed.
	}
	stream.PlannedKeys = 0
	for index := range c.managedNodes {
		if traffic.Nodes.Contains(index) {
			stream.PlannedKeys += traffic.Keys
		}
	}
	if stream.OpenLoop {
		stream.FailedKeys = stream.PlannedKeys - stream.AcknowledgedKeys - stream.RefusedKeys
	}
	return stream
}

// summarizeStream covers the calls that began in period.
func (c *coordinator) summarizeStream(streamIndex int, period history.Windows) report.Stream {
	traffic := c.scenario.Traffic[streamIndex]
	stream := report.Stream{Name: traffic.Name, OpenLoop: traffic.Duration > 0}
	keysByOutcome := make(map[history.Outcome]uint64)
	endedAt := c.clock.ToWall(min(c.scenario.Duration, c.clock.ToSimulated(time.Now())))
	var callLatencies, findableLatencies []float64
	for _, n := range c.managedNodes {
		for _, call := range n.history.Calls {
			if call.Stream == streamIndex && period.Overlaps(call.InvokedAt, call.InvokedAt) {
				keysByOutcome[call.Outcome] += call.CountKeys() + call.SkippedKeys
				if call.Outcome == history.Failed {
					stream.FirstError = cmp.Or(stream.FirstError, call.Error)
				}
				callLatencies = append(callLatencies, call.ReturnedAt.Sub(cmp.Or(call.ScheduledAt, call.InvokedAt)).Seconds())
			}
		}
		n.oracle.VisitLatencies(endedAt, func(keyStream int, providedAt time.Time, latency time.Duration) {
			if keyStream == streamIndex && period.Overlaps(providedAt, providedAt) {
				findableLatencies = append(findableLatencies, latency.Seconds())
			}
		})
	}
	stream.AcknowledgedKeys, stream.RefusedKeys = keysByOutcome[history.Acknowledged], keysByOutcome[history.Refused]
	stream.FailedKeys = keysByOutcome[history.Failed] + keysByOutcome[history.Canceled]
	stream.PlannedKeys = stream.AcknowledgedKeys + stream.RefusedKeys + stream.FailedKeys
	stream.IngestRate = c.measureIngestRate(streamIndex, period[0])
	stream.CallLatency, stream.FindableLatency = report.NewDistribution(callLatencies), report.NewDistribution(findableLatencies)
	return stream
}

// measureIngestRate returns the keys of the provides that were acknowledged in period, per real second from the first call to the last answer.
func (c *coordinator) measureIngestRate(streamIndex int, period history.Window) float64 {
	var keyCount uint64
	first, last := period.End, period.Start
	for _, n := range c.managedNodes {
		for _, call := range n.history.Calls {
			isIngest := call.Stream == streamIndex && call.Operation == history.Provide && call.Outcome == history.Acknowledged
			if isIngest && (history.Windows{period}).Overlaps(call.ReturnedAt, call.ReturnedAt) {
				keyCount += call.CountKeys()
				first = slices.MinFunc([]time.Time{first, call.InvokedAt}, time.Time.Compare)
				last = slices.MaxFunc([]time.Time{last, call.ReturnedAt}, time.Time.Compare)
			}
		}
	}
	// In virtual time a call can take no time.
	if seconds := min(last.Sub(first), last.Sub(period.Start)).Seconds(); seconds > 0 {
		return float64(keyCount) / seconds
	}
	return 0
}
