package ownership

import (
	"context"
	"errors"
	"time"
)

// PublishCatalog returns once the witness tells that the identity uses denials or datasets, if the
// disk has any. A sync then ends the staleness of no older disk. It waits for at most callTimeout.
func (g *Guard) PublishCatalog(ctx context.Context) {
	if g.config.Registry == nil || g.hasLease() || g.isCatalogPublished.Load() || !g.hasCatalog() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The heartbeat peers are connected, so a lookup is needed only if they fail.
	for _, isFull := range []bool{false, true} {
		if g.waitUntilDecided(ctx, ActionConfirm) == nil && g.GetStaleness() == nil && !g.isCatalogPublished.Load() {
			g.runRound(ctx, isFull, false)
		}
	}
	// Later calls do not wait again: the next round that reaches a peer publishes it.
	if g.GetStaleness() == nil && !errors.Is(ctx.Err(), context.Canceled) && !g.isCatalogPublished.Swap(true) {
		g.config.Logger.Warn("the witness does not tell yet that the node has denials or datasets, because no peer has stored it")
	}
}

// LowerConnectionCap calls apply, which lowers the cap, once the witness tells that the heartbeats may wait behind
// transfers. Under the new cap, that publication could itself come too late for a reader. It waits for at most releaseTimeout.
func (g *Guard) LowerConnectionCap(ctx context.Context, apply func()) {
	g.capChangeCount.Add(1)
	defer g.capChangeCount.Add(-1)
	if g.config.Registry != nil && g.Check(ActionConfirm) == nil {
		ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
		defer cancel()
		g.runRound(ctx, false, false)
	}
	apply()
}

// publishWitness publishes the next witness, if the node is known to be the owner.
func (g *Guard) publishWitness(ctx context.Context, isFull, isLast bool) error {
	var witness Witness
	err := g.runLocked(ctx, func() error {
		if witness = g.prepareWitness(isLast); g.capChangeCount.Load() > 0 {
			witness.Silence = max(witness.Silence, g.periods.queuedSilence)
		}
		if lease := g.config.Lease; lease.GetLastIndex != nil && witness.History == lease.History {
			witness.LogIndex, witness.ClaimIndex = lease.GetLastIndex(), g.getClaimIndex()
			witness.Claim = Claim{lease.ClaimIndex, lease.ClaimNonce}
		}
		isFull = isFull || witness.Process == g.process && !g.hasOffered
		g.hasOffered = g.hasOffered || witness.Process == g.process
		return nil
	})
	if err != nil || witness.Version == 0 {
		return err
	}
	if err := g.config.Registry.Publish(ctx, witness, isFull); err != nil {
		return err
	}
	g.isCatalogPublished.CompareAndSwap(false, witness.HasCatalog)
	return g.runLocked(context.WithoutCancel(ctx), func() error {
		g.hasPublished = g.hasPublished || witness.Process == g.process
		if !g.state.HasUnpublishedClaim || witness.Version.getGeneration() != g.state.Version.getGeneration() {
			return nil
		}
		g.state.HasUnpublishedClaim = false
		return g.state.write(g.config.Directory)
	})
}

// prepareWitness returns the witness to publish, or the zero Witness.
func (g *Guard) prepareWitness(isLast bool) Witness {
	if g.state.Cause != "" || !g.hasRead && !g.hasClaimed {
		return Witness{}
	}
	g.usesCatalog = g.usesCatalog || g.hasCatalog()
	// A copy of a running node's disk looks like that node after a crash. A new version would make the original stale.
	hasHeartbeatTimedOut := g.latest.Version == 0 || g.latest.IsReleased || g.hasHeartbeatTimedOut && g.hasQuorum
	mayBeCopy := !g.hasPublished && !hasHeartbeatTimedOut && g.state.Version.getGeneration() == g.latest.Version.getGeneration()
	if (!mayBeCopy || g.hasLease()) && g.saveNextVersion() {
		g.highest = Witness{
			Version: g.state.Version, Process: g.process, Lineage: g.state.Lineages[len(g.state.Lineages)-1],
			IsReleased: isLast, HasCatalog: g.usesCatalog, History: g.config.Lease.History,
		}
		g.setWitnessCommit(g.state.Commit)
		return g.highest
	}
	// A renewal needs no write and makes no running node stale, but shows a restore drill that the node runs.
	g.highest.Renewal, g.highest.Renewer = g.highest.Renewal+1, g.process
	g.highest.IsReleased, g.highest.HasCatalog = isLast && !mayBeCopy, g.highest.HasCatalog || g.usesCatalog
	g.setWitnessCommit(g.config.Disk.GetSyncedCommit())
	return g.highest
}

// setWitnessCommit makes g.highest describe commit.
func (g *Guard) setWitnessCommit(commit uint64) {
	if commit != g.publishedCommit || g.commitTime.IsZero() {
		g.publishedCommit, g.commitTime = commit, time.Now()
	}
	g.highest.Commit, g.highest.CommitTime, g.highest.RepairCommitCount = commit, g.commitTime.UnixMilli(), 0
	if countRepairCommits := g.config.Lease.CountRepairCommits; countRepairCommits != nil {
		g.highest.RepairCommitCount = countRepairCommits(commit)
	}
	g.highest.Term = g.findTerm(g.highest.getLastCallCommit())
}

// saveNextVersion reports whether it has synced the next version to the disk.
func (g *Guard) saveNextVersion() bool {
	next := g.state
	next.Version, next.Commit = next.Version+1, g.config.Disk.GetSyncedCommit()
	if len(next.Lineages) == 0 || g.highest.Version == 0 {
		next.Lineages = appendLineage(next.Lineages, 0)
	}
	err := next.write(g.config.Directory)
	if err == nil {
		g.state = next
	} else if !g.hasWriteFailed {
		g.config.Logger.Warn("cannot save the next version of the witness, so the last one is renewed", "error", err)
	}
	g.hasWriteFailed = err != nil
	return err == nil
}
