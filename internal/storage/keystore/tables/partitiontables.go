package tables

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// partitionTables caches the tables of one partition. An ingestion must clear isCurrent before it returns.
// A list that a compaction has outdated still has the same rows, for as long as its files can be read.
type partitionTables struct {
	// start is the first position of the partition.
	start keyspace.Position
	// mutex is held during listTables. Pebble's event listeners must not take it, because they hold a lock that listTables needs.
	mutex     sync.Mutex
	isCurrent atomic.Bool
	tables    atomic.Pointer[[]*indexedTable]
}

func (s *partitionTables) getCached() []*indexedTable {
	if cached := s.tables.Load(); cached != nil {
		return *cached
	}
	return nil
}

// listTables returns the partition's tables, in an order in which a row precedes its deletion.
func (s *partitionTables) listTables(db *pebbledb.DB, directory durable.Directory, index base.Partition) ([]*indexedTable, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCurrent.Swap(true) {
		return s.getCached(), nil
	}
	levels, err := db.SSTables(pebble.WithKeyRangeFilter([]byte{byte(index)}, []byte{byte(index) + 1}))
	slices.Reverse(levels)
	var tables []*indexedTable
	unused := slices.Clone(s.getCached())
	for _, info := range slices.Concat(levels...) {
		if info.Virtual {
			err = errNotIndexed
		}
		path := directory.Join(formatTableName(info.BackingSSTNum))
		if kept := slices.IndexFunc(unused, func(table *indexedTable) bool { return table.path == path && !table.isClosed.Load() }); kept >= 0 {
			tables = append(tables, unused[kept])
			unused = slices.Delete(unused, kept, kept+1)
		} else {
			first, last := info.Smallest.UserKey, info.Largest.UserKey
			positions := keyspace.Range{First: max(locateSeparator(index, first), s.start), Last: locateSeparator(index, last)}
			tables = append(tables, &indexedTable{fs: directory.FS, path: path, partition: index, firstRow: first, lastRow: last, positions: positions, size: info.Size})
		}
	}
	if err != nil {
		s.isCurrent.Store(false)
		return nil, err
	}
	s.tables.Store(&tables)
	for _, table := range unused {
		table.close()
	}
	return tables, nil
}

// closeTable closes the table at path, if the partition has it.
func (s *partitionTables) closeTable(path string) {
	for _, table := range s.getCached() {
		if table.path == path {
			table.close()
			s.isCurrent.Store(false)
		}
	}
}

// closeAll closes all tables. The caller excludes lookups.
func (s *partitionTables) closeAll() {
	for _, table := range s.getCached() {
		table.close()
	}
	s.tables.Store(nil)
	s.isCurrent.Store(false)
}
