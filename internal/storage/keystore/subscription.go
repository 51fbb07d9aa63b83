package keystore

import (
	"math/bits"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// Prefix16Summary describes the saved keys of one 16-bit prefix.
type Prefix16Summary struct {
	Prefix16 keyspace.Prefix16
	Count    int64
	// Latest is the last commit that saved a new key in the 16-bit prefix. A Delete does not lower it.
	Latest Sequence
}

// Changes is the result of TakeChanges.
type Changes struct {
	// Sequence is a commit up to which every commit is synced, visible to Scan and reported.
	Sequence Sequence
	// Prefixes is sorted.
	Prefixes []Prefix16Summary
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
	// pending is the next result of TakeChanges, without the 16-bit prefixes. Those have a bit each
	// in pendingPrefixes. table.mutex guards both.
	pending         Changes
	pendingPrefixes [keyspace.Prefix16Count / 64]uint64
	// addedCounts and deleted are the next GrossChanges, under the same mutex.
	addedCounts [keyspace.Prefix16Count]uint32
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
	for prefix16 := range t.prefixes {
		if t.prefixes[prefix16].Count > 0 {
			subscription.markPending(keyspace.Prefix16(prefix16))
			subscription.changed.notify()
		}
	}
	t.subscriptions = append(t.subscriptions, subscription)
	return subscription
}

// Changed is signalled when TakeChanges has something to return.
func (s *Subscription) Changed() <-chan struct{} { return s.changed }

// TakeChanges returns the 16-bit prefixes that changed since the last call. The first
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
	prefix16Count := 0
	for _, word := range &s.pendingPrefixes {
		prefix16Count += bits.OnesCount64(word)
	}
	changes.Prefixes = slices.Grow(changes.Prefixes, prefix16Count)
	gross := GrossChanges{make([]int64, 0, prefix16Count), s.deleted}
	s.deleted = nil
	for index, word := range &s.pendingPrefixes {
		for ; word != 0; word &= word - 1 {
			prefix16 := keyspace.Prefix16(64*index + bits.TrailingZeros64(word))
			changes.Prefixes = append(changes.Prefixes, Prefix16Summary{prefix16, t.prefixes[prefix16].Count, t.prefixes[prefix16].Latest})
			gross.AddedCounts, s.addedCounts[prefix16] = append(gross.AddedCounts, int64(s.addedCounts[prefix16])), 0
		}
	}
	clear(s.pendingPrefixes[:])
	return changes, gross
}

// addChanges makes the 16-bit prefixes of changes pending. summary is the rest of their description.
func (s *Subscription) addChanges(changes memtable.SortedRun, summary Changes) {
	for _, e := range changes.Entries {
		if e.IsCatalogRow() {
			continue
		}
		if s.markPending(e.Position.Prefix16()); !e.IsDeletion() {
			s.addedCounts[e.Position.Prefix16()]++
		} else if len(s.deleted) < deletionsPerGeneration {
			s.deleted = append(s.deleted, e.Position)
		}
	}
	s.pending.Sequence = summary.Sequence
	s.pending.Removed = s.pending.Removed || summary.Removed
	restoredCount := min(len(summary.Restored), deletionsPerGeneration-len(s.pending.Restored))
	s.pending.Restored = append(s.pending.Restored, summary.Restored[:restoredCount]...)
	s.changed.notify()
}

func (s *Subscription) markPending(prefix16 keyspace.Prefix16) {
	s.pendingPrefixes[prefix16/64] |= 1 << (prefix16 % 64)
}
