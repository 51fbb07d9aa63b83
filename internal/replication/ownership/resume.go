package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

var errUndecided = errors.New("the previous owner's witness is too recent")

// Resume ends staleness, and reports whether the node was stale. Without takeOver it first waits until the previous owner has been
// silent, and fails with ErrOwnerActive if that one publishes or the read is inconclusive. takeOver also ends the wait for the first read.
func (g *Guard) Resume(ctx context.Context, takeOver bool) (wasStale bool, err error) {
	wasStale = g.GetStaleness() != nil
	hasClaimed, err := g.claimWhenFree(ctx, takeOver, g.mayBeStale)
	return wasStale || hasClaimed, err
}

// RecordSync ends the staleness that a completed sync heals, also one that the first read has yet to
// show. It waits like Resume. If ctx ends or the read is inconclusive, a later round ends the staleness.
func (g *Guard) RecordSync(ctx context.Context) {
	if g.Check(ActionConfirm) == nil {
		return
	}
	_ = g.runLocked(context.WithoutCancel(ctx), func() error {
		g.hasPendingSync, g.syncedAt = g.mayBeStale(), time.Now()
		return nil
	})
	_, err := g.claimWhenFree(ctx, false, func() bool { return g.hasPendingSync && g.state.isEndedBySync() && !g.lacksLaterCalls() })
	if checkErr := g.Check(ActionConfirm); checkErr != nil {
		g.config.Logger.Warn("node announces nothing after the sync: "+checkErr.Error(), "error", err)
	}
}

// mayBeStale reports whether the node is stale or waits for its first conclusive read. It requires the lock.
func (g *Guard) mayBeStale() bool {
	return g.state.Cause != "" || !g.hasRead && !g.hasClaimed && g.Check(ActionConfirm) != nil
}

// isSyncSufficient reports whether the node is stale only until the previous owner is silent. It requires the lock.
func (g *Guard) isSyncSufficient() bool {
	// A witness that is first read long after the sync may be that of calls which the sync's list lacks.
	return g.hasPendingSync && g.state.Cause != "" && g.state.isEndedBySync() && g.changedAt.Sub(g.syncedAt) <= lookupTimeout && !g.lacksLaterCalls()
}

// lacksLaterCalls reports whether the witness has a commit that its publisher first saw after the last sync. The two clocks
// may differ, so this only adds to the checks that need no clock. It requires the lock.
func (g *Guard) lacksLaterCalls() bool {
	return g.changedAt.After(g.syncedAt) && g.latest.CommitTime > g.syncedAt.UnixMilli()
}

// claimWithoutLedger is claimIdentity for a disk whose ledger may list records that another machine has deleted.
// The ledger is discarded first, so that no crash leaves the claim with it. It requires the lock.
func (g *Guard) claimWithoutLedger() error {
	// A node that is not stale restarts with its ledger whether or not it claims. Its next checkpoint retries the write.
	if g.config.DiscardLedger != nil {
		if err := g.config.DiscardLedger(); err != nil && g.state.Cause != "" {
			return fmt.Errorf("discard the ledger of the stale disk: %w", err)
		}
	}
	mayOverlap := g.state.Cause != "" && !g.hasHeartbeatTimedOut && g.latest.Version != 0 && !g.latest.IsReleased
	return g.claimIdentity(mayOverlap)
}

// endOverlap leaves StateOverlapping once the machine that was taken over has had the time to read the new witness. It requires the lock.
func (g *Guard) endOverlap() error {
	if g.state.HasOverlap && min(time.Since(g.changedAt), time.Since(g.startedAt)) >= max(g.periods.silence, g.latest.Silence) {
		g.state.HasOverlap = false // The next publication saves the state.
		g.leave(StateOverlapping)
	}
	return nil
}

// claimWhenFree claims the identity once no other process publishes under it. It returns
// without a claim when isRequired, which is called with the lock held, returns false.
func (g *Guard) claimWhenFree(ctx context.Context, takeOver bool, isRequired func() bool) (hasClaimed bool, err error) {
	claim := func() error {
		err := g.claimWithoutLedger()
		hasClaimed = err == nil
		return err
	}
	err = g.runLocked(ctx, func() error {
		if !isRequired() {
			return nil
		} else if g.config.Registry == nil {
			return claim()
		}
		return errUndecided
	})
	initialChangeCount := -1
	for delay := time.Duration(0); errors.Is(err, errUndecided); delay = g.periods.silence / 8 {
		if !sleep(ctx, delay) {
			return false, ctx.Err()
		}
		err = g.readWitness(ctx, true, func(readErr error) error {
			if initialChangeCount < 0 {
				initialChangeCount = g.changeCount
			}
			switch {
			case !isRequired():
				return nil
			case takeOver || g.hasHeartbeatTimedOut:
				return claim()
			case readErr != nil || g.isTie:
				return fmt.Errorf(`%w: its witness cannot be read (%w); retry, or use "keysweep resume --take-over"`, ErrOwnerActive, cmp.Or(readErr, errNoQuorum))
			case g.changeCount > initialChangeCount:
				return fmt.Errorf(`%w: it still publishes; stop it, or use "keysweep resume --take-over" to make it stale`, ErrOwnerActive)
			}
			return errUndecided
		})
	}
	if hasClaimed && g.config.Registry != nil {
		if err := g.publishWitness(ctx, true, false); err != nil {
			g.config.Logger.Warn("cannot publish the new generation yet", "error", err)
		}
	}
	return hasClaimed, err
}
