package reconcile

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// recentCallLifetime is how long before its start a sync may have been requested, if calls were confirmed in between. It covers the move of a shard.
const recentCallLifetime = 5 * time.Second

// recentCalls holds the keys of the last calls, which win over a sync that was requested before them. It changes only within or between commits.
type recentCalls struct {
	calls []recentCall
	// unknownUntil is the last time at which a call that calls lacks may have been confirmed.
	unknownUntil time.Time
}

type recentCall struct {
	committedAt time.Time
	overrides   []override
}

// RecordCall notes a Put or a Delete for Attempt.RequestedAt. It is called after its commit, before the next one and before its confirmation.
func (r *Reconciler) RecordCall(operation catalog.Operation, keys memtable.SortedRun) {
	call, recent := recentCall{time.Now(), make([]override, keys.Len())}, &r.recent
	for index := range call.overrides {
		call.overrides[index] = override{keys.Position(index), computeFingerprint(r.seed, keys.Key(index)), operation == catalog.DeleteKeys}
	}
	for ; len(recent.calls) > 0 && call.committedAt.Sub(recent.calls[0].committedAt) > recentCallLifetime; recent.calls = recent.calls[1:] {
		recent.unknownUntil, recent.calls[0] = recent.calls[0].committedAt, recentCall{}
	}
	recent.calls = append(recent.calls, call)
}

// RecordReplicatedCommit notes that another replica has made a commit, and so may have confirmed a call, at an unknown earlier time.
func (r *Reconciler) RecordReplicatedCommit() { r.recent = recentCalls{unknownUntil: time.Now()} }

// overridePlan makes the calls since requestedAt win over plan, and reports whether there are any. It fails if it does not know them all.
func (c *recentCalls) overridePlan(plan *Plan, requestedAt time.Time) (hasCalls bool, err error) {
	if requestedAt.IsZero() {
		return false, nil
	} else if requestedAt.Before(c.unknownUntil) {
		return false, ErrStartLost
	}
	filter := CommitFilter{plan: plan}
	for _, call := range slices.Backward(c.calls) {
		if !call.committedAt.After(requestedAt) {
			break
		}
		hasCalls = true
		for _, committed := range call.overrides {
			filter.saveOverride(committed)
		}
	}
	return hasCalls, nil
}
