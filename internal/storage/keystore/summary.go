package keystore

import (
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// summaryTable holds the totals of every 16-bit prefix.
type summaryTable struct {
	keyCount atomic.Int64
	// removedCount counts the deletions since Open.
	removedCount atomic.Uint64

	mutex    sync.Mutex
	prefixes [keyspace.Prefix16Count]tables.Prefix16Totals
	// sequence is the last commit that prefixes reflects.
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
		totals := &t.prefixes[e.position.Prefix16()]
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
	for _, totals := range &t.prefixes {
		t.keyCount.Add(totals.Count)
	}
}

// getPartitionTotals returns the totals of a partition's 16-bit prefixes. The caller excludes concurrent commits.
func (t *summaryTable) getPartitionTotals(index base.Partition) *[base.PrefixesPerPartition]tables.Prefix16Totals {
	return (*[base.PrefixesPerPartition]tables.Prefix16Totals)(t.prefixes[int(index)*base.PrefixesPerPartition:])
}

// skipPrefixes returns the first position of keyRange whose 16-bit prefix may hold a key with a sequence above after.
func (t *summaryTable) skipPrefixes(keyRange keyspace.Range, after Sequence) (keyspace.Position, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for prefix16 := int(keyRange.First.Prefix16()); prefix16 <= int(keyRange.Last.Prefix16()); prefix16++ {
		if totals := t.prefixes[prefix16]; totals.Latest > after && totals.Count > 0 {
			return max(keyRange.First, keyspace.Prefix16(prefix16).Prefix().Start), true
		}
	}
	return 0, false
}

// replacePartitionTotals sets the totals of a partition that was rewritten with header.
func (t *summaryTable) replacePartitionTotals(index base.Partition, header *tables.Header) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.keyCount.Add(header.CountKeys() - (&tables.Header{Prefixes: *t.getPartitionTotals(index)}).CountKeys())
	*t.getPartitionTotals(index) = header.Prefixes
	for _, subscription := range t.subscriptions {
		for offset := range keyspace.Prefix16(base.PrefixesPerPartition) {
			subscription.markPending(index.Range().First.Prefix16() + offset)
		}
		subscription.addChanges(Page{}, Changes{Sequence: header.FlushedCommit, Removed: true})
	}
}
