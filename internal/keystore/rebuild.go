package keystore

import (
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// filterRebuild makes a shard's filter from its tables, a step at a time. That takes
// seconds for a large shard, so flushes, of the same shard too, may run between the steps.
type filterRebuild struct {
	store    *Store
	index    shardIndex
	filter   bloomFilter
	keyCount int64
	// startCommit is the shard's flushedCommit before the first step. The steps may miss later keys.
	startCommit Sequence
	// remaining is the positions that no step has read. It is meaningless once isComplete is set.
	remaining  keyspace.Range
	isComplete bool
}

// newFilterRebuild returns a rebuild whose filter has room for keyCount keys.
func (s *Store) newFilterRebuild(index shardIndex, keyCount int64) *filterRebuild {
	return &filterRebuild{
		store: s, index: index, filter: make(bloomFilter, computeFilterSize(index, keyCount)),
		startCommit: s.view.Load().shards[index].flushedCommit, remaining: index.keyRange(),
	}
}

// runStep adds about limits.rebuildStepKeys keys, except those in excluded.
func (r *filterRebuild) runStep(excluded Page) error {
	last, err := r.addTableKeys(r.remaining, 0, r.store.limits.rebuildStepKeys, excluded)
	if err == nil {
		r.remaining.First, r.isComplete = last+1, last == r.remaining.Last
	}
	return err
}

// finish adds the remaining keys of the tables, which hold flushedCommit. It may leave out those in excluded.
func (r *filterRebuild) finish(flushedCommit Sequence, excluded Page) (err error) {
	for !r.isComplete && err == nil {
		err = r.runStep(excluded)
	}
	if err == nil && flushedCommit > r.startCommit {
		_, err = r.addTableKeys(r.index.keyRange(), r.startCommit, math.MaxInt, excluded)
	}
	return err
}

// addTableKeys adds about limit keys of keyRange that have a sequence above after
// and are not in excluded. It returns the last position that it covered.
func (r *filterRebuild) addTableKeys(keyRange keyspace.Range, after Sequence, limit int, excluded Page) (keyspace.Position, error) {
	// Bits are set in batches, so that the cache misses overlap.
	hashes := make([]uint64, 0, min(limit, yieldRows))
	addHashes := func() {
		for _, hash := range hashes {
			r.filter.addHash(hash)
		}
		r.keyCount, hashes = r.keyCount+int64(len(hashes)), hashes[:0]
	}
	defer addHashes()
	excluded = excluded.sliceRange(keyRange)
	var previous keyspace.Position
	rowCount := 0
	err := r.store.tables.read(func(db *pebble.DB) error {
		return scanKeyRows(db, keyRange, after, func(e entry, key []byte) bool {
			if limit <= 0 && e.position != previous {
				keyRange.Last = previous
				return false
			}
			limit, previous = limit-1, e.position
			if e.sequence() > after && !excluded.seekKey(e.position, key) {
				hashes = append(hashes, xxhash.Sum64(key))
			}
			if rowCount++; rowCount%yieldRows == 0 {
				addHashes()
				r.store.yield()
			}
			return true
		})
	})
	return keyRange.Last, err
}
