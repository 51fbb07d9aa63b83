package catalog

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	// ReceiptLifetime is the least time for which a keystore recognizes a call after its last attempt. It counts on the local clock, and again after each Open.
	ReceiptLifetime = 3 * time.Minute
	// maxRowReceipts keeps a receiptRow at half of a table's block.
	maxRowReceipts = 400
	// maxExpiredRows bounds the receipts that one commit deletes.
	maxExpiredRows = 32
	callIDSize     = 8
)

// Call identifies a write that may be attempted several times, and takes effect once. The zero value is a write without an identity.
type Call struct {
	ID uint64
	// IsRepeat tells that an earlier attempt may have taken effect. Only such an attempt is looked up.
	IsRepeat bool
}

// receipt is a receiptRow, which has the IDs of the calls of one commit in ascending order.
type receipt struct {
	row    base.Row
	seenAt time.Time
}

// receiptPrefixSize covers the kind and the commit, which makes the row unique.
const receiptPrefixSize = 2 + 8

func (r receipt) containsCall(id uint64) bool {
	ids := r.row.Key[receiptPrefixSize:]
	_, isFound := sort.Find(len(ids)/callIDSize, func(index int) int { return cmp.Compare(id, binary.BigEndian.Uint64(ids[index*callIDSize:])) })
	return isFound
}

// Receipts is the calls that a keystore has recently applied. It is safe for concurrent use.
type Receipts struct {
	mutex sync.RWMutex
	// receipts is in the order of commits.
	receipts []receipt
}

// Receipts returns the recent calls. They are complete once the catalog is loaded.
func (c *Catalog) Receipts() *Receipts { return &c.receipts }

// IsApplied reports whether an earlier attempt of call is committed.
func (x *Receipts) IsApplied(call Call) bool {
	if !call.IsRepeat {
		return false
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.ContainsFunc(x.receipts, func(r receipt) bool { return r.containsCall(call.ID) })
}

// AppendRows adds the receipts of callIDs to commit, and deletes expired ones. It sorts callIDs.
func (x *Receipts) AppendRows(commit Commit, callIDs []uint64) {
	if len(callIDs) == 0 {
		return
	}
	slices.Sort(callIDs)
	for ids := range slices.Chunk(slices.Compact(callIDs), maxRowReceipts) {
		row := binary.BigEndian.AppendUint64(append(make([]byte, 0, receiptPrefixSize+callIDSize*len(ids)), 0, receiptRow), uint64(commit.View.Sequence))
		for _, id := range ids {
			row = binary.BigEndian.AppendUint64(row, id)
		}
		commit.putRow(base.Row{Position: receiptRange.First + keyspace.Position(uint16(commit.View.Sequence)), Key: row})
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, oldest := range x.receipts[:min(len(x.receipts), maxExpiredRows)] {
		if time.Since(oldest.seenAt) > ReceiptLifetime {
			commit.deleteRow(oldest.row)
		}
	}
}

// applyRow indexes a receiptRow or its deletion.
func (x *Receipts) applyRow(row base.Row, isDeletion bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !isDeletion {
		row.Key = slices.Clone(row.Key)
		x.receipts = append(x.receipts, receipt{row, time.Now()})
	} else if index := slices.IndexFunc(x.receipts, func(r receipt) bool { return slices.Equal(r.row.Key, row.Key) }); index >= 0 {
		x.receipts = slices.Delete(x.receipts, index, index+1)
	}
}

// replaceReceipts takes over the receipts of loaded, which are in any order.
func (x *Receipts) replaceReceipts(loaded *Receipts) {
	slices.SortFunc(loaded.receipts, func(a, b receipt) int { return cmp.Compare(a.row.Sequence, b.row.Sequence) })
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.receipts = loaded.receipts
}
