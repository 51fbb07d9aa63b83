package runner

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/profiler"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// managedDaemon is the coordinator's state of a single node's daemon, or of one member of a cluster.
type managedDaemon struct {
	// index counts within the node.
	index      int
	controller nodeController
	config     node.Config
	endpoint   node.Endpoint
	// faultLock is held for the whole of a fault of the process, and forever once it is destroyed.
	faultLock *semaphore.Weighted
	// lastSeenAt is when the daemon's role last reported that it was running.
	lastSeenAt time.Time
	profiler   profiler.Profiler
	// cpuTime sums the increases of reportedCPUTime, which restarts with the daemon's role.
	cpuTime, reportedCPUTime time.Duration
}

// formatDaemonName returns the name of the directory and of the profiles of the scenario's daemon with index.
func formatDaemonName(s *scenario.Scenario, index int) string {
	if s.IsCluster() {
		return fmt.Sprint("member-", index)
	}
	return fmt.Sprint("node-", index)
}

func (d *managedDaemon) startDaemon(ctx context.Context, ledger scenario.LedgerEdit) error {
	config := d.config
	config.Previous, config.Ledger = d.endpoint, ledger
	endpoint, err := d.controller.Start(ctx, config)
	switch {
	case err != nil:
		return fmt.Errorf("start: %w", err)
	case d.endpoint == (node.Endpoint{}):
		d.endpoint = endpoint
	case endpoint.PeerID != d.endpoint.PeerID:
		return fmt.Errorf("a restart changed the peer ID from %s to %s", d.endpoint.PeerID, endpoint.PeerID)
	}
	return nil
}

// measureDaemon returns a measurement whose CPU time never decreases. That of an unreachable daemon has no other values.
func (d *managedDaemon) measureDaemon(ctx context.Context) (node.Measurement, error) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	measurement, err := d.controller.Measure(ctx)
	if measurement.Crash != "" {
		return measurement, fmt.Errorf("crashed: %s", measurement.Crash)
	}
	if measurement.RSSBytes > 0 {
		d.cpuTime, d.reportedCPUTime = d.cpuTime+max(0, measurement.CPUTime-d.reportedCPUTime), measurement.CPUTime
	}
	measurement.CPUTime = d.cpuTime
	return measurement, ignoreUnreachable(err)
}

// forEachDaemon calls visit for all daemons of n in parallel.
func (n *managedNode) forEachDaemon(visit func(*managedDaemon) error) error {
	if len(n.daemons) == 1 {
		return visit(n.daemons[0])
	}
	var group errgroup.Group
	for _, d := range n.daemons {
		group.Go(func() error {
			if err := visit(d); err != nil {
				return fmt.Errorf("member %d: %w", d.index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// measureDaemons returns a measurement for each daemon of n.
func (n *managedNode) measureDaemons(ctx context.Context) ([]node.Measurement, error) {
	measurements := make([]node.Measurement, len(n.daemons))
	return measurements, n.forEachDaemon(func(d *managedDaemon) (err error) {
		measurements[d.index], err = d.measureDaemon(ctx)
		return err
	})
}
