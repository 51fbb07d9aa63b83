package keystore

import (
	"bytes"
	"math"
	"sync"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

const (
	// firstPageKeys is the size of the first page that First reads.
	firstPageKeys = 4
	// maxRowsPerPageKey bounds the rows that a page examines, as a multiple of limits.pageKeys.
	// Once a compaction has moved new keys to the last level, over a hundred older rows lie between two of them.
	maxRowsPerPageKey = 3
)

// pageBuffers holds *Page values whose memory readPage reuses.
var pageBuffers = sync.Pool{New: func() any { return new(Page) }}

// Scan visits, in keyspace order, the saved keys of keyRange whose sequence
// exceeds after, a bounded non-empty page at a time, until visit returns false.
//
// A key's sequence is that of the commit that made it saved. Each page reflects
// every Put and Delete that returned before the call, and no unsynced one. With
// after > 0 the cost follows the new keys. visit may block and may retain pages.
func (s *Store) Scan(keyRange keyspace.Range, after Sequence, visit func(Page) bool) error {
	return s.walkPages(keyRange, after, visit, s.newCachedLoader(after, math.MaxUint64, func() {}))
}

// ScanUpTo is Scan that may omit keys whose sequence exceeds upTo. During
// ingest that saves it from copying a cached page for each new key.
// It calls yield after it has read a page with many rows and few keys, before it reads on.
// It also omits the keys of a bad sector, which RunCleanup resends once they are readable.
func (s *Store) ScanUpTo(keyRange keyspace.Range, after, upTo Sequence, yield func(), visit func(Page) bool) error {
	return s.walkPages(keyRange, after, visit, s.skipUnreadable(after, s.newCachedLoader(after, upTo, yield)))
}

func (s *Store) newCachedLoader(after, upTo Sequence, yield func()) pageLoader {
	mustYield := false
	return func(state *partition, rest keyspace.Range) (*rangePage, error) {
		if mustYield {
			mustYield = false
			yield()
		}
		cached, gap := s.cache.findPage(rest, after)
		if cached != nil && cached.after <= after && cached.asOf >= max(upTo, state.lastDeletion) {
			return cached, nil
		}
		page, err := s.updateCache(cached, state, gap, after, nil)
		mustYield = err == nil && page != cached && page.isSparse
		return page, err
	}
}

// First returns the first key that ScanUpTo would visit and accept accepts, or nil.
// It reads little more than it needs, and bypasses the cache.
func (s *Store) First(keyRange keyspace.Range, after Sequence, accept func(keyspace.Position, Sequence) bool) (first []byte, err error) {
	visit := func(page Page) bool {
		for index, e := range page.entries {
			if accept(e.position, e.sequence()) {
				first = bytes.Clone(page.Key(index))
				return false
			}
		}
		return true
	}
	limit := firstPageKeys
	err = s.walkPages(keyRange, after, visit, s.skipUnreadable(after, func(state *partition, rest keyspace.Range) (*rangePage, error) {
		page, err := s.readPage(state, rest, after, limit, nil)
		limit = min(8*limit, s.limits.pageKeys)
		return page, err
	}))
	return first, err
}

// walkPages is Scan with the pages that load returns.
func (s *Store) walkPages(keyRange keyspace.Range, after Sequence, visit func(Page) bool, load pageLoader) error {
	for keyRange.First <= keyRange.Last {
		if err := s.checkOpen(); err != nil {
			return err
		}
		var found bool
		if keyRange.First, found = s.summaries.skipPrefixes(keyRange, after); !found {
			break
		}
		var page *rangePage
		err := s.retryAfterSalvage(func() (err error) {
			page, err = load(s.view.Load().clipToPartition(keyRange))
			return err
		})
		if err != nil {
			return err
		}
		keys := page.keys.sliceRange(keyRange)
		if page.after < after {
			keys = keys.selectSaved(after)
		}
		if keys.Len() > 0 && !visit(keys) || page.keyRange.Last >= keyRange.Last {
			break
		}
		keyRange.First = page.keyRange.Last + 1
	}
	return nil
}

// clipToPartition returns the partition in which keyRange starts, and the part of keyRange within it.
func (v *view) clipToPartition(keyRange keyspace.Range) (*partition, keyspace.Range) {
	index := base.LocatePartition(keyRange.First)
	keyRange.Last = min(keyRange.Last, index.Range().Last)
	return v.partitions[index], keyRange
}

// updateCache refreshes cached, or else reads a page of gap, and caches the result.
func (s *Store) updateCache(cached *rangePage, state *partition, gap keyspace.Range, after Sequence, snapshot *tables.Snapshot) (page *rangePage, err error) {
	if page = refreshPage(cached, state, after); page == nil {
		if page, err = s.readPage(state, gap, after, s.limits.pageKeys, snapshot); err != nil {
			return nil, err
		}
	}
	// If a flush overtook state, the page may hold changes after asOf, which a Snapshot must not see.
	if page != cached && page.asOf >= s.view.Load().partitions[base.LocatePartition(gap.First)].frozenCommit() {
		s.cache.addPage(page)
	}
	return page, nil
}

// refreshPage returns cached with the changes of state applied. It returns nil
// if cached is nil, lacks keys above after, or is no cheaper than a new read.
func refreshPage(cached *rangePage, state *partition, after Sequence) *rangePage {
	if cached == nil || cached.after > after || cached.asOf < state.flushedCommit {
		return nil
	}
	if cached.asOf >= state.lastCommit() {
		return cached
	}
	page := *cached
	page.asOf = state.lastCommit()
	if changes := state.collectChanges(page.keyRange, cached.asOf, catalogFlag); changes.Len() > 0 {
		if after > cached.after && after >= state.flushedCommit {
			return nil
		}
		page.keys = mergePages(page.keys, changes).selectSaved(page.after)
	}
	return &page
}

// readPage returns the page that starts at keyRange.First, with about limit keys
// from the tables and from each run. It reads the tables through snapshot, unless that is nil.
func (s *Store) readPage(state *partition, keyRange keyspace.Range, after Sequence, limit int, snapshot *tables.Snapshot) (*rangePage, error) {
	page := &rangePage{keyRange: state.narrowRange(keyRange, after, limit), after: after, asOf: state.lastCommit()}
	stored := pageBuffers.Get().(*Page)
	defer pageBuffers.Put(stored)
	stored.reset()
	if after < state.flushedCommit {
		var previous keyspace.Position
		remainingRows := maxRowsPerPageKey * s.limits.pageKeys
		err := s.tables.Scan(snapshot, page.keyRange, after, func(row base.Row) bool {
			if (stored.Len() >= limit || remainingRows <= 0) && row.Position != previous {
				page.keyRange.Last, page.isSparse = row.Position-1, stored.Len() < limit
				return false
			}
			if remainingRows, previous = remainingRows-1, row.Position; row.Sequence > after {
				stored.appendKey(newEntry(row.Position, row.Sequence, false), row.Key)
			}
			return true
		})
		if err != nil {
			return nil, s.checkRead(err)
		}
	}
	changes := state.collectChanges(page.keyRange, after, catalogFlag)
	if stored.Len() > 0 {
		changes = mergePages(*stored, changes)
	}
	page.keys = changes.selectSaved(after)
	return page, nil
}
