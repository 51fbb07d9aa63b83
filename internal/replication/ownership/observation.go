package ownership

import (
	"context"
	"slices"
	"time"
)

// observation is what the reads of one process have shown.
type observation struct {
	// hasRead is set by the first conclusive read.
	hasRead bool
	// hasQuorum tells that the last full read, and every read since, was conclusive.
	hasQuorum bool
	// isTie tells that the last read may have missed the peers to which an owner publishes.
	isTie bool
	// highest is the highest witness that was read or offered to the peers.
	highest Witness
	// latest is the highest witness of another process, and changedAt the end of the read that last showed that process to run.
	latest    Witness
	changedAt time.Time
	// changeCount counts the changes of latest that its publisher followed by no release, after the first conclusive read.
	changeCount int
	// hasHeartbeatTimedOut tells that the last read was conclusive, and that latest is absent or released, or was the same for its Silence and periods.silence.
	hasHeartbeatTimedOut bool
	// verified is the start of the last conclusive read after which the node was not stale.
	verified readStart
	// leaseGeneration is the last generation that the process has claimed without an operator.
	leaseGeneration uint64
}

// readStart is the time and the synced commit at the start of a read.
type readStart struct {
	time   time.Time
	commit uint64
}

// applyReading makes the node stale if a witness is ahead of its disk. Only a read without readErr shows that none is.
func (g *Guard) applyReading(start readStart, isFull bool, reading Reading, readErr error) error {
	g.observeWitnesses(reading.Witnesses)
	g.hasQuorum = readErr == nil && (isFull || g.hasQuorum)
	if readErr == nil || g.hasRead {
		g.judgeLineage(reading.Witnesses)
	}
	hasStopped := g.latest.Version == 0 || g.latest.IsReleased || start.time.Sub(g.changedAt) >= max(g.periods.silence, g.latest.Silence)
	g.isTie, g.hasHeartbeatTimedOut = reading.IsTie, readErr == nil && !reading.IsTie && hasStopped
	if err := g.judgeLatest(); err != nil {
		g.setReadError(err)
		return err
	}
	// The other holders get no heartbeats, so an unchanged witness on them does not show that its publisher has stopped.
	if reading.MayMissHeartbeats && g.state.Cause != "" && g.latest.Version > 0 && !g.latest.IsReleased {
		g.isTie, g.hasHeartbeatTimedOut = true, false
	}
	// A new identity has no witness that a read could miss.
	if len(reading.Holders) > 0 && (readErr == nil && !g.isTie || g.config.IsNewIdentity) {
		g.saveHolders(reading.Holders)
	}
	// A paused node that then reaches no quorum counts as a running node that is offline.
	if isFull {
		g.endRecheck(start.time)
	}
	if readErr != nil {
		if isFull {
			g.setReadError(readErr)
		}
		return nil
	}
	if isFull {
		g.hasRead = true
		g.leave(StateUnverified, StateProvisional)
	}
	if g.state.Cause == "" && g.hasQuorum {
		g.verified, g.hasPendingSync = start, false
	}
	return nil
}

func (g *Guard) observeWitnesses(witnesses []Witness) {
	g.highest = slices.MaxFunc(append([]Witness{g.highest}, witnesses...), compareWitnesses)
	for _, witness := range witnesses {
		if witness.Process == g.process || compareWitnesses(witness, g.latest) <= 0 {
			continue
		}
		// Two copies of a crashed disk both renew its witness. They would otherwise wait for each other without end.
		isOwnersRenewal := witness.Renewer == witness.Process || g.state.Cause != "" && witness.Renewer != g.process
		if witness.Version > g.latest.Version || isOwnersRenewal {
			if g.changedAt = time.Now(); g.hasRead && !witness.IsReleased {
				g.changeCount++
			}
		}
		g.latest = witness
	}
}

// judgeLineage makes the node stale if the highest of witnesses is from a series that its disk does not
// continue. Such a successor began after this disk's witness had expired, so its version may be lower.
func (g *Guard) judgeLineage(witnesses []Witness) {
	highest := slices.MaxFunc(append([]Witness{{}}, witnesses...), compareWitnesses)
	isForeign := highest.Lineage != 0 && !slices.Contains(g.state.Lineages, highest.Lineage)
	if !isForeign || highest.Version > g.state.Version || g.state.HasUnpublishedClaim || g.isInBucket(highest) {
		return
	}
	if g.latest.Lineage != highest.Lineage {
		g.latest, g.changedAt = highest, time.Now()
	}
	g.hasPendingSync = false
	g.markStale(CauseSuperseded)
}

// isInBucket reports whether the node has a Lease on a bucket with every commit of witness, and the publisher has lost its own.
func (g *Guard) isInBucket(witness Witness) bool {
	lease := g.config.Lease
	hasStopped := witness.IsReleased || !g.isOnOtherCopy(witness)
	isInLog := witness.History == lease.History && hasStopped && g.hasCommitsOf(witness, g.initialCommit)
	return g.hasLease() && (isInLog || witness.Version <= lease.SeedVersion)
}

