package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const measureTimeout = 3 * time.Second

func (c *coordinator) takeSnapshots(ctx context.Context) error {
	s := c.scenario
	for index, at := 1, time.Duration(0); at < s.Duration; index++ {
		at = min(s.Duration, time.Duration(float64(s.Interval)*float64(index)/float64(s.Oracle.SnapshotsPerInterval)))
		if err := cmp.Or(scenario.SleepUntil(ctx, c.clock.ToWall(at)), c.checkInterrupt()); err != nil {
			return err
		}
		point, err := c.takeSnapshot(ctx, c.clock.ToWall(at))
		if err != nil {
			return err
		}
		c.series = append(c.series, point)
		if index%(s.Oracle.SnapshotsPerInterval/10) == 0 {
			c.progress.Print(point)
		}
	}
	return nil
}

func (c *coordinator) takeSnapshot(ctx context.Context, dueAt time.Time) (report.Point, error) {
	// Membership is frozen before the time is read, so that a snapshot that sees a change is inside its suspension.
	resume := sync.OnceFunc(c.swarm.FreezeMembership())
	defer resume()
	now := time.Now()
	observation, err := c.swarm.Observe(ctx)
	if err != nil {
		return report.Point{}, err
	}
	point := summarizeObservation(observation)
	point.Time, point.Nodes = c.clock.ToSimulated(now).Seconds(), make([]report.NodePoint, len(c.nodes))
	c.mutex.Lock()
	point.LagRealSeconds = max(now.Sub(dueAt), c.eventLag, observation.ChurnLag, observation.SchedulerLag).Seconds()
	c.eventLag = 0
	c.mutex.Unlock()

	err = c.forEachNode(func(n *managedNode) error { return cmp.Or(n.collectCalls(ctx), n.addReceipts(observation.Receipts)) })
	if err != nil {
		return point, err
	}
	for err = swarm.ErrShardLost; errors.Is(err, swarm.ErrShardLost); {
		err = c.judgeCoverage(ctx, now, &point)
	}
	if resume(); err != nil {
		return point, err
	}
	return point, c.forEachNode(func(n *managedNode) error {
		return n.measureNode(ctx, observation.Nodes[n.endpoint.PeerID], &point.Nodes[n.config.Index])
	})
}

func summarizeObservation(observation swarm.Observation) report.Point {
	var total swarm.Counters
	for _, traffic := range observation.Nodes {
		total.Add(traffic.Counters)
	}
	var recordRates, connections []float64
	for _, peerLoad := range observation.Peers {
		recordRates, connections = append(recordRates, float64(peerLoad.PeakRecordRate)), append(connections, float64(peerLoad.PeakConnections))
	}
	return report.Point{
		Traffic: report.Traffic{
			Records: float64(total.Records), Queries: float64(total.Queries), Dials: float64(total.Dials), Streams: float64(total.Streams),
			Messages: float64(total.Messages), Bytes: float64(total.Bytes), AnnounceBytes: float64(total.AnnounceBytes), RetryDials: float64(total.RetriedDials),
		},
		PeerRecordRate:      report.NewDistribution(recordRates),
		PeerConnections:     report.NewDistribution(connections),
		SwarmCPUUtilization: observation.CPUUtilization,
	}
}

func (n *managedNode) measureNode(ctx context.Context, traffic swarm.NodeTraffic, point *report.NodePoint) error {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	measurement, err := n.controller.Measure(ctx)
	if err := ignoreUnreachable(err); err != nil {
		return err
	}
	if measurement.Crash != "" {
		return fmt.Errorf("crashed: %s", measurement.Crash)
	}
	point.PeakConnections, point.PeakDialRate = max(traffic.PeakConnections, measurement.PeakSockets), traffic.PeakDialRate
	point.RSSBytes, point.CPUSeconds = measurement.RSSBytes, measurement.CPUTime.Seconds()
	sample := history.Sample{Time: time.Now(), PeakConnections: point.PeakConnections, PeakDialRate: point.PeakDialRate}
	if stats := measurement.Stats; stats != nil {
		point.ReportedBacklog, point.ReportedRegions = stats.Backlog.Records, stats.Sweep.Regions
		sample.ClaimsIdle = stats.KeepingUp && stats.Backlog.Records == 0
	}
	n.history.Samples = append(n.history.Samples, sample)
	return nil
}
