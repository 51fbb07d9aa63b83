package node

import (
	"context"

	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// applySync applies plan, in the order that FirstSyncOptions.AfterRemovals requires.
func (w *write) applySync(ctx context.Context, plan *reconcile.Plan, options reconcile.ApplyOptions) (reconcile.Result, error) {
	n := w.node
	if n.firstSync.AfterRemovals == nil {
		return plan.Apply(ctx, options)
	}
	admit := options.Admit
	options.RemoveFirst = true
	options.Admit = func(ctx context.Context, keyCount int, applied reconcile.Result) error {
		if !options.KeepUnlisted {
			n.firstSync.AfterRemovals()
		} else if n.guard.IsInState(ownership.StateDelayed) {
			// A backlog does not drain before a complete sync, which waiting would prevent.
			if err := w.reserved.checkAdmission(ctx, keyCount); err != nil {
				return err
			}
		}
		return admit(ctx, keyCount, applied)
	}
	applied, err := plan.Apply(ctx, options)
	// A full disk refuses new keys before Admit is called.
	if hasRemoved := err == nil || applied.Removed >= plan.CountKeys().Removed; hasRemoved && !options.KeepUnlisted {
		n.firstSync.AfterRemovals()
	}
	return applied, err
}
