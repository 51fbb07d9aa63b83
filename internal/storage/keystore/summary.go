package keystore

import (
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// summaryTable holds the totals of every 16-bit prefix.
type summaryTable struct {
	layout   base.Layout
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
func (t *summaryTable) addChanges(changes memtable.SortedRun, sequence Sequence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keyCount, summary := t.keyCount.Load(), Changes{Sequence: sequence}
	for _, e := range changes.Entries {
		totals := &t.prefixes[e.Position.Prefix16()]
		if e.IsCatalogRow() {
			continue
		} else if e.IsDeletion() {
			totals.Count--
			keyCount--
			t.removedCount.Add(1)
			summary.Removed = true
			t.deletions.add(Deletion{e.Position, e.Sequence(), sequence})
		} else {
			totals.Count++
			keyCount++
			totals.Latest = max(totals.Latest, e.Sequence())
			if deletion, found := t.deletions.remove(e.Position); found && len(summary.Restored) < deletionsPerGeneration {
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
func (t *summaryTable) getPartitionTotals(index base.Partition) []tables.Prefix16Totals {
	positions := t.layout.GetPrefix(index).Range()
	return t.prefixes[positions.First.Prefix16() : int(positions.Last.Prefix16())+1]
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
	totals, change := t.getPartitionTotals(index), header.CountKeys()
	for _, previous := range totals {
		change -= previous.Count
	}
	t.keyCount.Add(change)
	copy(totals, header.Prefixes[:])
	for _, subscription := range t.subscriptions {
		for offset := range keyspace.Prefix16(len(totals)) {
			subscription.markPending(t.layout.GetPrefix(index).Start.Prefix16() + offset)
		}
		subscription.addChanges(memtable.SortedRun{}, Changes{Sequence: header.FlushedCommit, Removed: true})
	}
}
