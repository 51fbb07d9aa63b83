package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

var errFinished = errors.New("the scenario has ended")

// coordinator drives one run.
type coordinator struct {
	environment
	scenario *scenario.Scenario
	progress *log.Logger
	// checkInterrupt returns an error once the caller has given up. In virtual time no context can carry that.
	checkInterrupt   func() error
	swarm            *swarm.Swarm
	managedNodes     []*managedNode
	clock            scenario.Clock
	schedule         scenario.Schedule
	profileDirectory string
	// membership is nil without a cluster.
	membership *node.Membership
	// resumed is nil unless the run starts from a saved one.
	resumed  *savedRun
	series   []report.Point
	peerLoad *peerLoadRecorder
	// observedAt is when the last snapshot began.
	observedAt time.Time

	// mutex guards the fields below, and each node's unreachableHosts.
	mutex    sync.Mutex
	faults   []fault
	eventLag time.Duration
}

// outcome is a run that took at least one snapshot.
type outcome struct {
	report *report.Report
	// scenario has the times of the run instead of milestones.
	scenario *scenario.Scenario
	// startedAt is the wall-clock time at which simulated time started.
	startedAt time.Time
	// calls is indexed by node.
	calls [][]history.Call
	// abortCause is nil if the run reached the scenario's duration.
	abortCause error
}

func coordinate(ctx context.Context, s *scenario.Scenario, options Options, env environment, checkInterrupt func() error) (*outcome, error) {
	startedAt := time.Now()
	c := &coordinator{environment: env, scenario: s, progress: log.New(options.Progress, "", 0), checkInterrupt: checkInterrupt}
	c.schedule, c.profileDirectory, c.resumed = scenario.NewSchedule(s), options.ProfileDirectory, options.resumed
	if s.IsCluster() {
		membership, stopBucket, err := createMembership(options.Bucket)
		if err != nil {
			return nil, fmt.Errorf("bucket: %w", err)
		}
		defer stopBucket()
		c.membership = membership
	}
	defer c.closeNodes()
	if err := c.startAll(ctx); err != nil {
		return nil, err
	}
	err := c.runTimeline(ctx)
	err = cmp.Or(checkInterrupt(), err)
	if len(c.series) == 0 {
		return nil, err
	}
	c.scenario = c.schedule.Resolve(s, min(s.Duration, c.clock.ToSimulated(time.Now())))
	finished := &outcome{scenario: c.scenario, startedAt: c.clock.Start, abortCause: err}
	if err == nil {
		err = c.forEachNode(func(n *managedNode) error { return c.finishLoad(ctx, n) })
	}
	if err == nil && options.SaveDirectory != "" {
		if err = c.saveRun(ctx, options.SaveDirectory); err != nil {
			err = fmt.Errorf("save the run: %w", err)
		}
	}
	result := c.buildReport(s, err)
	result.Setup.ElapsedRealSeconds = time.Since(startedAt).Seconds()
	if err == nil && options.Inspect != nil {
		c.inspectDeployment(ctx, result, options.Inspect)
	}
	finished.report = result
	for _, n := range c.managedNodes {
		finished.calls = append(finished.calls, n.history.Calls)
	}
	return finished, nil
}

func (c *coordinator) startAll(ctx context.Context) (err error) {
	c.progress.Printf("starting peers: %d, daemons: %d", c.scenario.Network.Peers, len(c.daemons))
	savedStreamCount := 0
	if c.resumed == nil {
		c.swarm, err = swarm.New(ctx, c.swarmConfig, c.shards...)
	} else {
		c.swarm, err = c.resumed.restoreSwarm(ctx, c.environment)
		savedStreamCount = len(c.resumed.Traffic)
	}
	if err != nil {
		return fmt.Errorf("start peers: %w", err)
	}
	for index := range c.scenario.Nodes.Count {
		c.managedNodes = append(c.managedNodes, c.newManagedNode(index))
		if c.resumed != nil {
			if err := c.managedNodes[index].restoreHistory(c.resumed.Nodes[index]); err != nil {
				return err
			}
		}
	}
	if err := c.forEachNode(func(n *managedNode) error { return n.startNode(ctx) }); err != nil {
		return err
	}
	c.clock = scenario.Clock{Start: time.Now(), Compression: c.scenario.Compression}
	c.peerLoad = newPeerLoadRecorder(c.clock, c.scenario.GetGrace())
	if c.scenario.Mode == scenario.ModeSockets {
		c.progress.Printf("simulated time starts at %s and runs for %v of real time", c.clock.Start.Format(time.RFC3339), c.clock.Compress(c.scenario.Duration).Round(time.Second))
	}
	return c.forEachNode(func(n *managedNode) error {
		plan := load.Plan{Scenario: c.scenario, NodeIndex: n.index, Clock: c.clock, SavedStreamCount: savedStreamCount}
		var apis []string
		for _, d := range n.daemons {
			apis = append(apis, d.endpoint.GetAPIAddress())
		}
		controller, err := c.startLoad(ctx, load.HTTPPlan{Plan: plan, APIs: apis, Token: c.apiToken})
		if err == nil {
			n.load = controller
		}
		return err
	})
}

func (c *coordinator) runTimeline(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.swarm.RunChurn(groupCtx) })
	for _, event := range c.scenario.ListOccurrences() {
		group.Go(func() error { return c.runEvent(groupCtx, event) })
	}
	if c.scenario.Oracle.Profile {
		for _, n := range c.managedNodes {
			for _, d := range n.daemons {
				group.Go(func() error { return d.profiler.Run(groupCtx, d.endpoint.GetAPIAddress(), c.apiToken) })
			}
		}
	}
	if c.watchFaults != nil {
		group.Go(func() error { return c.watchFaults(groupCtx, c) })
	}
	group.Go(func() error { return cmp.Or(c.takeSnapshots(groupCtx), errFinished) })
	if err := group.Wait(); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

func (c *coordinator) inspectDeployment(ctx context.Context, result *report.Report, inspect func(Deployment)) {
	deployment := Deployment{Report: result, NodeConfig: c.scenario.GetNodeConfig(), Bootstrap: c.managedNodes[0].daemons[0].config.Bootstrap}
	for _, n := range c.managedNodes {
		deployment.Nodes = append(deployment.Nodes, n.daemons[0].endpoint)
	}
	ctx, cancel := context.WithCancel(ctx)
	var drainer sync.WaitGroup
	drainer.Go(func() {
		for scenario.SleepUntil(ctx, time.Now().Add(time.Second)) == nil {
			_, _ = c.swarm.Observe(ctx) // only keeps the peers' logs from growing
		}
	})
	defer drainer.Wait()
	defer cancel()
	inspect(deployment)
}

// forEachNode calls visit for all nodes in parallel.
func (c *coordinator) forEachNode(visit func(*managedNode) error) error {
	var group errgroup.Group
	for index, n := range c.managedNodes {
		group.Go(func() error {
			if err := visit(n); err != nil {
				return fmt.Errorf("node %d: %w", index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *coordinator) closeNodes() {
	_ = c.forEachNode(func(n *managedNode) error {
		if n.load != nil {
			n.load.Close()
		}
		return n.forEachDaemon(func(d *managedDaemon) error {
			d.controller.Close()
			return nil
		})
	})
}
