// Package catalog owns a keystore's datasets and denials, and decides what each write does to a key.
//
// A key is saved exactly if it is not denied, and a dataset or a plain Put holds it. The catalog
// stores this as rows that the keystore logs, flushes, salvages and backs up as it does keys:
//
//   - A holder row stands beside its key, and names the dataset by a holder ID that survives replacements.
//   - A manifest lists the keys of one content of a dataset, so a replacement is a difference of two lists.
//   - A record names a manifest. It is a dataset, a staged replacement that awaits its decision, or garbage.
//
// docs/storage.md has the encodings.
package catalog

import (
	"context"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// PositionRows is the keys and the catalog rows of one position.
type PositionRows struct {
	Rows []base.Row
	// IsTruncated tells that Rows has only the keys. A key can have a holder row for each of a million datasets.
	IsTruncated bool
}

// Reader reads the rows of a keystore. Given the state of a partition, it may also return rows of later commits.
type Reader interface {
	// GetView returns the state after the last commit.
	GetView() *memtable.View
	// ScanCatalog visits, in no order, the catalog rows of keyRange that start with prefix, until visit returns false. visit must not block or retain row.Key.
	ScanCatalog(state *memtable.Partition, keyRange keyspace.Range, prefix []byte, visit func(row base.Row) bool) error
	// ReadPositions visits the rows of each of the sorted, distinct positions. visit must not retain them.
	ReadPositions(state *memtable.Partition, positions []keyspace.Position, visit func(index int, rows PositionRows) error) error
	// LookUpKeys sets the sequences of the sorted, distinct keys to those in the tables of view.
	LookUpKeys(view *memtable.View, keys memtable.SortedRun) error
	// ReadRows returns a bounded, sorted run of keys and catalog rows: all from keyRange.First to last. It may use the memory of buffer.
	ReadRows(state *memtable.Partition, keyRange keyspace.Range, buffer *memtable.SortedRun) (rows memtable.SortedRun, last keyspace.Position, err error)
	// RetryAfterSalvage calls read again each time that it has met a damaged table, once that is replaced.
	RetryAfterSalvage(read func() error) error
}

// Writer commits to a keystore.
type Writer interface {
	// WriteKeys validates keys, and commits request for them.
	WriteKeys(ctx context.Context, keys [][]byte, request *Request) (Counts, error)
	// Submit commits request for the sorted, distinct keys.
	Submit(ctx context.Context, keys memtable.SortedRun, request *Request) error
	// CommitExclusively commits the changes of build, if any. No other commit comes between its reads and its changes. build may be called again.
	CommitExclusively(ctx context.Context, build func(Commit) error) error
	// RunBetweenCommits calls run while no commit is in progress.
	RunBetweenCommits(run func())
	// WaitForFlushes keeps a bulk write that starts at position from filling the write buffer.
	WaitForFlushes(ctx context.Context, position keyspace.Position)
}

// Core is what the catalog needs of a keystore.
type Core interface {
	Reader
	Writer
	// CheckOpen returns an error once the keystore is closing.
	CheckOpen() error
	// LocateKey returns the position of key, or why the keystore cannot save it.
	LocateKey(key []byte) (keyspace.Position, error)
	GetStatus() Status
	// NewSorter returns a sorter whose file does not take the disk space that is reserved for removals.
	NewSorter() *extsort.Sorter
	// YieldBulk lets small calls run.
	YieldBulk()
}

// Status is what the keystore records outside its rows.
type Status struct {
	KeyCount int64
	// Damage is the unhealed damage. DamageCommit is the commit at which the last damage was found, also if it is healed.
	Damage       []base.Damage
	DamageCommit base.Sequence
	// LastID is the result of SkipIDs at the last checkpoint.
	LastID        ID
	IsSyncRunning bool
}

// Config configures New.
type Config struct {
	Layout base.Layout
	// BatchKeys is how many keys a dataset's write or drain commits at once.
	BatchKeys int
	// MaxWindowKeys bounds how many keys of its input a dataset's write sorts before it commits them.
	MaxWindowKeys int
}

// Catalog is the datasets and denials of one keystore. It is safe for concurrent use.
type Catalog struct {
	core   Core
	config Config

	records  *recordIndex
	denials  *denialIndex
	receipts Receipts
	homes    Homes
	// isLoaded is false before the first read of the rows, and after a salvage.
	isLoaded atomic.Bool
	// hasAllRecords is isLoaded, unless an I/O error has hidden records.
	hasAllRecords atomic.Bool
	// isComplete is hasAllRecords, unless an I/O error has hidden one copy of the denials.
	isComplete atomic.Bool

	// callLocks orders the calls for each name, and batchLocks the commits of the additions that share a lock of callLocks.
	callLocks, batchLocks nameLocks
}

// New returns a catalog that loads its rows at its first use.
func New(core Core, config Config) *Catalog {
	return &Catalog{core: core, config: config, records: newRecordIndex(), denials: newDenialIndex(), homes: Homes{core: core}}
}

// CountDatasets does not block.
func (c *Catalog) CountDatasets() int64 { return c.records.datasetCount.Load() }

// CountDenials does not block.
func (c *Catalog) CountDenials() int64 { return c.denials.count.Load() }

// ApplyChanges indexes the catalog rows of a commit, before the next one starts.
func (c *Catalog) ApplyChanges(changes memtable.SortedRun) {
	for index, e := range changes.Entries {
		if !e.IsCatalogRow() {
			continue
		}
		switch row := changes.GetRow(index); row.Key[1] {
		case denialRow, listedDenialRow:
			// A commit changes the index only through both copies.
			if DenialRanges[0].Contains(row.Position) {
				c.denials.applyDenial(decodeDenial(row), e.IsDeletion())
			}
		case logIndexRow:
			c.denials.applyLogIndex(decodeLogIndex(row), e.IsDeletion())
		case receiptRow:
			c.receipts.applyRow(row, e.IsDeletion())
		case datasetRow, garbageRow, stagedRow:
			c.records.applyRecord(decodeRecord(row), row.Position, e.IsDeletion())
		}
	}
}

// readRows returns copies of the current catalog rows that start with prefix in keyRange, which is within one partition.
func readRows(reader Reader, keyRange keyspace.Range, prefix []byte) (rows memtable.SortedRun, err error) {
	err = reader.RetryAfterSalvage(func() error {
		rows.Reset()
		return reader.ScanCatalog(reader.GetView().GetPartition(keyRange.First), keyRange, prefix, func(row base.Row) bool {
			rows.AppendRow(row, false)
			return true
		})
	})
	return rows, err
}

func selectPosition(position keyspace.Position) keyspace.Range {
	return keyspace.Range{First: position, Last: position}
}

func containsDamage(entries []base.Damage, position keyspace.Position) bool {
	for _, entry := range entries {
		if entry.First <= position && position <= entry.Last {
			return true
		}
	}
	return false
}
