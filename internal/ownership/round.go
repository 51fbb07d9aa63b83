package ownership

import (
	"context"
	"time"
)

// releaseTimeout bounds the last publication, which delays a clean stop.
const releaseTimeout = 2 * time.Second

// periods is the timing of a Guard. Only the monotonic clock is read.
type periods struct {
	// heartbeat is the time between two publications to the closest holders, and fullRound between two lookups.
	heartbeat, fullRound time.Duration
	// silence is how long a witness must stay unchanged for its publisher to count as stopped.
	silence time.Duration
	// firstReadTimeout bounds how long announcing waits for the first read.
	firstReadTimeout time.Duration
}

func computePeriods(interval time.Duration) periods {
	heartbeat := min(max(interval/44, 50*time.Millisecond), 10*time.Second)
	return periods{
		heartbeat:        heartbeat,
		fullRound:        max(min(interval/22, time.Hour), 60*heartbeat),
		silence:          max(4*heartbeat, 3*time.Second),
		firstReadTimeout: min(max(interval/1320, 3*time.Second), time.Minute),
	}
}

// observation is what the reads of one process have shown.
type observation struct {
	hasRead bool
	// latest is the highest witness of another process, and changedAt the end of the read that first returned it.
	latest    Witness
	changedAt time.Time
	// changeCount counts the changes of latest that its publisher followed by no release, after the first one.
	changeCount int
	// isOwnerSilent tells that latest is absent or released, or was the same for periods.silence.
	isOwnerSilent bool
}

// runRounds reads and publishes until ctx ends.
func (g *Guard) runRounds(ctx context.Context) {
	retryDelay := g.periods.heartbeat / 32
	for {
		delay := g.periods.heartbeat
		err := g.runLocked(ctx, func() error {
			err := g.runRound(ctx, false)
			if !g.hasRead {
				delay, retryDelay = retryDelay, min(2*retryDelay, delay)
			}
			return err
		})
		if err != nil {
			g.config.Logger.Debug("witness round failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// runRound reads the witness, and then publishes the next one unless the node is stale.
func (g *Guard) runRound(ctx context.Context, isLast bool) error {
	if check := g.config.Lease.Check; check != nil && check() != nil {
		return check()
	}
	isFull := !time.Now().Before(g.nextFullRound) || g.hasPendingSync
	if err := g.readWitness(ctx, isFull); err != nil {
		return err
	}
	if g.hasPendingSync && g.state.isEndedBySync() && g.isOwnerSilent {
		if err := g.claimIdentity(); err != nil {
			return err
		}
	}
	// A copy of a running node's disk looks like that node after a crash. Its publication would make the original stale.
	mayBeCopy := !g.hasPublished && !g.isOwnerSilent && g.state.Version.getGeneration() == g.latest.Version.getGeneration()
	if g.state.Cause != "" || mayBeCopy && g.config.Lease.History == "" {
		return nil
	}
	return g.publishWitness(ctx, isFull || isLast || !g.hasPublished, isLast)
}

// readWitness makes the node stale if a witness is ahead of its disk.
func (g *Guard) readWitness(ctx context.Context, isFull bool) error {
	startedAt := time.Now()
	witnesses, err := g.config.Registry.Read(ctx, isFull)
	for _, witness := range witnesses {
		if witness.Process != g.process && witness.Version > g.latest.Version {
			if g.hasRead && !witness.IsReleased {
				g.changeCount++
			}
			g.latest, g.changedAt = witness, time.Now()
		}
	}
	g.isOwnerSilent = err == nil && (g.latest.Version == 0 || g.latest.IsReleased || startedAt.Sub(g.changedAt) >= g.periods.silence)
	if judgeErr := g.judgeLatest(); judgeErr != nil {
		return judgeErr
	}
	if err != nil {
		// The holders may be gone. A network without a value store has none, and is asked again only in the next full round.
		if g.latest.Version > 0 || g.hasPublished {
			g.nextFullRound = time.Time{}
		}
		return err
	}
	if g.hasRead = true; isFull {
		g.nextFullRound = time.Now().Add(g.periods.fullRound)
	}
	g.gate.endInitialWait()
	return nil
}

// judgeLatest compares the disk with the highest witness of another process.
func (g *Guard) judgeLatest() error {
	own, latest, lease := g.state.Version, g.latest, g.config.Lease
	// Two copies of a disk that start together publish the same versions. The one with the lower process number yields.
	isTwin := latest.Version == own && g.hasPublished
	isAhead := latest.Version > own || isTwin && latest.Process > g.process
	isInBucket := lease.History != "" && (latest.History == lease.History || latest.Version <= lease.SeedVersion)
	hasLaterGeneration := own > 0 && latest.Version.getGeneration() > own.getGeneration()
	switch {
	case g.state.Cause == "" && (isAhead && isInBucket || isTwin && !isAhead):
		return g.claimIdentity()
	case isAhead && (hasLaterGeneration || g.hasPublished || g.changeCount > 0):
		g.hasPendingSync = false
		g.markStale(CauseSuperseded)
	case g.state.Cause != "":
		g.markStale(g.state.Cause)
	case isAhead:
		g.markStale(CauseBehind)
	}
	return nil
}

func (g *Guard) publishWitness(ctx context.Context, isFull, isLast bool) error {
	next := g.state
	next.Version, next.Commit = next.Version+1, g.config.Disk.GetSyncedCommit()
	if err := next.write(g.config.Directory); err != nil {
		return err
	}
	g.state = next
	err := g.config.Registry.Publish(ctx, Witness{
		Version: next.Version, Commit: next.Commit, Process: g.process,
		IsReleased: isLast, HasCatalog: g.hasCatalog(), History: g.config.Lease.History,
	}, isFull)
	g.hasPublished = g.hasPublished || err == nil
	return err
}
