package keystore

import (
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/keystore/base"
	"github.com/keysweep/keysweep/internal/keystore/tables"
)

// summaryTable holds the totals of every bucket.
type summaryTable struct {
	keyCount atomic.Int64
	// removedCount counts the deletions since Open.
	removedCount atomic.Uint64

	mutex   sync.Mutex
	buckets [keyspace.BucketCount]tables.BucketTotals
	// sequence is the last commit that buckets reflects.
	sequence      Sequence
	subscriptions []*Subscription
	deletions     recentDeletions
}

// addChanges adds the changes of the commits up to sequence to the totals.
func (t *summaryTable) addChanges(changes Page, sequence Sequence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keyCount, summary := t.keyCount.Load(), Changes{Sequence: sequence}
	for _, e := range changes.entries {
		totals := &t.buckets[e.position.Bucket()]
		if e.isCatalogRow() {
			continue
		} else if e.isDeletion() {
			totals.Count--
			keyCount--
			t.removedCount.Add(1)
			summary.Removed = true
			t.deletions.add(Deletion{e.position, e.sequence(), sequence})
		} else {
			totals.Count++
			keyCount++
			totals.Latest = max(totals.Latest, e.sequence())
			if deletion, found := t.deletions.remove(e.position); found && len(summary.Restored) < deletionsPerGeneration {
				summary.Restored = append(summary.Restored, deletion)
			}
		}
	}
	t.keyCount.Store(keyCount)
	t.sequence = sequence
	for _, subscription := range t.subscriptions {
		subscription.addChanges(changes, summary)
	}
}

// finishRecovery counts the keys and forgets the replayed deletions.
func (t *summaryTable) finishRecovery(sequence Sequence) {
	t.sequence, t.deletions = sequence, recentDeletions{}
	t.keyCount.Store(0)
	for _, totals := range &t.buckets {
		t.keyCount.Add(totals.Count)
	}
}

// getShardTotals returns the totals of a shard's buckets. The caller excludes concurrent commits.
func (t *summaryTable) getShardTotals(index base.Shard) *[base.BucketsPerShard]tables.BucketTotals {
	return (*[base.BucketsPerShard]tables.BucketTotals)(t.buckets[int(index)*base.BucketsPerShard:])
}

// skipBuckets returns the first position of keyRange whose bucket may hold a key with a sequence above after.
func (t *summaryTable) skipBuckets(keyRange keyspace.Range, after Sequence) (keyspace.Position, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for bucket := int(keyRange.First.Bucket()); bucket <= int(keyRange.Last.Bucket()); bucket++ {
		if totals := t.buckets[bucket]; totals.Latest > after && totals.Count > 0 {
			return max(keyRange.First, keyspace.Bucket(bucket).Prefix().Start), true
		}
	}
	return 0, false
}

// replaceShardTotals sets the totals of a shard that was rewritten with header.
func (t *summaryTable) replaceShardTotals(index base.Shard, header *tables.Header) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.keyCount.Add(header.CountKeys() - (&tables.Header{Buckets: *t.getShardTotals(index)}).CountKeys())
	*t.getShardTotals(index) = header.Buckets
	for _, subscription := range t.subscriptions {
		for offset := range keyspace.Bucket(base.BucketsPerShard) {
			subscription.markPending(index.Range().First.Bucket() + offset)
		}
		subscription.addChanges(Page{}, Changes{Sequence: header.FlushedCommit, Removed: true})
	}
}