// isOnOtherCopy reports whether witness has an entry that this node's bucket lacks. Those of its earlier owners precede the claim.
func (g *Guard) isOnOtherCopy(witness Witness) bool {
	lease := g.config.Lease
	return witness.History == lease.History && (witness.hasForeignClaim || witness.LogIndex > 0 && witness.LogIndex >= lease.ClaimIndex)
}

// markForeignClaims sets hasForeignClaim in those of witnesses that equal the highest, where the indexes alone suggest an earlier owner of this bucket.
// The heartbeats of a copy may have overtaken the original's log. It reads the bucket, and does not require the lock.
func (g *Guard) markForeignClaims(ctx context.Context, witnesses []Witness) {
	lease, highest := g.config.Lease, slices.MaxFunc(append([]Witness{{}}, witnesses...), compareWitnesses)
	claim := highest.Claim
	if lease.LacksEntry == nil || claim.Nonce == 0 || highest.Process == g.process || highest.History != lease.History || g.isOnOtherCopy(highest) {
		return
	}
	if known := g.foreignClaim.Load(); known != nil && *known == claim || lease.LacksEntry(ctx, claim.Index, claim.Nonce) {
		g.foreignClaim.Store(&claim)
		for index := range witnesses {
			witnesses[index].hasForeignClaim = witnesses[index].Claim == claim
		}
	}
}

// isOnNewCopy reports whether the publisher of witness has taken its generation with the lease of a copy of this node's bucket,
// and has no commit of its own or has only just started. In the bucket itself, no claim follows that of a lease which is still held.
func (g *Guard) isOnNewCopy(witness Witness) bool {
	lease := g.config.Lease
	isCopyOfOwnEntries := lease.GetLastIndex != nil && lease.ClaimIndex < witness.ClaimIndex && witness.ClaimIndex <= lease.GetLastIndex()
	// Both nodes have then confirmed calls for equally long, and the copy's stale message names its own.
	hasJustStarted := !g.verified.time.IsZero() && time.Since(g.verified.time) < g.periods.silence
	return isCopyOfOwnEntries && witness.History == lease.History && (hasJustStarted || g.hasCommitsOf(witness, uint64(g.config.Disk.GetLastCommit())))
}

// getClaimIndex returns Witness.ClaimIndex.
func (g *Guard) getClaimIndex() uint64 {
	if g.leaseGeneration == 0 || g.leaseGeneration != g.state.Version.getGeneration() {
		return 0
	}
	return g.config.Lease.ClaimIndex
}

// hasCommitsOf reports whether the keystore has the commit of witness up to lastCommit, as far as the terms tell.
func (g *Guard) hasCommitsOf(witness Witness, lastCommit uint64) bool {
	// A bucket that was restored from an older copy gives the same numbers to other commits.
	commit := witness.getLastCallCommit()
	term := g.findTerm(commit)
	return commit <= lastCommit && (term == witness.Term || term == 0 || witness.Term == 0)
}

// hasLostOwnCommits reports whether the bucket lacks commits that this disk has published. A keystore
// that is lost or damaged is restored from the bucket, and the state beside it keeps its later version.
func (g *Guard) hasLostOwnCommits() bool {
	isOwnGeneration := g.latest.Version.getGeneration() == g.state.Version.getGeneration()
	return g.hasLease() && !g.hasRead && isOwnGeneration && !g.isInBucket(g.latest) && !g.hasCommitsOf(g.latest, g.initialCommit)
}

// judgeLatest compares the disk with the highest witness of another process.
func (g *Guard) judgeLatest() error {
	own, latest := g.state.Version, g.latest
	// Two copies of a disk that start together publish the same versions. The one with the lower process number yields.
	isTwin := latest.Version == own && g.hasPublished
	// A renewal repeats the version with the current commit. Once the node runs, that commit may be a copy's.
	lacksCommits := !g.hasRead && latest.Version == own && latest.Renewal > 0 && latest.Commit > g.initialCommit
	isAhead := latest.Version > own || lacksCommits || g.hasLostOwnCommits() || isTwin && latest.Process > g.process
	isInBucket := g.isInBucket(latest)
	// Another node of the bucket has been synced or resumed.
	hasBucketCaughtUp := g.state.StaleHistory != "" && isInBucket && !g.isOnOtherCopy(latest) && latest.Version > g.state.StaleVersion
	hasLaterGeneration := own > 0 && latest.Version.getGeneration() > own.getGeneration()
	switch {
	case g.state.Cause == "" && isAhead && isInBucket, hasBucketCaughtUp:
		// The ledger is that of the previous owner.
		if err := g.claimIdentity(false); err != nil {
			return err
		}
		g.leaseGeneration = g.state.Version.getGeneration()
	case g.state.Cause == "" && (isTwin && !isAhead || isAhead && g.isOnNewCopy(latest)):
		return g.claimWithoutLedger()
	case isAhead && (hasLaterGeneration || g.hasPublished) || (isAhead || g.state.Cause != "") && g.changeCount > 0:
		g.hasPendingSync = false
		g.markStale(CauseSuperseded)
	case g.state.Cause != "":
		g.markStale(g.state.Cause)
	case isAhead:
		g.markStale(CauseBehind)
	}
	return nil
}
