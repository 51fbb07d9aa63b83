package keystore

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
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

// overrideSet holds the overrides that one pass of a sync over the partitions must respect. Store.commitLock guards it.
type overrideSet struct {
	// waiting holds the overrides of each partition that the pass has not reached. The pass itself skips those keys.
	waiting partitionSorters
	// recent holds the later overrides of each partition that the pass has reached. The committer skips
	// those keys. It is nil for a partition whose changes are all committed.
	recent [base.PartitionCount]map[override]struct{}
	// reachedCount is 1 more than the pass's current partition.
	reachedCount int
}

func (o *overrideSet) add(layout base.Layout, added override) {
	if index := int(layout.LocatePartition(added.position)); index >= o.reachedCount {
		_ = o.waiting[index].Add(added.position, added.fingerprint[:]) // After an error the override stays in memory.
	} else if o.recent[index] != nil {
		o.recent[index][added] = struct{}{}
	}
}

// enterPartition moves the pass that respects set to a later partition, and returns the earlier overrides there.
func (s *Store) enterPartition(set *overrideSet, index base.Partition) *extsort.Iterator {
	s.commitLock.acquire()
	set.reachedCount, set.recent[index] = int(index)+1, map[override]struct{}{}
	s.commitLock.release()
	return set.waiting[index].Iterate()
}

// iterateOverrides returns the overrides so far in a partition that the pass has not reached.
func (s *Store) iterateOverrides(set *overrideSet, index base.Partition) *extsort.Iterator {
	s.commitLock.acquire()
	defer s.commitLock.release()
	return set.waiting[index].Iterate()
}

// dropPassedOverrides frees the overrides of the partitions before the current one, after a commit of the pass.
func (s *Store) dropPassedOverrides(set *overrideSet) {
	s.commitLock.acquire()
	defer s.commitLock.release()
	clear(set.recent[:set.reachedCount-1])
}

// syncConflictResolver makes the calls of one commit win over a sync.
type syncConflictResolver struct {
	plan *SyncPlan
	// pending is the overrides of this commit, which count beyond it only if it succeeds.
	pending map[override]struct{}
}

func (a *syncConflictResolver) selectSet(o override) *overrideSet {
	if o.isDeletion {
		return &a.plan.deleted
	}
	return &a.plan.provided
}

// allowChange reports whether r may change key. It notes key if r overrides the sync.
func (a *syncConflictResolver) allowChange(r *request, position keyspace.Position, key []byte) bool {
	isDeletion := r.operation == deleteKeys || r.operation == denyKeys
	if r.fromSync {
		opposite := override{position, a.plan.computeFingerprint(key), !isDeletion}
		_, isPending := a.pending[opposite]
		_, isSaved := a.selectSet(opposite).recent[a.plan.store.layout.LocatePartition(position)][opposite]
		return !isPending && !isSaved
	}
	// A new key needs an override too: its sequence does not tell a Put from a Resend.
	if r.operation.overridesSync() {
		a.pending[override{position, a.plan.computeFingerprint(key), isDeletion}] = struct{}{}
	}
	return true
}

func (a *syncConflictResolver) saveOverrides() {
	for committed := range a.pending {
		a.selectSet(committed).add(a.plan.store.layout, committed)
	}
}
