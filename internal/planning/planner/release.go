package planner

import (
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

const (
	// minWindowKeys is the release window before the node's rate is known.
	minWindowKeys = 512
	// releasesPerWindow is the number of regions among which a full window is divided, so that their peers work in parallel.
	releasesPerWindow = 4
	// maxWaitingPeers makes releases just in time, so that a key does not wait for one cycle while held and another while queued.
	// It applies to a backlog that fills much of the window. A smaller one is released, so that visits for other work carry it.
	maxWaitingPeers = 2 * capacity.DefaultHolderCount
	// maxCycleVisitShare is the share of the visit budget that the cycles of one bulk load may take.
	maxCycleVisitShare = 1.0 / 12
	// maxReleasesPerInterval and maxReleaseBurst bound the CPU time that continuous ingest takes.
	maxReleasesPerInterval = 8_000_000
	maxReleaseBurst        = 100
)

// releaseCursor cycles over the regions that have held keys.
type releaseCursor struct {
	env  *environment
	next keyspace.Position
	// heldTime is for how long the oldest held key had waited at the last review.
	heldTime time.Duration
	// drainedAt is a leaky bucket of releases.
	drainedAt clock.Instant
	// wakeAt is when that allows the next release, or clock.Never if none waits for it.
	wakeAt clock.Instant
}

// getReleaseWindow returns how many released records may wait: what the node delivers between two visits to a peer.
func (env *environment) getReleaseWindow() float64 {
	// Each cycle costs a visit to every peer, so with few visits a cycle must carry many keys.
	cycleShare := 1 / (maxCycleVisitShare * env.policy.VisitBudget)
	if cycleShare >= 1 {
		return capacity.Unlimited
	}
	return max(env.countRecords(minWindowKeys), env.estimator.GetRate()*env.periods.maxPacing.Seconds())
}

// releaseNextRegion moves the cursor to the next region with held keys and releases some. It reports whether it may be called again.
func (c *releaseCursor) releaseNextRegion() bool {
	now := c.env.clock.Now()
	if c.wakeAt = clock.Never; c.env.backlog.Held().GetTotal() == 0 || c.env.addrsDigest == 0 {
		return false
	}
	window := c.env.getReleaseWindow()
	if float64(c.env.queuedRecords) >= window || c.env.countNewRecords() > window/2 && c.env.queue.CountWaiting(scheduler.NewKeys) >= maxWaitingPeers {
		return false
	}
	spacing := max(c.env.config.Interval/maxReleasesPerInterval, c.env.periods.minPacing/maxReleaseBurst/10)
	if c.drainedAt > now.Add(maxReleaseBurst*spacing) {
		c.wakeAt = now.Add(maxReleaseBurst / 10 * spacing)
		return false
	}
	region := c.env.findRegion(c.env.backlog.FindNextHeld(c.next))
	region = keyspace.NewPrefix(region.Start, min(region.Length, keyspace.Prefix16Bits))
	cycleKeys := c.env.backlog.Saved().EstimatePrefixCount(region) / (maxCycleVisitShare * c.env.policy.VisitBudget)
	maxKeyCount := 1 + max(window/releasesPerWindow/c.env.countRecords(1), cycleKeys)
	if float64(c.env.backlog.Held().GetTotal()) > maxKeyCount && c.env.table.HasPendingHolder(region) {
		// The cursor follows the discovery. Keys that it released further ahead would fill the window until their lookup,
		// and the first transfers there would lack the keys that are saved in between.
		return false
	}
	c.drainedAt, c.next = max(c.drainedAt, now).Add(spacing), region.Range().Last+1
	c.env.releaseKeys(region, int64(maxKeyCount))
	return true
}

// releaseKeys releases about maxKeyCount keys of region, and divides their records among its holders.
func (env *environment) releaseKeys(region keyspace.Prefix, maxKeyCount int64) {
	released, keyCount := env.backlog.Release(region, maxKeyCount, env.clock.Now())
	holders, liveCount := env.table.ListPeers(env.table.EncloseHolders(released)), 0
	for _, holder := range holders {
		if holder.Status() == peertable.Live {
			liveCount++
		}
	}
	recordCount := env.countRecords(keyCount) / float64(liveCount)
	for _, holder := range holders {
		if holder.Status() != peertable.Live {
			continue
		}
		state := env.peers.get(holder)
		state.newRecords += recordCount
		state.updateQueuedRecords()
		env.peers.markUnsaved(state)
		if state.newSince == 0 {
			env.table.MarkChanged(holder)
		}
	}
}
