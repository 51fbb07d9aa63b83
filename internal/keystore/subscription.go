package keystore

import (
	"math/bits"
	"slices"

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

// GrossChanges is what the net counts of a Changes hide.
type GrossChanges struct {
	// AddedCounts has, for each of Changes.Buckets, the keys that were saved in it.
	AddedCounts []int64
	// Deleted is the positions of the first deletionsPerGeneration deleted keys.
	Deleted []keyspace.Position
}

// Subscription reports the store's changes to one consumer.
type Subscription struct {
	table   *summaryTable
	changed signal
	// pending is the next result of TakeChanges, without the buckets. Those have a bit each
	// in pendingBuckets. table.mutex guards both.
	pending        Changes
	pendingBuckets [keyspace.BucketCount / 64]uint64
	// addedCounts and deleted are the next GrossChanges, under the same mutex.
	addedCounts [keyspace.BucketCount]uint32
	deleted     []keyspace.Position
}

// Changed is that of the store's first Subscription.
func (s *Store) Changed() <-chan struct{} { return s.subscription.Changed() }

// TakeChanges is that of the store's first Subscription.
func (s *Store) TakeChanges() Changes { return s.subscription.TakeChanges() }

// Subscribe returns an independent Subscription, which lasts as long as the store.
func (s *Store) Subscribe() *Subscription {
	t := s.summaries
	t.mutex.Lock()
	defer t.mutex.Unlock()
	subscription := &Subscription{table: t, changed: newSignal(), pending: Changes{Sequence: t.sequence}}
	for bucket := range t.buckets {
		if t.buckets[bucket].Count > 0 {
			subscription.markPending(keyspace.Bucket(bucket))
			subscription.changed.notify()
		}
	}
	t.subscriptions = append(t.subscriptions, subscription)
	return subscription
}

// Changed is signalled when TakeChanges has something to return.
func (s *Subscription) Changed() <-chan struct{} { return s.changed }

// TakeChanges returns the buckets that changed since the last call. The first
// call returns all that hold keys.
func (s *Subscription) TakeChanges() Changes {
	changes, _ := s.TakeGrossChanges()
	return changes
}

// TakeGrossChanges is TakeChanges, and also returns the additions and deletions.
func (s *Subscription) TakeGrossChanges() (Changes, GrossChanges) {
	t := s.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	changes := s.pending
	s.pending = Changes{Sequence: changes.Sequence}
	bucketCount := 0
	for _, word := range &s.pendingBuckets {
		bucketCount += bits.OnesCount64(word)
	}
	changes.Buckets = slices.Grow(changes.Buckets, bucketCount)
	gross := GrossChanges{make([]int64, 0, bucketCount), s.deleted}
	s.deleted = nil
	for index, word := range &s.pendingBuckets {
		for ; word != 0; word &= word - 1 {
			bucket := keyspace.Bucket(64*index + bits.TrailingZeros64(word))
			changes.Buckets = append(changes.Buckets, BucketSummary{bucket, t.buckets[bucket].Count, t.buckets[bucket].Latest})
			gross.AddedCounts, s.addedCounts[bucket] = append(gross.AddedCounts, int64(s.addedCounts[bucket])), 0
		}
	}
	clear(s.pendingBuckets[:])
	return changes, gross
}

// addChanges makes the buckets of changes pending. summary is the rest of their description.
func (s *Subscription) addChanges(changes Page, summary Changes) {
	for _, e := range changes.entries {
		if e.isCatalogRow() {
			continue
		}
		if s.markPending(e.position.Bucket()); !e.isDeletion() {
			s.addedCounts[e.position.Bucket()]++
		} else if len(s.deleted) < deletionsPerGeneration {
			s.deleted = append(s.deleted, e.position)
		}
	}
	s.pending.Sequence = summary.Sequence
	s.pending.Removed = s.pending.Removed || summary.Removed
	restoredCount := min(len(summary.Restored), deletionsPerGeneration-len(s.pending.Restored))
	s.pending.Restored = append(s.pending.Restored, summary.Restored[:restoredCount]...)
	s.changed.notify()
}

func (s *Subscription) markPending(bucket keyspace.Bucket) {
	s.pendingBuckets[bucket/64] |= 1 << (bucket % 64)
}
