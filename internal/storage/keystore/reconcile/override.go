package reconcile

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
)

// fingerprint stands for a key at a known position during one sync: fingerprintTag and a 64-bit hash with a secret seed.
type fingerprint [9]byte

// override is a key that a Put, a Delete or a Deny has named during a sync, and that the sync must leave alone.
type override struct {
	position    keyspace.Position
	fingerprint fingerprint
	isDeletion  bool
}

// overrideSet holds the overrides that one pass of a sync over the partitions must respect. It changes only within or between commits.
type overrideSet struct {
	// waiting holds the overrides of each partition that the pass has not reached. The pass itself skips those keys.
	waiting partitionSorters
	// recent holds the later overrides of each partition that the pass has reached. The committer skips
	// those keys. It is nil for a partition whose changes are all committed.
	recent [base.PartitionCount]map[override]struct{}
	// reachedCount is 1 more than the pass's current partition.
	reachedCount int
}

func (o *overrideSet) add(index base.Partition, added override) {
	if int(index) >= o.reachedCount {
		_ = o.waiting[index].Add(added.position, added.fingerprint[:]) // After an error the override stays in memory.
	} else if o.recent[index] != nil {
		o.recent[index][added] = struct{}{}
	}
}

// enterPartition moves the pass that respects set to a later partition, and returns the earlier overrides there.
func (p *Plan) enterPartition(set *overrideSet, index base.Partition) *extsort.Iterator {
	p.core.RunBetweenCommits(func() { set.reachedCount, set.recent[index] = int(index)+1, map[override]struct{}{} })
	return set.waiting[index].Iterate()
}

// iterateOverrides returns the overrides so far in a partition that the pass has not reached.
func (p *Plan) iterateOverrides(set *overrideSet, index base.Partition) (overrides *extsort.Iterator) {
	p.core.RunBetweenCommits(func() { overrides = set.waiting[index].Iterate() })
	return overrides
}

// dropPassedOverrides frees the overrides of the partitions before the current one, after a commit of the pass.
func (p *Plan) dropPassedOverrides(set *overrideSet) {
	p.core.RunBetweenCommits(func() { clear(set.recent[:set.reachedCount-1]) })
}

// CommitFilter makes the calls of one commit win over a sync.
type CommitFilter struct {
	plan *Plan
	// pending is the overrides of this commit, which count beyond it only if it succeeds.
	pending map[override]struct{}
}

// StartCommit returns the filter of a commit, or nil outside a sync. No other commit may run until this one has ended.
func (r *Reconciler) StartCommit() *CommitFilter {
	if plan := r.active.Load(); plan != nil {
		return &CommitFilter{plan: plan, pending: map[override]struct{}{}}
	}
	return nil
}

func (f *CommitFilter) selectSet(o override) *overrideSet {
	if o.isDeletion {
		return &f.plan.deleted
	}
	return &f.plan.provided
}

// AllowChange reports whether operation may change key. It notes key if the operation overrides the sync.
func (f *CommitFilter) AllowChange(operation catalog.Operation, isFromSync bool, position keyspace.Position, key []byte) bool {
	isDeletion := operation == catalog.DeleteKeys || operation == catalog.DenyKeys
	if isFromSync {
		opposite := override{position, f.plan.computeFingerprint(key), !isDeletion}
		_, isPending := f.pending[opposite]
		_, isSaved := f.selectSet(opposite).recent[f.plan.config.Layout.LocatePartition(position)][opposite]
		return !isPending && !isSaved
	}
	// A new key needs an override too: its sequence does not tell a Put from a Resend.
	if operation.OverridesSync() {
		f.pending[override{position, f.plan.computeFingerprint(key), isDeletion}] = struct{}{}
	}
	return true
}

// SaveOverrides is called once the commit has succeeded.
func (f *CommitFilter) SaveOverrides() {
	for committed := range f.pending {
		f.saveOverride(committed)
	}
}

func (f *CommitFilter) saveOverride(committed override) {
	f.selectSet(committed).add(f.plan.config.Layout.LocatePartition(committed.position), committed)
}
