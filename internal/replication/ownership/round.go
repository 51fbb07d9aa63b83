package ownership

import (
	"cmp"
	"context"
	"errors"
	"time"
)

const (
	// releaseTimeout bounds the last publication, which delays a clean stop, and the one that delays a lower connection cap.
	releaseTimeout = 2 * time.Second
	// callTimeout bounds how long a call waits for a read or a publication. It exceeds the default dial timeout.
	callTimeout = 15 * time.Second
	// lookupTimeout replaces callTimeout during a lookup that no other has preceded, which a low dial rate prolongs.
	lookupTimeout = 2 * time.Minute
)

// periods is the timing of a Guard. Only the monotonic clock is read.
type periods struct {
	// heartbeat is the time between two publications to the closest holders, and fullRound between two lookups.
	// fullRound bounds the age of the saved holders, so it follows the interval, which operators shorten where peers depart sooner.
	heartbeat, fullRound time.Duration
	// minLookupDelay is the shortest time from a conclusive lookup to one that Reading.NeedsLookup asks for.
	minLookupDelay time.Duration
	// silence is how long a witness must stay unchanged for its publisher to count as stopped.
	silence time.Duration
	// queuedSilence replaces silence for a node whose heartbeats wait for its only connection. At the default interval it lasts for 8 transfers.
	queuedSilence time.Duration
	// firstReadTimeout bounds how long a node with a Lease waits for the first read before it announces.
	firstReadTimeout time.Duration
	// departureTimeout is how long lookups must converge without a majority for the missing peers to count as departed.
	departureTimeout time.Duration
	// minorityTimeout replaces departureTimeout for verifying a disk by the latest witness. It is at most half of the grace, unless silence is longer.
	minorityTimeout time.Duration
	// stragglerTimeout is how long the first lookup waits for its pending queries once its responses are sufficient.
	stragglerTimeout time.Duration
}

func computePeriods(interval time.Duration) periods {
	heartbeat := min(max(interval/44, 50*time.Millisecond), 10*time.Second)
	silence, minLookupDelay := max(4*heartbeat, 3*time.Second), 6*heartbeat
	return periods{
		heartbeat:        heartbeat,
		fullRound:        max(min(interval/22, time.Hour), minLookupDelay),
		minLookupDelay:   minLookupDelay,
		silence:          silence,
		queuedSilence:    max(6*silence, interval/330),
		firstReadTimeout: min(max(interval/1320, 3*time.Second), time.Minute),
		minorityTimeout:  max(min(interval/22, 5*time.Minute), silence),
		departureTimeout: max(30*heartbeat, 10*time.Second),
		stragglerTimeout: heartbeat / 8,
	}
}

// signal holds at most one notification.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) reset() {
	select {
	case <-s:
	default:
	}
}

// waitAtMost waits for a notification or for timeout, and returns false if ctx has ended. s may be nil.
func (s signal) waitAtMost(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-s:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}

func sleep(ctx context.Context, duration time.Duration) bool {
	return signal(nil).waitAtMost(ctx, duration)
}

// runRounds runs the full rounds until ctx ends. They may wait for connections and dials, so the heartbeats run beside them.
func (g *Guard) runRounds(ctx context.Context) {
	retryDelay, lookupDelay := g.periods.heartbeat/32, g.periods.minLookupDelay
	quorumTimeout := g.periods.minLookupDelay
	for ctx.Err() == nil {
		g.needsLookup.Store(false)
		if !g.runRound(ctx, true, false) {
			if g.waitForRetry(ctx, retryDelay, quorumTimeout) {
				quorumTimeout = min(2*quorumTimeout, g.periods.departureTimeout)
			}
			retryDelay = min(2*retryDelay, g.periods.heartbeat)
			continue
		}
		retryDelay, quorumTimeout = g.periods.heartbeat/32, g.periods.minLookupDelay
		g.lookupRequested.reset()
		// The delay doubles, so that a holder that always fails costs few lookups.
		if elapsed := g.waitForNextLookup(ctx, lookupDelay); g.needsLookup.Load() && elapsed < 2*lookupDelay {
			lookupDelay = min(2*lookupDelay, g.periods.fullRound)
		} else {
			lookupDelay = g.periods.minLookupDelay
		}
	}
}

