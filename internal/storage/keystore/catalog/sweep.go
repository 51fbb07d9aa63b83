package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// errUnheldKey ends a sweep with the policy failOnUnheld.
var errUnheldKey = errors.New("a key has no holder but a lost dataset")

// unheldPolicy is what a sweep does with a saved key whose last holder it would release.
type unheldPolicy int

const (
	failOnUnheld unheldPolicy = iota
	removeUnheld
	// keepUnheld leaves the key saved, as a plain Put would.
	keepUnheld
)

// sweep deletes holder rows and manifests by reading the whole keyspace, because damage has lost what lists them.
type sweep struct {
	catalog *Catalog
	// isReleased selects the holders and the manifests. checkStep may be nil, and ends the sweep with its error. Both are called between commits.
	isReleased func(ID) bool
	checkStep  func() error
	policy     unheldPolicy
	// heldTotals, unless nil, receives the totals of each other holder, whose holds on lost keys are then dropped.
	heldTotals   map[ID]keyTotals
	removedCount int64
	buffer       memtable.SortedRun
}

func (w *sweep) sweepKeyspace(ctx context.Context) error {
	core := w.catalog.core
	for index := range base.Partition(base.PartitionCount) {
		for rest, isSwept := w.catalog.config.Layout.GetRange(index), false; !isSwept; {
			var rows memtable.SortedRun
			var last keyspace.Position
			// This read also keeps the disk's latency outside the commit.
			err := core.RetryAfterSalvage(func() (err error) {
				rows, last, err = core.ReadRows(core.GetView().Partitions[index], rest, &w.buffer)
				return err
			})
			if err == nil && slices.ContainsFunc(rows.Entries, memtable.Entry.IsCatalogRow) {
				core.YieldBulk()
				last, err = w.sweepRange(ctx, rest)
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			rest.First, isSwept = last+1, last == rest.Last
		}
	}
	return nil
}

// sweepStep is the commit of a sweep for one range.
type sweepStep struct {
	Commit
	removedCount int64
	// keptHolds has a holder once for each key that it still holds.
	keptHolds []keptHold
}

type keptHold struct {
	holder   ID
	position keyspace.Position
}

// sweepRange sweeps the rows from keyRange.First to last in one commit.
func (w *sweep) sweepRange(ctx context.Context, keyRange keyspace.Range) (last keyspace.Position, err error) {
	var step sweepStep
	err = w.catalog.commitExclusively(ctx, func(commit Commit) (err error) {
		if w.checkStep != nil {
			if err := w.checkStep(); err != nil {
				return err
			}
		}
		var rows memtable.SortedRun
		if rows, last, err = w.catalog.core.ReadRows(commit.View.GetPartition(keyRange.First), keyRange, &w.buffer); err != nil {
			return err
		}
		step = sweepStep{Commit: commit}
		return w.appendDeletions(&step, rows)
	})
	if err != nil {
		return last, err
	}
	if w.removedCount += step.removedCount; w.heldTotals != nil {
		for _, hold := range step.keptHolds {
			w.heldTotals[hold.holder] = w.heldTotals[hold.holder].addKey(hold.position)
		}
	}
	return last, nil
}

func (w *sweep) appendDeletions(step *sweepStep, rows memtable.SortedRun) (err error) {
	holderRows, savedKeys := map[keyID][]base.Row{}, map[keyID]base.Row{}
	for index, e := range rows.Entries {
		row := rows.GetRow(index)
		if !e.IsCatalogRow() {
			savedKeys[keyID{position: row.Position, suffix: computeSuffix(row.Key)}] = row
			continue
		}
		switch kind := row.Key[1]; {
		case kind == holderRow:
			held, _ := decodeHolder(row.Key)
			key := keyID{position: row.Position, suffix: held}
			holderRows[key] = append(holderRows[key], row)
		case kind == manifestRow && w.isReleased(DecodeID(row)), (kind == garbageRow || kind == stagedRow) && !w.catalog.records.isPending(decodeRecord(row)):
			step.deleteRow(row)
		}
	}
	for key, rows := range holderRows {
		err = cmp.Or(err, w.releaseKey(step, key, savedKeys[key], rows))
	}
	return err
}

// releaseKey deletes those holder rows of one key that are released or break the invariant of Holders. saved is zero if the key is not saved.
func (w *sweep) releaseKey(step *sweepStep, key keyID, saved base.Row, rows []base.Row) error {
	isSaved := saved.Sequence > 0
	isDenied := slices.ContainsFunc(w.catalog.denials.listAt(key.position), func(d locatedDenial) bool { return computeSuffix([]byte(d.key)) == key.suffix })
	dropsAllHolds := !isSaved && !isDenied && w.heldTotals != nil
	var plain base.Row
	isHeld := false
	for _, row := range rows {
		switch _, holder := decodeHolder(row.Key); {
		case holder == plainHolder:
			plain = row
		case dropsAllHolds || w.isReleased(holder):
			step.deleteRow(row)
		default:
			isHeld, step.keptHolds = true, append(step.keptHolds, keptHold{holder, key.position})
		}
	}
	if !isHeld || !isSaved {
		step.deleteRow(plain)
	}
	if !isSaved || isHeld || plain.Sequence > 0 || w.policy == keepUnheld {
		return nil
	} else if w.policy == failOnUnheld {
		return errUnheldKey
	}
	step.deleteRow(saved)
	step.removedCount++
	return nil
}
