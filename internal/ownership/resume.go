package ownership

import (
	"context"
	"errors"
	"fmt"
	"time"
)

var errUndecided = errors.New("the previous owner's witness is too recent")

// Resume ends staleness, and reports whether the node was stale. Without takeOver it first waits
// until the previous owner has been silent, and fails with ErrOwnerActive if that one publishes or no peer answers.
func (g *Guard) Resume(ctx context.Context, takeOver bool) (wasStale bool, err error) {
	wasStale = g.GetStaleness() != nil
	return wasStale, g.claimWhenFree(ctx, takeOver, func() bool { return g.state.Cause != "" })
}

// RecordSync ends the staleness that a completed sync heals. It waits like Resume. If
// ctx ends or no peer answers, a later round ends the staleness.
func (g *Guard) RecordSync(ctx context.Context) {
	err := g.claimWhenFree(ctx, false, func() bool {
		g.hasPendingSync = g.state.Cause != "" && g.state.isEndedBySync()
		return g.hasPendingSync
	})
	if staleness := g.GetStaleness(); staleness != nil {
		g.config.Logger.Warn("node is still stale after the sync: "+staleness.Message, "error", err)
	}
}

// claimWhenFree claims the identity once no other process publishes under it. It returns nil
// without a claim when isRequired, which is called with the lock held, returns false.
func (g *Guard) claimWhenFree(ctx context.Context, takeOver bool, isRequired func() bool) error {
	if g.GetStaleness() == nil {
		return nil
	}
	initialChangeCount := -1
	for {
		err := g.runLocked(ctx, func() error {
			if !isRequired() {
				return nil
			} else if g.config.Registry == nil {
				return g.claimIdentity()
			}
			readErr := g.readWitness(ctx, true)
			if initialChangeCount < 0 {
				initialChangeCount = g.changeCount
			}
			switch {
			case ctx.Err() != nil || !isRequired():
				return ctx.Err()
			case takeOver || g.isOwnerSilent:
				return g.claimAndPublish(ctx)
			case readErr != nil:
				return fmt.Errorf(`%w: its witness cannot be read (%w); retry, or use "keysweep resume --take-over"`, ErrOwnerActive, readErr)
			case g.changeCount > initialChangeCount:
				return fmt.Errorf(`%w: it still publishes; stop it, or use "keysweep resume --take-over" to make it stale`, ErrOwnerActive)
			}
			return errUndecided
		})
		if !errors.Is(err, errUndecided) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(g.periods.silence / 8):
		}
	}
}

func (g *Guard) claimAndPublish(ctx context.Context) error {
	if err := g.claimIdentity(); err != nil {
		return err
	}
	if err := g.publishWitness(ctx, true, false); err != nil {
		g.config.Logger.Warn("cannot publish the new generation yet", "error", err)
	}
	return nil
}
