package runner

import (
	"context"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// reachMilestones announces the milestones whose conditions hold at point, the last snapshot.
func (c *coordinator) reachMilestones(ctx context.Context, point report.Point) error {
	for _, milestone := range c.scenario.Milestones {
		_, wasReached := c.schedule.GetTime(milestone.Name)
		origin, isEnabled := c.schedule.GetTime(milestone.After)
		if wasReached || !isEnabled || point.Time < (origin+milestone.At).Seconds() || !c.isFindable(point, milestone.Findable) {
			continue
		}
		now := time.Now()
		arrival := load.Arrival{Name: milestone.Name, At: c.clock.ToSimulated(now)}
		c.progress.Printf("%9s  milestone %s", c.clock.Format(now), milestone.Name)
		c.schedule.Reach(arrival.Name, arrival.At)
		if err := c.forEachNode(func(n *managedNode) error { return n.load.ReachMilestone(ctx, arrival) }); err != nil {
			return err
		}
	}
	return nil
}

// isFindable reports whether every node has completed the bulk loads that have begun, and share of its saved keys is findable.
func (c *coordinator) isFindable(point report.Point, share float64) bool {
	return share == 0 || !slices.ContainsFunc(c.managedNodes, func(n *managedNode) bool {
		coverage := point.Nodes[n.index].Coverage
		return float64(coverage.CountFindable()) < share*float64(coverage.Holders.CountKeys()) || c.isLoading(n, point)
	})
}

// isLoading reports whether a bulk load of n had begun at point, and has keys that are not acknowledged.
func (c *coordinator) isLoading(n *managedNode, point report.Point) bool {
	acknowledged := make([]uint64, len(c.scenario.Traffic))
	for index := range n.history.Calls {
		// A later call may not be part of the snapshot.
		if call := &n.history.Calls[index]; call.Outcome == history.Acknowledged && !call.ReturnedAt.After(c.observedAt) {
			acknowledged[call.Stream] += call.CountKeys() + call.SkippedKeys
		}
	}
	for index, traffic := range c.scenario.Traffic {
		origin, isEnabled := c.schedule.GetTime(traffic.After)
		hasBegun := isEnabled && (origin+traffic.Start).Seconds() <= point.Time
		if hasBegun && traffic.Duration == 0 && traffic.Nodes.Contains(n.index) && acknowledged[index] < traffic.Keys {
			return true
		}
	}
	return false
}

// hasReachedEnd reports whether the run has reached the milestone at which it ends.
func (c *coordinator) hasReachedEnd() bool {
	_, isReached := c.schedule.GetTime(c.scenario.Until)
	return isReached && c.scenario.Until != ""
}

// listMilestones returns the milestones of planned with their times.
func (c *coordinator) listMilestones(planned *scenario.Scenario) (milestones []report.Milestone) {
	for _, milestone := range planned.Milestones {
		entry := report.Milestone{Name: milestone.Name}
		if at, isReached := c.schedule.GetTime(milestone.Name); isReached {
			entry.Time = new(at.Seconds())
		}
		milestones = append(milestones, entry)
	}
	return milestones
}
