package keystore

import (
	"container/list"
	"slices"
	"sort"
	"sync"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// cacheEntryOverhead approximates the memory of a cache entry without its keys.
const cacheEntryOverhead = 160

// rangePage is all the keys of keyRange that were saved after the commit after
// and still saved at the commit asOf. keyRange is within one partition.
type rangePage struct {
	keys        memtable.SortedRun
	keyRange    keyspace.Range
	after, asOf Sequence
	// isSparse tells that the limit on examined rows ended the page.
	isSparse bool
	// isPartial tells that the page lacks the keys of a bad sector. Such a page is not cached.
	isPartial bool
	// cache is set once the page is in it.
	cache *pageCache
}

// batchLRU holds the most recently used pages of all stores of a MemoryBudget, up to capacity bytes.
type batchLRU struct {
	capacity int

	// mutex also guards each pageCache that uses this.
	mutex sync.Mutex
	size  int
	// recency holds *rangePage values, most recently used first.
	recency list.List
}

// pageCache is one store's pages in lru, so that the peers of a region share one read of its keys.
type pageCache struct {
	layout base.Layout
	lru    *batchLRU
	// complete and partial hold the elements of lru.recency with after = 0 and after > 0, sorted and
	// disjoint. They are separate so that scans for new keys do not evict a sweep's pages.
	complete, partial [base.PartitionCount][]*list.Element
}

func getPage(element *list.Element) *rangePage { return element.Value.(*rangePage) }

// searchPages returns the list for position and after, and the index of its first page that ends at or after position.
func (c *pageCache) searchPages(position keyspace.Position, after Sequence) (*[]*list.Element, int) {
	pages := &c.complete[c.layout.LocatePartition(position)]
	if after > 0 {
		pages = &c.partial[c.layout.LocatePartition(position)]
	}
	return pages, sort.Search(len(*pages), func(index int) bool { return getPage((*pages)[index]).keyRange.Last >= position })
}

// findPage returns the page that contains keyRange.First, or nil. It also
// returns keyRange without the positions from the following page on.
func (c *pageCache) findPage(keyRange keyspace.Range, after Sequence) (found *rangePage, gap keyspace.Range) {
	c.lru.mutex.Lock()
	defer c.lru.mutex.Unlock()
	pages, index := c.searchPages(keyRange.First, after)
	rest := (*pages)[index:]
	if len(rest) > 0 && getPage(rest[0]).keyRange.First <= keyRange.First {
		c.lru.recency.MoveToFront(rest[0])
		found, rest = getPage(rest[0]), rest[1:]
	}
	if len(rest) > 0 {
		keyRange.Last = min(keyRange.Last, getPage(rest[0]).keyRange.First-1)
	}
	return found, keyRange
}

// addPage inserts page instead of the pages that it overlaps.
func (c *pageCache) addPage(page *rangePage) {
	c.lru.mutex.Lock()
	defer c.lru.mutex.Unlock()
	pages, index := c.searchPages(page.keyRange.First, page.after)
	for index < len(*pages) && getPage((*pages)[index]).keyRange.First <= page.keyRange.Last {
		c.removePage((*pages)[index])
	}
	page.cache = c
	*pages = slices.Insert(*pages, index, c.lru.recency.PushFront(page))
	c.lru.size += cacheEntryOverhead + page.keys.MemorySize()
	for c.lru.size > c.lru.capacity {
		oldest := c.lru.recency.Back()
		getPage(oldest).cache.removePage(oldest)
	}
}

func (c *pageCache) removePage(element *list.Element) {
	page := c.lru.recency.Remove(element).(*rangePage)
	pages, index := c.searchPages(page.keyRange.First, page.after)
	*pages = slices.Delete(*pages, index, index+1)
	c.lru.size -= cacheEntryOverhead + page.keys.MemorySize()
}

// clear removes all pages of the store.
func (c *pageCache) clear() {
	c.lru.mutex.Lock()
	defer c.lru.mutex.Unlock()
	for index := range base.PartitionCount {
		for _, element := range slices.Concat(c.complete[index], c.partial[index]) {
			c.removePage(element)
		}
	}
}
