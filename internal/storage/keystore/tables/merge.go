package tables

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	// maxTables is the number of tables at which a partition's flushes should wait for its merges.
	maxTables = 40
	// A table merges with the newer ones once they are at least minMergeTables in all, and tierRatio times its size. So about six equal tables merge.
	minMergeTables = 4
	tierRatio      = 4.5
	// maxGarbageRatio is the ratio of a partition's key bytes to those of its deletions below which it is merged whole: an eighth of its keys are deleted.
	maxGarbageRatio = 9
	// Once in fullMergePeriod, a partition is merged whole if its oldest table is less than fullMergeRatio times
	// the others. Except in a bulk load, the lookup of most saved keys then ends in the first table.
	fullMergePeriod = 10 * time.Minute
	fullMergeRatio  = 4
	// badSectorDelay is how long merges avoid a table in which one has met a bad sector.
	badSectorDelay = time.Hour
	// mergeBatchRows is how many rows a merge sorts at once. They fit the processor's cache.
	mergeBatchRows = 8192
)

// Merge replaces the newest tables of a partition by one.
type Merge struct {
	store   *Store
	index   base.Partition
	version *version
	// start is the index in version of the first input.
	start       int
	outputBytes int64
}

// estimateOutput returns about the size of a merge of tables from start on. Only that of all tables is sure to drop deletions and their rows.
func estimateOutput(tables []*table, start int) (size int64) {
	for _, next := range tables[start:] {
		if size += next.size; start == 0 {
			size -= 2 * next.deletedBytes
		}
	}
	return size
}

// skipUnreadable returns the index of the first table that a merge may read.
func skipUnreadable(tables []*table, now time.Time) int {
	for index, next := range slices.Backward(tables) {
		if failedAt := next.mergeFailedAt.Load(); failedAt != nil && now.Sub(*failedAt) < badSectorDelay {
			return index + 1
		}
	}
	return 0
}

// planMerge returns the first input of the smallest due merge of tables, or -1. isPostponed tells that one is due once mayMergeWhole is set.
func planMerge(tables []*table, mayMergeWhole bool, now time.Time) (start int, isPostponed bool) {
	first := skipUnreadable(tables, now)
	var newerBytes, rowBytes, deletedBytes int64
	for index := len(tables) - 1; index >= first; index-- {
		next, count := tables[index], len(tables)-index
		// A Pebble table may repeat the rows of another, so no deletion may be dropped without reading them all.
		if next.isPebble && first > 0 {
			return -1, false
		} else if next.isPebble {
			return 0, false
		}
		// The second rule bounds the number of tables whatever their sizes are.
		if count >= minMergeTables && tierRatio*float64(next.size) <= float64(newerBytes) || count == maxTables*3/4 {
			return index, false
		}
		newerBytes, rowBytes, deletedBytes = newerBytes+next.size, rowBytes+next.rowBytes, deletedBytes+next.deletedBytes
	}
	if first > 0 || len(tables) < 2 {
		return -1, false
	}
	isSpread := tables[0].rowBytes < fullMergeRatio*(rowBytes-tables[0].rowBytes)
	if deletedBytes*maxGarbageRatio > rowBytes || isSpread && mayMergeWhole {
		return 0, false
	}
	return -1, isSpread
}

// StartMerge returns the smallest due merge of at most maxBytes, which the caller runs. If there is none,
// it returns the time at which one becomes due without a change, or the zero time. No partition has two merges at once.
func (t *Store) StartMerge(maxBytes int64) (merge *Merge, nextDue time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A store that is only read stays in its format.
	if t.versions[0] == nil || t.isPebble.Load() {
		return nil, nextDue
	}
	now := time.Now()
	for index := range base.Partition(base.PartitionCount) {
		if t.isMerging[index] || t.IsDamaged(index) {
			continue
		}
		current, due := t.versions[index], t.fullMergeTimes[index].Add(fullMergePeriod)
		if start, isPostponed := planMerge(current.tables, !now.Before(due), now); isPostponed && (nextDue.IsZero() || due.Before(nextDue)) {
			nextDue = due
		} else if start >= 0 && estimateOutput(current.tables, start) <= maxBytes {
			merge = &Merge{t, index, current, start, estimateOutput(current.tables, start)}
			maxBytes = merge.outputBytes - 1
		}
	}
	if merge != nil {
		merge.version.acquire()
		t.isMerging[merge.index] = true
	}
	return merge, nextDue
}

// IsBehind reports whether a partition has maxTables tables that merges can reduce, with at most maxBytes of output.
func (t *Store) IsBehind(index base.Partition, maxBytes int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.versions[index]
	if current == nil || len(current.tables) < maxTables {
		return false
	}
	first := len(current.tables) - maxTables
	return skipUnreadable(current.tables, time.Now()) <= first && !current.tables[first].isPebble && estimateOutput(current.tables, 0) <= maxBytes && estimateOutput(current.tables, 1) <= maxBytes
}

// mergeBatches holds *memtable.SortedRun values.
var mergeBatches = sync.Pool{New: func() any { return new(memtable.SortedRun) }}

// Run does the merge. Damage and bad sectors in its inputs are no error: later merges avoid them.
func (m *Merge) Run(ctx context.Context) error {
	t := m.store
	err := m.mergeInputs(ctx)
	if failure, isReadError := errors.AsType[*readError](err); isReadError && IsUnreadable(err) {
		failure.table.mergeFailedAt.Store(new(time.Now()))
		err = nil
	} else if IsDamage(err) {
		err = nil
	}
	m.version.release()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isMerging[m.index] = false; err != nil {
		return fmt.Errorf("merge the tables of partition %d: %w", m.index, err)
	} else if m.start == 0 {
		t.fullMergeTimes[m.index] = time.Now()
	}
	return nil
}

func (m *Merge) mergeInputs(ctx context.Context) error {
	t, inputs := m.store, m.version.tables[m.start:]
	header, err := readNewestHeader(inputs)
	if err != nil {
		return err
	}
	rows := mergeBatches.Get().(*memtable.SortedRun)
	defer mergeBatches.Put(rows)
	merged, err := t.buildTable("merge", byte(m.index), header, m.outputBytes, func(w *Writer) error {
		for query := (Query{Range: t.config.Layout.GetRange(m.index), Limit: mergeBatchRows, IncludesCatalog: true}); ; {
			last, err := readVersions(inputs, query, rows)
			// A deletion stays for as long as an older table may have its row.
			rows.ResolveVersions(m.start > 0)
			if err = cmp.Or(err, w.writeRows(*rows), ctx.Err()); err != nil || last == query.Range.Last {
				return err
			}
			query.Range.First = last + 1
		}
	})
	if err != nil {
		return err
	}
	return t.installTable(merged, func(current []*table) []*table {
		// Only a salvage can have removed the inputs.
		if !slices.Contains(current, inputs[0]) {
			return nil
		}
		return slices.Concat(current[:m.start], []*table{merged}, current[m.start+len(inputs):])
	})
}
