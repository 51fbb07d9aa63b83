package catalog

import (
	"bytes"
	"cmp"
	"context"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	// HomePageCount is the number of pages into which the names of Homes are divided, by their hash.
	HomePageCount = 1 << 16
	// maxHomeListing is the record count at which ListRecords takes no further pages.
	maxHomeListing = 4096
	pagesPerRead   = 256
)

// HomeRecord is what the home shard of a cluster's dataset stores of it. The catalog does not interpret Value, which has at most 12 KiB.
type HomeRecord struct {
	Name  string
	Value []byte
}

// HomeUpdate is a change of a HomeRecord.
type HomeUpdate struct {
	// Value replaces the record's, or deletes the record if it is nil.
	Value []byte
	// CallID, unless 0, gets a receipt.
	CallID uint64
	// MayUseReserve accepts the update when the disk is nearly full.
	MayUseReserve bool
}

// Homes is the records of the datasets whose home shard is this keystore. It is safe for concurrent use.
type Homes struct {
	core  Core
	locks nameLocks
}

// Homes returns the keystore's Homes.
func (c *Catalog) Homes() *Homes { return &c.homes }

// LocateHome returns the position whose shard is the home of the dataset name.
func LocateHome(name string) keyspace.Position { return keyspace.Position(hashName(name) >> 32) }

func locateHomeRow(name string) (keyspace.Position, []byte) {
	return homeRange.First + keyspace.Position(uint16(hashName(name))), appendText([]byte{0, homeRow}, name)
}

func decodeHomeRecord(row base.Row) HomeRecord {
	fields := fieldReader(row.Key[2:])
	return HomeRecord{Name: fields.cutText(), Value: fields}
}

// readRow returns the zero Row and no value if name has no record.
func (h *Homes) readRow(name string) (row base.Row, value []byte, err error) {
	if err := h.core.CheckOpen(); err != nil {
		return row, nil, err
	}
	position, prefix := locateHomeRow(name)
	rows, err := readRows(h.core, selectPosition(position), prefix)
	if rows.SortBySequence(); err != nil || rows.Len() == 0 {
		return row, nil, err
	}
	row = rows.GetRow(rows.Len() - 1)
	return row, row.Key[len(prefix):], nil
}

// UpdateRecord commits the result of update, unless that is nil. update gets the record's value, or nil, and a number that exceeds
// that of each earlier update of name that was committed. No other update of name runs in between. The commit observes the deadline of ctx.
func (h *Homes) UpdateRecord(ctx context.Context, name string, update func(value []byte, sequence uint64) (*HomeUpdate, error)) error {
	ticket := h.locks.enqueueWrite(name, localGeneration, false, nil)
	defer h.locks.releaseTicket(ticket)
	if err := cmp.Or(validateName(name, ""), ticket.waitForTurn(ctx)); err != nil {
		return err
	}
	previous, value, err := h.readRow(name)
	if err != nil {
		return err
	}
	next, err := update(value, uint64(h.core.GetView().Sequence)+1)
	if next == nil || err != nil || bytes.Equal(next.Value, value) {
		return err
	}
	request := &Request{Operation: HoldKeys, Shares: []Share{{Call: Call{ID: next.CallID}}}, appendRows: func(commit Commit) {
		if commit.deleteRow(previous); next.Value != nil {
			position, prefix := locateHomeRow(name)
			commit.putRow(base.Row{Position: position, Key: append(prefix, next.Value...)})
		}
	}}
	if next.MayUseReserve {
		request.Operation = ReleaseKeys
	}
	return h.core.Submit(ctx, memtable.SortedRun{}, request)
}

// ListRecords returns the records of some pages from firstPage on, and the first page that it has not read.
func (h *Homes) ListRecords(firstPage int) (records []HomeRecord, nextPage int, err error) {
	for nextPage = firstPage; nextPage < HomePageCount && len(records) < maxHomeListing; {
		first := homeRange.First + keyspace.Position(nextPage)
		nextPage = min(nextPage+pagesPerRead, HomePageCount)
		if err := h.core.CheckOpen(); err != nil {
			return nil, 0, err
		}
		rows, err := readRows(h.core, keyspace.Range{First: first, Last: homeRange.First + keyspace.Position(nextPage-1)}, []byte{0, homeRow})
		if err != nil {
			return nil, 0, err
		}
		for index := range rows.Len() {
			records = append(records, decodeHomeRecord(rows.GetRow(index)))
		}
	}
	return records, nextPage, nil
}
