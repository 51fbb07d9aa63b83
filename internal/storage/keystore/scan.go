package keystore

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

const (
	// firstPageKeys is the size of the first page that First reads.
	firstPageKeys = 4
)

// reader looks up and scans keys in the runs and the tables. It is safe for concurrent use.
type reader struct {
	store *Store
	cache *pageCache
}

// pageBuffers holds *memtable.SortedRun values whose memory readPage reuses.
var pageBuffers = sync.Pool{New: func() any { return new(memtable.SortedRun) }}

// Scan visits, in keyspace order, the saved keys of keyRange whose sequence
// exceeds after, a bounded non-empty page at a time, until visit returns false.
//
// A key's sequence is that of the commit that made it saved. Each page reflects
// every Put and Delete that returned before the call, and no unsynced one. With
// after > 0 the cost follows the new keys. visit may block and may retain pages.
func (s *Store) Scan(keyRange keyspace.Range, after Sequence, visit func(Batch) bool) error {
	return s.reader.walkPages(keyRange, after, visit, s.reader.newCachedLoader(after, math.MaxUint64, func() {}))
}

// ScanUpTo is Scan that may omit keys whose sequence exceeds upTo. During
// ingest that saves it from copying a cached page for each new key.
// It calls yield after it has read a page with many rows and few keys, before it reads on.
// It also omits the keys of a bad sector, which RunCleanup resends once they are readable.
func (s *Store) ScanUpTo(keyRange keyspace.Range, after, upTo Sequence, yield func(), visit func(Batch) bool) error {
	return s.reader.walkPages(keyRange, after, visit, s.reader.skipUnreadable(after, s.reader.newCachedLoader(after, upTo, yield)))
}

func (rd *reader) newCachedLoader(after, upTo Sequence, yield func()) pageLoader {
	mustYield := false
	return func(state *memtable.Partition, rest keyspace.Range) (*rangePage, error) {
		if mustYield {
			mustYield = false
			yield()
		}
		cached, gap := rd.cache.findPage(rest, after)
		if cached != nil && cached.after <= after && cached.asOf >= max(upTo, state.LastDeletion) {
			return cached, nil
		}
		page, err := rd.updateCache(cached, state, gap, after, nil)
		mustYield = err == nil && page != cached && page.isSparse
		return page, err
	}
}

// First returns the first key that ScanUpTo would visit and accept accepts, or nil.
// It reads little more than it needs, and bypasses the cache.
func (s *Store) First(keyRange keyspace.Range, after Sequence, accept func(keyspace.Position, Sequence) bool) (first []byte, err error) {
	visit := func(page Batch) bool {
		for index, e := range page.keys.Entries {
			if accept(e.Position, e.Sequence()) {
				first = bytes.Clone(page.Key(index))
				return false
			}
		}
		return true
	}
	limit := firstPageKeys
	err = s.reader.walkPages(keyRange, after, visit, s.reader.skipUnreadable(after, func(state *memtable.Partition, rest keyspace.Range) (*rangePage, error) {
		page, err := s.reader.readPage(state, rest, after, limit, nil)
		limit = min(8*limit, s.limits.pageKeys)
		return page, err
	}))
	return first, err
}

// walkPages is Scan with the pages that load returns.
func (rd *reader) walkPages(keyRange keyspace.Range, after Sequence, visit func(Batch) bool, load pageLoader) error {
	s := rd.store
	for keyRange.First <= keyRange.Last {
		if err := s.checkOpen(); err != nil {
			return err
		}
		var found bool
		if keyRange.First, found = s.summaries.skipPrefixes(keyRange, after); !found {
			break
		}
		var page *rangePage
		err := s.salvager.retryAfterSalvage(func() (err error) {
			page, err = load(s.view.Load().ClipToPartition(keyRange))
			return err
		})
		if err != nil {
			return err
		}
		keys := page.keys.SliceRange(keyRange)
		if page.after < after {
			keys = keys.SelectSaved(after)
		}
		if keys.Len() > 0 && !visit(Batch{keys}) || page.keyRange.Last >= keyRange.Last {
			break
		}
		keyRange.First = page.keyRange.Last + 1
	}
	return nil
}

// updateCache refreshes cached, or else reads a page of gap, and caches the result.
func (rd *reader) updateCache(cached *rangePage, state *memtable.Partition, gap keyspace.Range, after Sequence, snapshot *tables.Snapshot) (page *rangePage, err error) {
	if page = refreshPage(cached, state, after); page == nil {
		if page, err = rd.readPage(state, gap, after, rd.store.limits.pageKeys, snapshot); err != nil {
			return nil, err
		}
	}
	// If a flush overtook state, the page may hold changes after asOf, which a Snapshot must not see.
	if page != cached && page.asOf >= rd.store.view.Load().GetPartition(gap.First).FrozenCommit() {
		rd.cache.addPage(page)
	}
	return page, nil
}

// refreshPage returns cached with the changes of state applied. It returns nil
// if cached is nil, lacks keys above after, or is no cheaper than a new read.
func refreshPage(cached *rangePage, state *memtable.Partition, after Sequence) *rangePage {
	if cached == nil || cached.after > after || cached.asOf < state.GetTablesCommit() {
		return nil
	}
	if cached.asOf >= state.LastCommit() {
		return cached
	}
	page := *cached
	page.asOf = state.LastCommit()
	if parts := state.AppendChanges([]memtable.SortedRun{page.keys}, page.keyRange, cached.asOf, memtable.CatalogFlag); len(parts) > 1 {
		if after > cached.after && after >= state.FlushedCommit {
			return nil
		}
		page.keys = memtable.MergeRuns(parts...).SelectSaved(page.after)
	}
	return &page
}

// readPage returns the page that starts at keyRange.First, with about limit keys
// from the tables and from each run. It reads the tables through snapshot, unless that is nil.
func (rd *reader) readPage(state *memtable.Partition, keyRange keyspace.Range, after Sequence, limit int, snapshot *tables.Snapshot) (*rangePage, error) {
	page := &rangePage{keyRange: state.NarrowRange(keyRange, after, limit), after: after, asOf: state.LastCommit()}
	stored := pageBuffers.Get().(*memtable.SortedRun)
	defer pageBuffers.Put(stored)
	stored.Reset()
	if after < state.FlushedCommit {
		last, err := rd.readTables(state, tables.Query{Range: page.keyRange, After: after, Limit: limit, Snapshot: snapshot}, stored)
		if err != nil {
			return nil, rd.store.health.checkRead(err)
		}
		page.isSparse = last < page.keyRange.Last && stored.Len() < limit/2
		page.keyRange.Last = last
	}
	hasChanges := state.MergeChangesInto(stored, page.keyRange, after, memtable.CatalogFlag)
	if page.keys = *stored; hasChanges {
		page.keys = stored.SelectSaved(after)
	}
	page.keys = page.keys.Clone()
	return page, nil
}

// readTables is tables.Store.ReadRows for a reader of state.
func (rd *reader) readTables(state *memtable.Partition, query tables.Query, rows *memtable.SortedRun) (keyspace.Position, error) {
	last, err := rd.store.tables.ReadRows(query, rows)
	if query.Snapshot != nil {
		rows.Entries = slices.DeleteFunc(rows.Entries, func(e memtable.Entry) bool { return e.Sequence() > state.LastCommit() })
	}
	return last, err
}
