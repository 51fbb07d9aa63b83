package node

import (
	"slices"
	"time"
)

// latenessChecksPerGrace is how often watchLateness reads the reports, at most once a second.
const latenessChecksPerGrace = 24

// watchLateness lets the transfers overtake small calls and syncs while records are late, until n is closed.
// Otherwise their turns can stay below what the sweep and the new keys need, for as long as those calls go on.
func (n *Node) watchLateness() {
	ticker := time.NewTicker(max(n.config.Grace()/latenessChecksPerGrace, time.Second))
	defer ticker.Stop()
	for {
		select {
		case <-n.lifetime.Done():
			return
		case <-ticker.C:
		}
		isLate := func(network overlay) bool { return network.engine.GetReport().IsLate }
		n.resources.setLate(n, n.scheduler.IsActive() && slices.ContainsFunc(n.overlays, isLate))
	}
}
