package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/rpc"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// fault is an event as it happened, or one that was applied from outside.
type fault struct {
	description string
	action      scenario.Action
	nodes       scenario.NodeSelection
	history.Window
	// staleFor is how long after End a client may still fail on a connection that the fault left half-open.
	staleFor time.Duration
	// stagger is how long before End the peers of a partition began to return.
	stagger time.Duration
	// members is empty unless the fault spared some members of a cluster.
	members scenario.NodeSelection
}

// isOutage reports whether the nodes could not work during the fault.
func (f fault) isOutage() bool {
	stopsWork := f.action.EndsDaemon() || f.action == scenario.ActionPause || f.action == scenario.ActionOffline || f.action == scenario.ActionBucketOutage
	return stopsWork && len(f.members) == 0
}

// allowsFailover reports whether the fault may leave a shard of a cluster without a reachable owner. A member that stops hands its shards over.
func (f fault) allowsFailover() bool {
	return f.action.TargetsNodes() && (f.action != scenario.ActionStop || f.isOutage())
}

// listSuspensions returns the periods in which the fault suspends P2.
func (c *coordinator) listSuspensions(f fault) history.Windows {
	interval, grace := c.clock.Compress(c.scenario.Interval), c.clock.Compress(c.scenario.GetGrace())
	switch {
	case f.isOutage():
		return history.Windows{{Start: f.Start, End: f.End.Add(interval + grace)}}
	case f.action == scenario.ActionJoin || f.action == scenario.ActionDepart || f.action == scenario.ActionDepartBootstrap:
		return history.Windows{{Start: f.Start, End: f.End.Add(grace)}}
	case f.action == scenario.ActionPartition:
		return history.Windows{{Start: f.Start, End: f.Start.Add(grace)}, {Start: f.End.Add(-f.stagger), End: f.End.Add(grace)}}
	}
	return nil
}

func (c *coordinator) recordFault(f fault) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faults = append(c.faults, f)
}

func (c *coordinator) runEvent(ctx context.Context, event scenario.Event) error {
	origin, err := c.schedule.WaitForTime(ctx, event.After)
	if err != nil {
		return err
	}
	event.At += origin
	if err := scenario.SleepUntil(ctx, c.clock.ToWall(event.At)); err != nil {
		return err
	}
	f := fault{description: describeEvent(event), action: event.Action, nodes: event.Nodes, members: event.Members, Window: history.Window{Start: time.Now()}}
	c.progress.Printf("%9s  %s", c.clock.Format(f.Start), f.description)
	c.mutex.Lock()
	c.eventLag = max(c.eventLag, f.Start.Sub(c.clock.ToWall(event.At)))
	c.mutex.Unlock()

	switch endAt := c.clock.ToWall(event.At + event.Duration); event.Action {
	case scenario.ActionJoin:
		err = c.swarm.JoinPeers(ctx, event.Share)
	case scenario.ActionDepart:
		err = c.swarm.DepartPeers(ctx, event.Share)
	case scenario.ActionDepartBootstrap:
		err = c.swarm.DepartBootstrap(ctx)
	case scenario.ActionChurn:
		c.swarm.SetChurn(event.Share)
	case scenario.ActionPartition:
		f.stagger = c.clock.Compress(event.Stagger)
		f.End, err = c.runPartition(ctx, swarm.Partition{Prefix: event.Prefix, Share: event.Share, ExceptBootstrap: event.ExceptBootstrap}, f.stagger, endAt)
	case scenario.ActionSlowPeers:
		f.End, err = runPeerFault(ctx, c.swarm.SetSlowdown, swarm.Slowdown{Share: event.Share, Latency: event.Latency, RecordLatency: event.RecordLatency}, endAt)
	default:
		err = c.forEachNode(func(n *managedNode) error {
			return n.forEachDaemon(func(d *managedDaemon) error { return c.runDaemonFault(ctx, n, d, event) })
		})
	}
	if f.End.IsZero() {
		f.End = time.Now()
	}
	c.recordFault(f)
	if err != nil {
		return fmt.Errorf("%s at %v: %w", event.Action, event.At, err)
	}
	return nil
}