// waitForRetry waits for retryDelay or a pause after an inconclusive lookup. A lookup redials every unreachable peer, so a node for
// which nothing waits also waits until a missing holder answers, for at most quorumTimeout. It reports whether that timeout expired.
func (g *Guard) waitForRetry(ctx context.Context, retryDelay, quorumTimeout time.Duration) (hasExpired bool) {
	for startedAt := time.Now(); time.Since(startedAt) < quorumTimeout; retryDelay = g.periods.heartbeat {
		g.pauseEnded.waitAtMost(ctx, retryDelay)
		var isOwner bool
		err := g.runLocked(ctx, func() error {
			isOwner = (g.hasRead || g.hasClaimed) && g.Check(ActionConfirm) == nil
			return cmp.Or(ctx.Err(), g.Check(ActionAnswer))
		})
		if err != nil || !isOwner || g.config.Registry.MayQuorumHaveReturned(ctx) {
			return false
		}
	}
	return true
}

// waitForNextLookup waits for periods.fullRound, for lookupRequested or a pause, or for
// lookupDelay if a read has asked for a lookup. It returns the time that it waited.
func (g *Guard) waitForNextLookup(ctx context.Context, lookupDelay time.Duration) (elapsed time.Duration) {
	for startedAt := time.Now(); elapsed < g.periods.fullRound && (elapsed < lookupDelay || !g.needsLookup.Load()); elapsed = time.Since(startedAt) {
		select {
		case <-time.After(g.periods.heartbeat):
			continue
		case <-ctx.Done():
		case <-g.lookupRequested:
		case <-g.pauseEnded:
		}
		break
	}
	return elapsed
}

// runHeartbeats reads from and publishes to the closest holders until ctx ends.
func (g *Guard) runHeartbeats(ctx context.Context) {
	for sleep(ctx, g.periods.heartbeat) && g.runLocked(ctx, g.endOverlap) == nil {
		if !g.runRound(ctx, false, false) {
			g.lookupRequested.notify()
		}
	}
}

// watchForPauses starts a full round after each pause of the process, in which another machine may have taken the identity.
func (g *Guard) watchForPauses(ctx context.Context) {
	for sleep(ctx, g.pauseThreshold/4) {
		if g.recordTick() {
			g.pauseEnded.notify()
		}
	}
}

// runRound reads the witness, and then publishes the next one unless the node is stale. It reports whether the read was conclusive.
func (g *Guard) runRound(ctx context.Context, isFull, isLast bool) (isConclusive bool) {
	if g.Check(ActionAnswer) != nil {
		return false
	}
	err := g.readWitness(ctx, isFull, func(readErr error) error {
		isConclusive = readErr == nil
		switch mayClaim := g.hasHeartbeatTimedOut && g.isSyncSufficient(); {
		case mayClaim && isFull:
			return g.claimWithoutLedger()
		case mayClaim:
			g.lookupRequested.notify()
		case errors.Is(readErr, errNoQuorum):
			return nil // An owner publishes to the peers that it reaches.
		}
		return readErr
	})
	if err == nil {
		err = g.publishWitness(ctx, isFull || isLast, isLast)
	}
	if err != nil {
		g.config.Logger.Debug("witness round failed", "error", err)
	}
	return isConclusive
}

// readWitness reads and applies the witness, and then calls decide with the lock still held. readErr is nil after a conclusive read.
func (g *Guard) readWitness(ctx context.Context, isFull bool, decide func(readErr error) error) error {
	start := readStart{time.Now(), g.config.Disk.GetSyncedCommit()}
	reading, readErr := g.config.Registry.Read(ctx, isFull, *g.holders.Load())
	if reading.NeedsLookup {
		g.needsLookup.Store(true)
	}
	g.markForeignClaims(ctx, reading.Witnesses)
	return g.runLocked(ctx, func() error {
		// After the loss of the lease, a successor's witness says nothing about the bucket.
		if err := cmp.Or(ctx.Err(), g.Check(ActionAnswer)); err != nil {
			return err
		} else if err := g.applyReading(start, isFull, reading, readErr); err != nil {
			return err
		}
		return decide(readErr)
	})
}
