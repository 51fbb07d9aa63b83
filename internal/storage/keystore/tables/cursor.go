package tables

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// pebbleBatchRows is how many rows a cursor reads from a Pebble table at once.
const pebbleBatchRows = 512

// catalogBatchRows is the Query.Limit of a scan of catalog rows.
const catalogBatchRows = 1024

// cursor reads the rows and deletions of one table in keyspace order.
type cursor struct {
	// rest is the unread part of batch.
	batch, rest memtable.SortedRun
	// appendBatch appends the next rows, which may be none, and reports whether more may follow. It is nil at the end.
	appendBatch func(rows *memtable.SortedRun) (hasMore bool, err error)
}

// loadRow makes the next row the first of rest, which is empty at the end.
func (c *cursor) loadRow() error {
	for c.rest.Len() == 0 && c.appendBatch != nil {
		c.batch.Reset()
		if hasMore, err := c.appendBatch(&c.batch); err != nil {
			return err
		} else if !hasMore {
			c.appendBatch = nil
		}
		c.rest = c.batch
	}
	return nil
}

func compareRows(a, b base.Row) int {
	if a.Position != b.Position {
		return cmp.Compare(a.Position, b.Position)
	}
	return bytes.Compare(a.Key, b.Key)
}

// openCursor returns a cursor over keyRange. At keyRange.First it skips most rows below startKey, because one key can have a million holder rows.
func (t *table) openCursor(keyRange keyspace.Range, startKey []byte, buffer *[]byte) (*cursor, error) {
	filter := rowFilter{keyRange: keyRange, includesCatalog: true}
	if t.isPebble {
		return &cursor{appendBatch: func(rows *memtable.SortedRun) (bool, error) {
			last, err := t.appendPebbleRows(filter, pebbleBatchRows, rows)
			rows.SortEntries()
			filter.keyRange.First = last + 1
			return last < keyRange.Last, err
		}}, nil
	}
	index, err := t.loadIndex()
	if err != nil {
		return nil, err
	}
	blockNumber, end := index.findBlocks(keyRange)
	_, startEnd := index.findBlocks(keyspace.Range{First: keyRange.First, Last: keyRange.First})
	// All but the last of the blocks up to startEnd end with a row at keyRange.First.
	blockNumber += sort.Search(startEnd-1-blockNumber, func(distance int) bool {
		decoded, readErr := t.readRowBlock(blockNumber+distance, buffer)
		err = cmp.Or(err, readErr)
		return err != nil || bytes.Compare(decoded.keys[decoded.locateKey(decoded.count-1):decoded.locateKey(decoded.count)], startKey) >= 0
	})
	return &cursor{appendBatch: func(rows *memtable.SortedRun) (bool, error) {
		if blockNumber >= end {
			return false, nil
		}
		decoded, err := t.readRowBlock(blockNumber, buffer)
		if blockNumber++; err == nil {
			decoded.appendRows(filter, rows)
		}
		return true, err
	}}, err
}

// visitVersions calls visit with the rows and deletions of each key in cursors, in keyspace order, until visit returns false. visit may overwrite them.
func visitVersions(cursors []*cursor, visit func(versions memtable.SortedRun) bool) error {
	var versions memtable.SortedRun
	for _, next := range cursors {
		if err := next.loadRow(); err != nil {
			return err
		}
	}
	for {
		if cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.rest.Len() == 0 }); len(cursors) == 0 {
			return nil
		}
		lowest := slices.MinFunc(cursors, func(a, b *cursor) int { return compareRows(a.rest.GetRow(0), b.rest.GetRow(0)) })
		versions.Reset()
		for _, next := range append([]*cursor{lowest}, cursors...) {
			for next.rest.Len() > 0 && (versions.Len() == 0 || compareRows(next.rest.GetRow(0), versions.GetRow(0)) == 0) {
				versions.AppendKey(next.rest.Entries[0], next.rest.Key(0))
				next.rest.Entries = next.rest.Entries[1:]
				if err := next.loadRow(); err != nil {
					return err
				}
			}
		}
		if !visit(versions) {
			return nil
		}
	}
}

// visitLiveRows calls visit for the live rows from start up to end, which is excluded unless its Key is nil, until visit returns false.
func visitLiveRows(tables []*table, start, end base.Row, visit func(base.Row) bool) error {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	var cursors []*cursor
	for _, next := range tables {
		if keyRange := (keyspace.Range{First: start.Position, Last: end.Position}); next.overlapsRange(keyRange) {
			opened, err := next.openCursor(keyRange, start.Key, buffer)
			if err != nil {
				return err
			}
			cursors = append(cursors, opened)
		}
	}
	return visitVersions(cursors, func(versions memtable.SortedRun) bool {
		if row := versions.GetRow(0); compareRows(row, start) < 0 {
			return true
		} else if end.Key != nil && compareRows(row, end) >= 0 {
			return false
		}
		versions.ResolveVersions(false)
		return versions.Len() == 0 || visit(versions.GetRow(0))
	})
}

var errScanStopped = errors.New("the visitor has stopped the scan")

// ScanCatalog calls visit for the catalog rows of keyRange, which is within one partition, that start with prefix, until visit returns false.
func (t *Store) ScanCatalog(keyRange keyspace.Range, prefix []byte, visit func(base.Row) bool) error {
	visitMatch := func(row base.Row) bool {
		return !base.IsCatalogRow(row.Key) || !bytes.HasPrefix(row.Key, prefix) || visit(row)
	}
	if keyRange.First == keyRange.Last {
		return t.seekPrefix(keyRange.First, prefix, visitMatch)
	}
	err := t.Scan(Query{Range: keyRange, Limit: catalogBatchRows, IncludesCatalog: true}, func(rows memtable.SortedRun) error {
		for index := range rows.Entries {
			if !visitMatch(rows.GetRow(index)) {
				return errScanStopped
			}
		}
		return nil
	})
	if errors.Is(err, errScanStopped) {
		return nil
	}
	return err
}

// seekPrefix calls visit for the live rows at position from prefix on, at least as far as they start with it, until visit returns false.
func (t *Store) seekPrefix(position keyspace.Position, prefix []byte, visit func(base.Row) bool) error {
	current, err := t.acquireVersion(byte(t.config.Layout.LocatePartition(position)), nil)
	if err != nil {
		return err
	}
	defer current.release()
	end := base.Row{Position: position, Key: []byte{1}}
	if last := len(prefix) - 1; last >= 0 && prefix[last] < 0xff {
		end.Key = append(slices.Clone(prefix[:last]), prefix[last]+1)
	}
	return visitLiveRows(current.tables, base.Row{Position: position, Key: prefix}, end, visit)
}