func describeEvent(event scenario.Event) string {
	description := string(event.Action)
	switch {
	case len(event.Members) > 0:
		description += fmt.Sprintf(" members %v", event.Members)
	case len(event.Nodes) > 0:
		description += fmt.Sprintf(" nodes %v", event.Nodes)
	case event.Prefix != "":
		description += " " + event.Prefix
	case event.Share > 0 || event.Action == scenario.ActionChurn:
		description += fmt.Sprintf(" %.3g%%", 100*event.Share)
	}
	if event.Ledger != "" {
		description += fmt.Sprintf(", %s ledger", event.Ledger)
	}
	return description
}

// runPartition is runPeerFault for a partition whose share falls to zero during the last stagger before endAt.
func (c *coordinator) runPartition(ctx context.Context, partition swarm.Partition, stagger time.Duration, endAt time.Time) (time.Time, error) {
	const stepCount = 200
	shareStep := partition.Share / stepCount
	for remaining := time.Duration(stepCount - 1); stagger > 0 && remaining > 0; remaining-- {
		if err := c.swarm.SetPartition(ctx, partition); err != nil {
			return time.Time{}, err
		}
		if err := scenario.SleepUntil(ctx, endAt.Add(-stagger/stepCount*remaining)); err != nil {
			return time.Time{}, err
		}
		partition.Share -= shareStep
	}
	return runPeerFault(ctx, c.swarm.SetPartition, partition, endAt)
}

// runPeerFault sets value, and at endAt its zero value. It returns the time at which the latter began.
func runPeerFault[T any](ctx context.Context, setFault func(context.Context, T) error, value T, endAt time.Time) (endedAt time.Time, err error) {
	if err := setFault(ctx, value); err != nil {
		return endedAt, err
	}
	if err := scenario.SleepUntil(ctx, endAt); err != nil {
		return endedAt, err
	}
	var zero T
	return time.Now(), setFault(ctx, zero)
}

func (c *coordinator) runDaemonFault(ctx context.Context, n *managedNode, d *managedDaemon, event scenario.Event) error {
	active := node.Fault{Event: event, Active: true}
	if event.Action == scenario.ActionIsolate {
		active.UnreachableMembers = n.listUnreachable(d, event.Members)
	} else if !event.Nodes.Contains(n.index) || !event.Members.Contains(d.index) {
		return nil
	}
	if event.Action.TargetsDaemons() {
		if err := d.faultLock.Acquire(ctx, 1); err != nil {
			return err
		}
		if event.Action == scenario.ActionDestroy {
			return ignoreUnreachable(d.controller.Apply(ctx, active))
		}
		defer d.faultLock.Release(1)
	}
	// A daemon whose machine is down is left to superviseDaemon.
	if err := c.applyDaemonFault(ctx, d, active); err != nil {
		return ignoreUnreachable(err)
	}
	if err := scenario.SleepUntil(ctx, c.clock.ToWall(event.At+event.Duration)); err != nil {
		return err
	}
	return ignoreUnreachable(c.applyDaemonFault(ctx, d, node.Fault{Event: event}))
}

func (c *coordinator) applyDaemonFault(ctx context.Context, d *managedDaemon, f node.Fault) error {
	switch action := f.Event.Action; {
	case action == scenario.ActionOffline:
		return c.swarm.SetNodeBlocked(ctx, d.endpoint.PeerID, f.Active)
	case action == scenario.ActionChangeAddress:
		if f.Active {
			c.virtualPeers.ChangeAddr(d.endpoint.PeerID)
		}
		return nil
	case !f.Active && action.EndsDaemon():
		return d.startDaemon(ctx, f.Event.Ledger)
	}
	return d.controller.Apply(ctx, f)
}

func ignoreUnreachable(err error) error {
	if errors.Is(err, rpc.ErrUnreachable) {
		return nil
	}
	return err
}
