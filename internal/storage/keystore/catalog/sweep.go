package catalog

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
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
	// keyCounts, unless nil, receives the key count of each other holder, whose holds on lost keys are then dropped.
	keyCounts    map[ID]uint64
	removedCount int64
}

func (w *sweep) sweepKeyspace(ctx context.Context) error {
	core, layout := w.catalog.core, w.catalog.config.Layout
	// Each step reads at most about Config.PageKeys keys.
	stepBits := min(bits.Len64(uint64(core.GetStatus().KeyCount)/uint64(w.catalog.config.PageKeys)/base.PartitionCount), 17)
	for index := range base.Partition(base.PartitionCount) {
		rest, stepSize := layout.GetRange(index), keyspace.Position(1)<<(int(layout.GetOffsetBits())-stepBits)
		for step := range keyspace.Position(1) << stepBits {
			keyRange := rest
			if step < 1<<stepBits-1 {
				keyRange.Last = layout.GetPrefix(index).Start + (step+1)*stepSize - 1
			}
			rest.First = keyRange.Last + 1
			// This read also keeps the disk's latency outside the commit.
			rows, err := readRows(core, keyRange, nil)
			if err == nil && rows.Len() > 0 {
				core.YieldBulk()
				err = w.sweepRange(ctx, keyRange)
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// sweepStep is the commit of a sweep for one range.
type sweepStep struct {
	Commit
	removedCount int64
	// keptHolds has a holder once for each key that it still holds.
	keptHolds []ID
}

func (w *sweep) sweepRange(ctx context.Context, keyRange keyspace.Range) error {
	var step sweepStep
	err := w.catalog.commitExclusively(ctx, func(commit Commit) error {
		if w.checkStep != nil {
			if err := w.checkStep(); err != nil {
				return err
			}
		}
		step = sweepStep{Commit: commit}
		return w.appendDeletions(&step, keyRange)
	})
	if err != nil {
		return err
	}
	if w.removedCount += step.removedCount; w.keyCounts != nil {
		for _, holder := range step.keptHolds {
			w.keyCounts[holder]++
		}
	}
	return nil
}

func (w *sweep) appendDeletions(step *sweepStep, keyRange keyspace.Range) error {
	core, state := w.catalog.core, step.View.GetPartition(keyRange.First)
	holderRows, savedKeys := map[keyID][]base.Row{}, map[keyID]base.Row{}
	err := core.ScanCatalog(state, keyRange, nil, func(row base.Row) bool {
		switch kind := row.Key[1]; {
		case kind == holderRow:
			held, _ := decodeHolder(row.Key)
			key := keyID{position: row.Position, suffix: held}
			row.Key = slices.Clone(row.Key)
			holderRows[key] = append(holderRows[key], row)
		case kind == manifestRow && w.isReleased(DecodeID(row)), (kind == garbageRow || kind == stagedRow) && !w.catalog.records.isPending(decodeRecord(row)):
			step.deleteRow(row)
		}
		return true
	})
	for isRead := err != nil; !isRead; {
		keys, last, err := core.ReadKeys(state, keyRange)
		if err != nil {
			return err
		}
		for index := range keys.Len() {
			row := keys.GetRow(index)
			savedKeys[keyID{position: row.Position, suffix: computeSuffix(row.Key)}] = row
		}
		keyRange.First, isRead = last+1, last == keyRange.Last
	}
	for key, rows := range holderRows {
		err = cmp.Or(err, w.releaseKey(step, key, savedKeys[key], rows))
	}
	return err
}

// releaseKey deletes those holder rows of one key that are released or break the invariant of Holders. saved is zero if the key is not saved.
func (w *sweep) releaseKey(step *sweepStep, key keyID, saved base.Row, rows []base.Row) error {
	isSaved := saved.Sequence > 0
	isDenied := slices.ContainsFunc(w.catalog.denials.listAt(key.position), func(d denial) bool { return computeSuffix([]byte(d.key)) == key.suffix })
	dropsAllHolds := !isSaved && !isDenied && w.keyCounts != nil
	var plain base.Row
	isHeld := false
	for _, row := range rows {
		switch _, holder := decodeHolder(row.Key); {
		case holder == plainHolder:
			plain = row
		case dropsAllHolds || w.isReleased(holder):
			step.deleteRow(row)
		default:
			isHeld, step.keptHolds = true, append(step.keptHolds, holder)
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
