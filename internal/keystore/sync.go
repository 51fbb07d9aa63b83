package keystore

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// syncRounds is the number of passes in which Sync compares an unchanged set
// with the tables. One pass's keys are on disk at a time.
const syncRounds = 8

// minGuardedRemovals is how many keys a Sync may remove without AllowShrink, however few are saved.
const minGuardedRemovals = 1000

// SyncOptions configures Sync.
type SyncOptions struct {
	// AllowEmpty accepts input without keys.
	AllowEmpty bool
	// AllowShrink accepts input that removes most of the saved keys.
	AllowShrink bool
	// Admit is called before each batch of new keys is saved. It may block, and may be nil.
	Admit func(ctx context.Context, newKeyCount int) error
}

// SyncResult counts the distinct keys that Sync added, removed, and found both listed and saved.
type SyncResult struct{ Added, Removed, Unchanged int64 }

// Sync replaces the saved set with keys, which may be unsorted, may repeat and
// may reuse their memory. It calls admit, which may block, before it saves each
// batch of new keys. While another Sync runs, it returns ErrOverloaded.
//
// A Put or Delete during the call wins over it. Sync removes nothing until keys
// has ended without an error, and from the first removal on it ignores ctx. The
// keys that it added before an error stay saved.
func (s *Store) Sync(ctx context.Context, keys iter.Seq2[[]byte, error], options SyncOptions) (SyncResult, error) {
	job, err := s.startSync(options)
	if err != nil {
		return SyncResult{}, err
	}
	defer job.close()
	if err = job.addListedKeys(ctx, keys); err == nil && !job.hasInput && !options.AllowEmpty {
		err = ErrSyncEmpty
	}
	if err = cmp.Or(err, ctx.Err(), s.checkOpen()); err == nil && job.startKeyCount > 0 {
		err = job.listed.drain(func(rows *pebble.Iterator) error { return job.removeUnlistedKeys(ctx, rows) })
	}
	return job.result, err
}

// syncJob is one call of Sync.
type syncJob struct {
	store         *Store
	options       SyncOptions
	hasInput      bool
	overrides     *overrideSet
	startKeyCount int64
	// deferred holds the listed keys that only the tables can tell from new ones, so that they are looked up in order.
	deferred sorter
	// listed holds the fingerprints of the listed keys that were saved before the Sync.
	listed sorter
	result SyncResult
}

func (s *Store) startSync(options SyncOptions) (*syncJob, error) {
	s.commitLock.acquire()
	defer s.commitLock.release()
	if s.overrides != nil {
		return nil, ErrSyncInProgress
	}
	s.overrides = &overrideSet{start: s.view.Load().sequence, seed: maphash.MakeSeed(), capacity: s.limits.overrideKeys, keys: map[fingerprint]struct{}{}}
	empty := sorter{scratch: s.tables.scratch, memoryBytes: s.limits.sortBytes}
	return &syncJob{store: s, options: options, overrides: s.overrides, startKeyCount: s.summaries.keyCount.Load(), deferred: empty, listed: empty}, nil
}

func (j *syncJob) close() {
	j.deferred.discard()
	j.listed.discard()
	j.store.commitLock.acquire()
	defer j.store.commitLock.release()
	j.store.overrides = nil
}

// addListedKeys saves the new keys of the stream, and records the others in j.listed.
func (j *syncJob) addListedKeys(ctx context.Context, keys iter.Seq2[[]byte, error]) error {
	var batch Page
	for key, err := range keys {
		if err = cmp.Or(err, ctx.Err(), checkKeyLength(key)); err != nil {
			return err
		}
		j.hasInput = true
		if batch.appendKey(entry{position: keyspace.Locate(key)}, key); batch.Len() == j.store.limits.syncBatchKeys {
			if err := j.addUnsortedBatch(ctx, batch); err != nil {
				return err
			}
			batch.reset()
		}
	}
	if err := j.addUnsortedBatch(ctx, batch); err != nil {
		return err
	}
	return j.addDeferredKeys(ctx)
}

// addUnsortedBatch defers the keys that pass their shard's filter, and adds the others.
func (j *syncJob) addUnsortedBatch(ctx context.Context, batch Page) error {
	s, current := j.store, j.store.view.Load()
	decided := lookup{keys: Page{make([]entry, 0, batch.Len()), batch.data}}
	deferredCount := 0
	for index, keys := range batch.sortDistinct().splitByShard() {
		var candidates []int
		if decided.flushedCommits[index] = current.shards[index].flushedCommit; decided.flushedCommits[index] > 0 {
			// Deferring a new key is harmless, so a batch of nearly all saved keys skips the filters.
			candidates = s.filters.findCandidates(index, keys, deferredCount > 100+10*decided.keys.Len())
			deferredCount += len(candidates)
		}
		for keyIndex, e := range keys.entries {
			if _, isCandidate := slices.BinarySearch(candidates, keyIndex); !isCandidate {
				decided.keys.entries = append(decided.keys.entries, e)
			} else if err := j.deferred.addKey(e.position, keys.Key(keyIndex)); err != nil {
				return err
			}
		}
	}
	if err := j.addSortedBatch(ctx, decided); err != nil {
		return err
	}
	if j.deferred.keyCount > max(s.summaries.keyCount.Load()/syncRounds, int64(16*s.limits.syncBatchKeys)) {
		return j.addDeferredKeys(ctx)
	}
	return nil
}

