package keystore

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// BucketSummary describes the saved keys of one bucket.
type BucketSummary struct {
	Bucket keyspace.Bucket
	Count  int64
	// Latest is the last commit that saved a new key in the bucket. A Delete does not lower it.
	Latest Sequence
}

// Changes is the result of TakeChanges.
type Changes struct {
	// Sequence is a commit up to which every commit is synced, visible to Scan and reported.
	Sequence Sequence
	// Buckets is sorted.
	Buckets []BucketSummary
	// Removed reports whether a saved key was deleted.
	Removed bool
	// Restored is those of the latest deletions whose keys were saved again.
	Restored []Deletion
}

// Changed is signalled when TakeChanges has something to return.
func (s *Store) Changed() <-chan struct{} { return s.summaries.changed }

// TakeChanges returns the buckets that changed since the last call. The first
// call returns all that hold keys.
func (s *Store) TakeChanges() Changes {
	t := s.summaries
	t.mutex.Lock()
	defer t.mutex.Unlock()
	changes := t.pending
	t.pending = Changes{Sequence: changes.Sequence}
	bucketCount := 0
	for _, word := range &t.pendingBuckets {
		bucketCount += bits.OnesCount64(word)
	}
	changes.Buckets = slices.Grow(changes.Buckets, bucketCount)
	for index, word := range &t.pendingBuckets {
		for ; word != 0; word &= word - 1 {
			bucket := keyspace.Bucket(64*index + bits.TrailingZeros64(word))
			changes.Buckets = append(changes.Buckets, BucketSummary{bucket, t.buckets[bucket].Count, t.buckets[bucket].Latest})
		}
	}
	clear(t.pendingBuckets[:])
	return changes
}

// bucketTotals is a BucketSummary without its bucket.
type bucketTotals struct {
	Count  int64
	Latest Sequence
}

// summaryTable holds the totals of every bucket.
type summaryTable struct {
	changed  signal
	keyCount atomic.Int64

	mutex   sync.Mutex
	buckets [keyspace.BucketCount]bucketTotals
	// pending is the next result of TakeChanges, without the buckets. Those have a bit each in pendingBuckets.
	pending        Changes
	pendingBuckets [keyspace.BucketCount / 64]uint64
	deletions      recentDeletions
}

// addChanges adds the changes of the commits up to sequence to the totals.
func (t *summaryTable) addChanges(changes Page, sequence Sequence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keyCount := t.keyCount.Load()
	for _, e := range changes.entries {
		totals := &t.buckets[e.position.Bucket()]
		if e.isDeletion() {
			totals.Count--
			keyCount--
			t.pending.Removed = true
			t.deletions.add(Deletion{e.position, e.sequence(), sequence})
		} else {
			totals.Count++
			keyCount++
			totals.Latest = max(totals.Latest, e.sequence())
			if deletion, found := t.deletions.remove(e.position); found && len(t.pending.Restored) < deletionsPerGeneration {
				t.pending.Restored = append(t.pending.Restored, deletion)
			}
		}
		t.markPending(e.position.Bucket())
	}
	t.keyCount.Store(keyCount)
	t.pending.Sequence = sequence
	t.changed.notify()
}

func (t *summaryTable) markPending(bucket keyspace.Bucket) {
	t.pendingBuckets[bucket/64] |= 1 << (bucket % 64)
}

// finishRecovery counts the keys and makes exactly the buckets that hold keys pending.
func (t *summaryTable) finishRecovery(sequence Sequence) {
	t.pending = Changes{Sequence: sequence}
	t.changed, t.deletions = newSignal(), recentDeletions{}
	t.keyCount.Store(0)
	clear(t.pendingBuckets[:])
	for bucket := range t.buckets {
		if count := t.buckets[bucket].Count; count > 0 {
			t.keyCount.Add(count)
			t.markPending(keyspace.Bucket(bucket))
			t.changed.notify()
		}
	}
}

// getShardTotals returns the totals of a shard's buckets. The caller excludes concurrent commits.
func (t *summaryTable) getShardTotals(index shardIndex) *[bucketsPerShard]bucketTotals {
	return (*[bucketsPerShard]bucketTotals)(t.buckets[int(index)*bucketsPerShard:])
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
