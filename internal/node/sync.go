package node

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// SyncOptions configures SyncKeys. The zero value guards against truncated input.
type SyncOptions struct {
	// AllowEmpty accepts input without keys, which removes every saved key.
	AllowEmpty bool
	// AllowShrink accepts input that removes more than half of the saved keys, and more than 1,000.
	// It also lets the sync remove the keys of datasets that disk damage has lost.
	AllowShrink bool
	// DryRun changes nothing, and returns what the sync would change. The guards apply as usual.
	DryRun bool
	// AddOnInputError saves the new keys that the input yielded before an error. Nothing is removed, and the call returns that error.
	AddOnInputError bool
	// ID, unless empty, is unique to this sync. With Restart, it names a sync that a failover of the node's bucket has
	// interrupted. That sync then starts again, or fails with ErrSyncStartLost if a provide, a remove, a denial or another sync has followed its first start.
	ID      string
	Restart bool

	// removesFirst keeps a backlog or a refusal of the new keys from delaying the removals.
	removesFirst bool
	// requestedAt is reconcile.Attempt.RequestedAt.
	requestedAt time.Time
	// approve, unless nil, replaces the guards.
	approve func(planned SyncResult) error
}

// Sync is SyncKeys with AddOnInputError, and without the guards against truncated input.
func (n *Node) Sync(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) (SyncResult, error) {
	return n.SyncKeys(ctx, keys, SyncOptions{AllowEmpty: true, AllowShrink: true, AddOnInputError: true, removesFirst: true})
}

// SyncKeys replaces the saved set with keys, which may be unsorted and have repeats, in bounded memory.
func (n *Node) SyncKeys(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options SyncOptions) (result SyncResult, err error) {
	var inputErr error
	input := func(yield func([]byte, error) bool) {
		for key, err := range filterKeys(keys, &result.Skipped) {
			if err != nil && options.AddOnInputError {
				inputErr = err
				return
			} else if !yield(key, err) {
				return
			}
		}
	}
	err = n.runWrite(ctx, write{kind: writeCatchUp, isStreaming: true}, func(ctx context.Context, w *write) error {
		counts, err := n.runSync(ctx, w, options, &inputErr, w.gateInput(ctx, input))
		result.Added, result.Removed, result.Unchanged, result.Held, result.Denied = counts.Added, counts.Removed, counts.Unchanged, counts.Held, counts.Denied
		return cmp.Or(inputErr, err)
	})
	// A sync does not bring datasets up to date.
	if err == nil && !options.DryRun && n.store.Usage().Datasets == 0 {
		n.recordCompleteSync(ctx)
	}
	return result, err
}

// filterKeys validates keys, and drops and counts the identity multihashes.
func filterKeys(keys iter.Seq2[multihash.Multihash, error], skippedCount *int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for key, err := range keys {
			if err == nil {
				err = ValidateKey(key)
			}
			if err == nil && isIdentity(key) {
				*skippedCount++
			} else if !yield(key, err) {
				return
			}
		}
	}
}

// prependCheck returns keys, or the error of check, which runs once the keystore has started the call and asks for keys.
func prependCheck(keys iter.Seq2[[]byte, error], check func() error) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if err := check(); err != nil {
			yield(nil, err)
			return
		}
		keys(yield)
	}
}

// runSync plans and applies a sync. If keys sets *inputErr, it only adds.
func (n *Node) runSync(ctx context.Context, w *write, options SyncOptions, inputErr *error, keys iter.Seq2[[]byte, error]) (reconcile.Result, error) {
	plan, err := n.store.Reconciler().Plan(ctx, keys, reconcile.Attempt{ID: options.ID, IsRestart: options.Restart, RequestedAt: options.requestedAt})
	if err != nil {
		return reconcile.Result{}, err
	}
	defer plan.Close()
	if !options.AllowShrink {
		plan.KeepOrphanedKeys()
	}
	planned, isIncomplete := plan.CountKeys(), *inputErr != nil
	if isIncomplete {
		planned.Removed, planned.Held = 0, 0
	} else if options.approve != nil {
		err = options.approve(SyncResult{Added: planned.Added, Removed: planned.Removed, Unchanged: planned.Unchanged, Held: planned.Held, Denied: planned.Denied})
	} else {
		err = plan.CheckGuards(options.getGuards())
	}
	if err != nil || options.DryRun {
		return planned, err
	}
	admit := func(ctx context.Context, newKeyCount int, applied reconcile.Result) error {
		// Keys that replace removed ones need no capacity.
		growth := min(max(applied.Added+int64(newKeyCount)-applied.Removed, 0), int64(newKeyCount))
		_, err := w.reserved.waitForAdmission(ctx, capacity.Request{KeyCount: int(growth)}, func() {})
		return err
	}
	applied, err := w.applySync(ctx, plan, reconcile.ApplyOptions{Admit: admit, Release: w.reserved.release, KeepUnlisted: isIncomplete, RemoveFirst: w.needsRemovalsFirst(ctx, planned, options)})
	w.refusedKeyCount = int(planned.Added - applied.Added)
	return applied, err
}

// needsRemovalsFirst reports whether options ask for that order, or the result
// of a sync fits the node and its new keys do not fit beside those that it removes.
func (w *write) needsRemovalsFirst(ctx context.Context, planned reconcile.Result, options SyncOptions) bool {
	exceedsCapacity := func(keyCount int64) bool {
		return keyCount > 0 && errors.Is(w.reserved.checkAdmission(ctx, int(keyCount)), ErrCapacity)
	}
	if planned.Removed == 0 {
		return false
	}
	return options.removesFirst || !exceedsCapacity(planned.Added-planned.Removed) && (w.node.store.Usage().Overloaded || exceedsCapacity(planned.Added))
}