func (j *syncJob) addDeferredKeys(ctx context.Context) error {
	if j.deferred.keyCount == 0 {
		return nil
	}
	return j.deferred.drain(func(rows *pebble.Iterator) error {
		var batch Page
		for rows.Valid() {
			for batch.reset(); rows.Valid() && batch.Len() < j.store.limits.syncBatchKeys; rows.Next() {
				batch.appendKey(decodeKeyRow(rows.Key()))
			}
			if err := j.addSortedBatch(ctx, lookup{keys: batch, expectsSaved: true}); err != nil {
				return err
			}
		}
		return nil
	})
}

// addSortedBatch saves the new keys of batch, and records the old ones in j.listed.
func (j *syncJob) addSortedBatch(ctx context.Context, batch lookup) error {
	current := j.store.view.Load()
	if err := j.store.lookUpKeys(ctx, current, &batch); err != nil {
		return err
	}
	addition := &request{lookup: batch, fromSync: true}
	addition.keys.entries = batch.keys.entries[:0]
	for _, e := range batch.keys.entries {
		key := e.getKey(batch.keys.data)
		if saved := current.shards[locateShard(e.position)].resolveSequence(e, key); saved == 0 {
			addition.keys.entries = append(addition.keys.entries, e)
		} else if saved <= j.overrides.start {
			hash := j.overrides.computeFingerprint(e.position, key).hash
			if err := j.listed.addKey(e.position, hash[:]); err != nil {
				return err
			}
		}
	}
	if addition.keys.Len() == 0 {
		return nil
	}
	if j.options.Admit != nil {
		if err := j.options.Admit(ctx, addition.keys.Len()); err != nil {
			return err
		}
	}
	if err := j.store.submitRequest(ctx, addition); err != nil {
		return err
	}
	j.result.Added += int64(addition.changedCount)
	return nil
}

// removeUnlistedKeys deletes the keys from before the Sync whose fingerprints are not in rows.
func (j *syncJob) removeUnlistedKeys(ctx context.Context, rows *pebble.Iterator) (err error) {
	s, listed := j.store, fingerprintCursor{rows: rows}
	if j.hasInput && !j.options.AllowShrink {
		var keptCount int64
		for ; rows.Valid(); rows.Next() {
			keptCount++
		}
		if err := rows.Error(); err != nil {
			return err
		}
		if removedCount := j.startKeyCount - keptCount; removedCount > max(keptCount, minGuardedRemovals) {
			return fmt.Errorf("%w: it would remove %d of the %d saved keys", ErrSyncShrink, removedCount, j.startKeyCount)
		}
		rows.First()
	}
	var unlisted Page
	visit := func(page Page) bool {
		for index, e := range page.entries {
			switch key := page.Key(index); {
			case e.sequence() > j.overrides.start:
			case listed.contains(j.overrides.computeFingerprint(e.position, key)):
				j.result.Unchanged++
			default:
				unlisted.appendKey(e, key)
			}
		}
		// After a read error, listed keys appear unlisted.
		if err = rows.Error(); err == nil && j.result.Removed == 0 {
			err = ctx.Err()
		}
		if err == nil && unlisted.Len() >= s.limits.syncBatchKeys {
			err = j.removeKeys(unlisted)
			unlisted.reset()
		}
		return err == nil
	}
	scanErr := s.walkPages(keyspace.FullRange(), 0, visit, func(state *shard, rest keyspace.Range) (*rangePage, error) {
		return s.readPage(state, rest, 0, s.limits.pageKeys, nil)
	})
	if err = cmp.Or(err, scanErr); err != nil {
		return err
	}
	return j.removeKeys(unlisted)
}

// removeKeys deletes keys, whose entries have the sequences from a scan. These
// need no lookup, because a key that was deleted since is in j.overrides.
func (j *syncJob) removeKeys(keys Page) error {
	removal := &request{lookup: lookup{keys: keys, expectsSaved: true}, deleting: true, fromSync: true}
	for index, state := range j.store.view.Load().shards {
		removal.flushedCommits[index] = state.flushedCommit
	}
	if err := j.store.submitRequest(context.Background(), removal); err != nil {
		return err
	}
	j.result.Removed += int64(removal.changedCount)
	return nil
}

// fingerprintCursor answers membership queries whose positions never decrease.
type fingerprintCursor struct {
	rows *pebble.Iterator
	// current is the fingerprints at the position of the last query.
	current []fingerprint
}

func (c *fingerprintCursor) contains(query fingerprint) bool {
	if len(c.current) > 0 && c.current[0].position != query.position {
		c.current = c.current[:0]
	}
	for ; c.rows.Valid(); c.rows.Next() {
		e, hash := decodeKeyRow(c.rows.Key())
		if e.position > query.position {
			break
		}
		if e.position == query.position {
			c.current = append(c.current, fingerprint{e.position, [8]byte(hash)})
		}
	}
	return slices.Contains(c.current, query)
}
