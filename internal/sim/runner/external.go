package runner

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/role"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const (
	pollPeriod = time.Second
	// idleConnectionTimeout is that of net/http's default transport.
	idleConnectionTimeout = 90 * time.Second
)

// watchFaults detects the faults that are applied from outside. The time of
// one is known only to lie between two polls, so its window spans both.
func (r Roles) watchFaults(ctx context.Context, c *coordinator) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, n := range c.managedNodes {
		roles := r.selectNodeRoles(c.scenario, index)
		for _, d := range n.daemons {
			group.Go(func() error { return c.superviseDaemon(ctx, n, d, roles[d.index]) })
		}
		watcher := &nodeWatcher{coordinator: c, node: n, client: roles, swarms: r.Swarms}
		group.Go(func() error { return watcher.watchReachability(ctx) })
	}
	return group.Wait()
}

type nodeProber interface {
	ProbeSwarms(ctx context.Context, addresses []string) ([]bool, error)
}

type nodeWatcher struct {
	coordinator *coordinator
	node        *managedNode
	client      nodeProber
	swarms      []string
}

// superviseDaemon starts d again once its role is back from a power loss.
func (c *coordinator) superviseDaemon(ctx context.Context, n *managedNode, d *managedDaemon, client role.NodeClient) error {
	isDown := false
	d.lastSeenAt = time.Now()
	for scenario.SleepUntil(ctx, time.Now().Add(pollPeriod)) == nil && d.faultLock.Acquire(ctx, 1) == nil {
		polledAt := time.Now()
		isStarted, err := client.IsStarted(ctx)
		if isDown = isDown || !isStarted; !isStarted && err == nil {
			err = d.startDaemon(ctx, "")
		}
		d.faultLock.Release(1)
		if ctx.Err() != nil {
			break // a cancelled poll says nothing about the node
		}
		if err := ignoreUnreachable(err); err != nil {
			return fmt.Errorf("node role %s: %w", client, err)
		}
		if isDown {
			c.recordDaemonDown(n, d)
		}
		if err == nil {
			d.lastSeenAt, isDown = polledAt, false
		}
	}
	return nil
}

// watchReachability follows which peer machines the node can reach. A node that reaches none is offline.
func (w *nodeWatcher) watchReachability(ctx context.Context) error {
	var previous []string
	for previousAt := time.Now(); scenario.SleepUntil(ctx, time.Now().Add(pollPeriod)) == nil; {
		polledAt := time.Now()
		reachable, err := w.client.ProbeSwarms(ctx, w.swarms)
		if err != nil {
			continue // superviseDaemon accounts for a node that does not answer
		}
		var unreachable []string
		for index, address := range w.swarms {
			if host, _, _ := net.SplitHostPort(address); !reachable[index] {
				unreachable = append(unreachable, host)
			}
		}
		switch {
		case max(len(unreachable), len(previous)) == len(w.swarms):
			w.coordinator.recordExternalFault(w.node, "node offline", scenario.ActionOffline, previousAt)
		case len(unreachable) < len(previous):
			w.coordinator.recordExternalFault(w.node, "peer machines back", scenario.ActionJoin, previousAt)
		case !slices.Equal(unreachable, previous):
			w.coordinator.recordExternalFault(w.node, "peer machines unreachable", scenario.ActionDepart, previousAt)
		}
		previous, previousAt = unreachable, polledAt
		w.coordinator.mutex.Lock()
		w.node.unreachableHosts = unreachable
		w.coordinator.mutex.Unlock()
	}
	return nil
}

func (c *coordinator) recordDaemonDown(n *managedNode, d *managedDaemon) {
	if c.scenario.IsCluster() {
		c.recordExternalFault(n, fmt.Sprintf("member %d down", d.index), scenario.ActionKill, d.lastSeenAt, d.index)
		return
	}
	c.recordExternalFault(n, "node down", scenario.ActionKill, d.lastSeenAt)
}

// recordExternalFault records a fault that lasted from start until now. One that
// continues an earlier entry, or that another node saw too, extends that entry.
func (c *coordinator) recordExternalFault(n *managedNode, description string, action scenario.Action, start time.Time, members ...int) {
	nodeIndex := n.index
	f := fault{"external: " + description, action, scenario.NodeSelection{nodeIndex}, history.Window{Start: start, End: time.Now()}, idleConnectionTimeout, 0, members}
	if f.isOutage() {
		f.description += fmt.Sprintf(" %v", f.nodes)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.faults {
		if earlier := &c.faults[index]; earlier.description == f.description && !earlier.End.Before(start) {
			earlier.Start = slices.MinFunc([]time.Time{earlier.Start, start}, time.Time.Compare)
			if earlier.End = f.End; !earlier.nodes.Contains(nodeIndex) {
				earlier.nodes = append(earlier.nodes, nodeIndex)
			}
			return
		}
	}
	c.faults = append(c.faults, f)
	c.progress.Printf("%9s  %s", c.clock.Format(start), f.description)
}
