package runner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const (
	measureTimeout = 3 * time.Second
	// maxProgressPeriod is in real time.
	maxProgressPeriod = time.Minute
)

// takeSnapshots leaves a gap after a slow snapshot and skips those that it missed, because churn waits for each.
func (c *coordinator) takeSnapshots(ctx context.Context) error {
	s := c.scenario
	period, progressPeriod := s.Interval/time.Duration(s.Oracle.SnapshotsPerInterval), s.Interval/10
	if s.Mode == scenario.ModeSockets {
		progressPeriod = min(progressPeriod, c.clock.Expand(maxProgressPeriod))
	}
	var previous, cost time.Duration
	for previous < s.Duration && !c.hasReachedEnd() {
		at := min(s.Duration, previous.Truncate(period)+period)
		if err := cmp.Or(scenario.SleepUntil(ctx, time.Now().Add(min(2*cost, c.clock.Compress(period)))), scenario.SleepUntil(ctx, c.clock.ToWall(at)), c.checkInterrupt()); err != nil {
			return err
		}
		startedAt := time.Now()
		point, err := c.takeSnapshot(ctx)
		if err != nil {
			return err
		}
		cost = time.Since(startedAt)
		c.series = append(c.series, point)
		c.recordUnfindable(point)
		if err := c.reachMilestones(ctx, point); err != nil {
			return err
		}
		at = max(at, c.clock.ToSimulated(startedAt))
		if at/progressPeriod > previous/progressPeriod {
			c.progress.Print(point)
		}
		previous = at
	}
	return nil
}

func (c *coordinator) takeSnapshot(ctx context.Context) (report.Point, error) {
	previousAt := c.observedAt
	c.observedAt = time.Now()
	observation, err := c.swarm.Observe(ctx)
	if err != nil {
		return report.Point{}, err
	}
	c.peerLoad.addLoads(time.Now(), observation.Peers, c.swarm.GetMember)
	point := summarizeObservation(observation)
	point.Nodes = make([]report.NodePoint, len(c.managedNodes))
	c.mutex.Lock()
	point.Lag.Event, c.eventLag = c.eventLag.Seconds(), 0
	c.mutex.Unlock()

	timeline := c.buildTimeline(previousAt)
	err = c.forEachNode(func(n *managedNode) error {
		n.oracle.SetTimeline(timeline)
		return cmp.Or(n.collectCalls(ctx), n.addReceipts(observation.Receipts))
	})
	if err != nil {
		return point, err
	}
	for err = swarm.ErrShardLost; errors.Is(err, swarm.ErrShardLost); {
		err = c.judgeCoverage(ctx, &point)
	}
	if err != nil {
		return point, err
	}
	return point, c.forEachNode(func(n *managedNode) error {
		nodePoint := &point.Nodes[n.index]
		if c.virtualPeers != nil {
			nodePoint.StaleAddressShare = c.virtualPeers.GetStaleAddrShare(n.peerID)
		}
		return cmp.Or(c.measureNode(ctx, n, observation.Nodes[n.peerID], nodePoint), c.runLookups(ctx, n, &nodePoint.Lookups))
	})
}

func summarizeObservation(observation swarm.Observation) report.Point {
	var total swarm.Counters
	for _, traffic := range observation.Nodes {
		total.Add(traffic.Counters)
	}
	peaks := summarizeLoads(slices.Values(observation.Peers))
	return report.Point{
		Traffic: report.Traffic{
			Records: float64(total.Records), Queries: float64(total.Queries), Dials: float64(total.Dials), Streams: float64(total.Streams),
			Messages: float64(total.Messages), Bytes: float64(total.Bytes), AnnounceBytes: float64(total.AnnounceBytes), RetryDials: float64(total.RetriedDials),
		},
		PeerRecordRate:      peaks.RecordRate,
		PeerConnections:     peaks.Connections,
		Lag:                 report.Lag{Churn: observation.ChurnLag.Seconds(), Peers: observation.SchedulerLag.Seconds()},
		SwarmCPUUtilization: observation.CPUUtilization,
		SwarmCoreTimes:      observation.CoreTimes,
	}
}

func (c *coordinator) measureNode(ctx context.Context, n *managedNode, traffic swarm.NodeTraffic, point *report.NodePoint) error {
	measurements, err := n.measureDaemons(ctx)
	if err != nil {
		return err
	}
	sample := history.Sample{Time: time.Now(), PeakDialRate: traffic.PeakDialRate}
	for _, m := range measurements {
		point.PeakSockets, point.RSSBytes = max(point.PeakSockets, m.PeakSockets), max(point.RSSBytes, m.RSSBytes)
		point.CPUSeconds, point.Cores, point.CoreTimes = point.CPUSeconds+m.CPUTime.Seconds(), point.Cores+m.Cores, point.CoreTimes.Add(m.CoreTimes)
		if c.scenario.IsCluster() {
			point.Members, sample.PeakMemberSockets = append(point.Members, summarizeMember(m)), point.PeakSockets
		}
	}
	sample.PeakConnections = max(traffic.PeakConnections, point.PeakSockets)
	point.PeakConnections, point.PeakDialRate = sample.PeakConnections, traffic.PeakDialRate
	point.Records, point.Dials, point.AnnounceBytes = float64(traffic.Records), float64(traffic.Dials), float64(traffic.AnnounceBytes)
	if stats := chooseStats(measurements); stats != nil {
		point.ReportedBacklog, point.ReportedRegions = stats.Backlog.Records, stats.Sweep.Regions
		point.Claims = &report.Claims{
			EstimatedCoverage: stats.EstimatedCoverage, KeepingUp: stats.KeepingUp, BindingLimit: string(stats.BindingLimit), CapacityKeys: stats.CapacityKeys,
			Online: stats.Network.Online, FailedPeers: stats.Network.FailedPeers, ChurnPerHour: stats.Network.ChurnPerHour / c.scenario.Compression,
			HasNoKeys: stats.Keys == 0, MaxLockHoldSeconds: stats.Sweep.MaxLockHoldSeconds,
		}
		sample.ClaimsIdle = stats.KeepingUp && stats.Backlog.Records == 0
	}
	n.history.Samples = append(n.history.Samples, sample)
	return nil
}
