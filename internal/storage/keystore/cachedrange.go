package keystore

import "github.com/keysweep/keysweep/internal/keyspace"

// FindCachedRange returns the first part of keyRange that ScanUpTo would find in the cache now. It is at most one batch.
func (s *Store) FindCachedRange(keyRange keyspace.Range, after, upTo Sequence) (keyspace.Range, bool) {
	cache := s.reader.cache
	cache.lru.mutex.Lock()
	defer cache.lru.mutex.Unlock()
	for partition := s.layout.LocatePartition(keyRange.First); partition <= s.layout.LocatePartition(keyRange.Last); partition++ {
		pages, index := cache.searchPages(max(keyRange.First, s.layout.GetRange(partition).First), after)
		for _, element := range (*pages)[index:] {
			page := getPage(element)
			if page.keyRange.First > keyRange.Last {
				break
			} else if page.after <= after && page.asOf >= upTo {
				return keyspace.Range{First: max(keyRange.First, page.keyRange.First), Last: min(keyRange.Last, page.keyRange.Last)}, true
			}
		}
	}
	return keyspace.Range{}, false
}
