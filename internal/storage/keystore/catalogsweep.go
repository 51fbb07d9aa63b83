package keystore

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// errUnheldKey ends a catalogSweep with the policy failOnUnheld.
var errUnheldKey = errors.New("a key has no holder but a lost dataset")

// unheldPolicy is what a catalogSweep does with a saved key whose last holder it would release.
type unheldPolicy int

const (
	failOnUnheld unheldPolicy = iota
	removeUnheld
	// keepUnheld leaves the key saved, as a plain Put would.
	keepUnheld
)

// catalogSweep deletes the rows of generations by reading the whole keyspace, because damage has lost their manifests.
type catalogSweep struct {
	store *Store
	// isReleased selects the generations. checkStep may be nil, and ends the sweep with its error. Both are called under commitLock.
	isReleased func(generationID) bool
	checkStep  func() error
	policy     unheldPolicy
	// keyCounts, unless nil, receives the key count of each other generation, whose holds on lost keys are then dropped.
	keyCounts    map[generationID]uint64
	removedCount int64
}

func (w *catalogSweep) sweepKeyspace(ctx context.Context) error {
	s := w.store
	// Each step reads at most about limits.pageKeys keys.
	prefixBits := min(max(bits.Len64(uint64(s.Usage().Keys)/uint64(s.limits.pageKeys)), bits.Len(base.PartitionCount)), 24)
	for step := range keyspace.Position(1) << prefixBits {
		keyRange := keyspace.NewPrefix(step<<(keyspace.PositionBits-prefixBits), uint8(prefixBits)).Range()
		keyRange = keyspace.Range{First: s.layout.MapIntoScope(keyRange.First), Last: s.layout.MapIntoScope(keyRange.Last)}
		if step == 0 {
			keyRange.First = 0 // garbageRange may precede the scope.
		}
		// This read also keeps the disk's latency outside commitLock.
		rows, err := s.readCatalog(keyRange, nil)
		if err == nil && rows.Len() > 0 {
			s.yieldBulk()
			err = w.sweepRange(ctx, keyRange)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// sweepStep is the commit of a catalogSweep for one range.
type sweepStep struct {
	*commit
	removedCount int64
	// keptHolds has a generation once for each key that it still holds.
	keptHolds []generationID
}

func (w *catalogSweep) sweepRange(ctx context.Context, keyRange keyspace.Range) error {
	var step sweepStep
	err := w.store.commitExclusively(ctx, func(c *commit) error {
		if w.checkStep != nil {
			if err := w.checkStep(); err != nil {
				return err
			}
		}
		step = sweepStep{commit: c}
		return w.appendDeletions(&step, keyRange)
	})
	if err != nil {
		return err
	}
	if w.removedCount += step.removedCount; w.keyCounts != nil {
		for _, id := range step.keptHolds {
			w.keyCounts[id]++
		}
	}
	return nil
}

func (w *catalogSweep) appendDeletions(step *sweepStep, keyRange keyspace.Range) error {
	s := w.store
	state, _ := step.next.ClipToPartition(keyRange)
	holderRows, savedKeys := map[heldKey][]base.Row{}, map[heldKey]base.Row{}
	err := s.scanCatalog(state, keyRange, nil, func(row base.Row) bool {
		switch kind := row.Key[1]; {
		case kind == holderRow:
			key := heldKey{row.Position, holderPrefix(row.Key)}
			row.Key = slices.Clone(row.Key)
			holderRows[key] = append(holderRows[key], row)
		case kind == manifestRow && w.isReleased(decodeGenerationID(row)), kind == garbageRow && !s.catalog.isCurrentGarbage(decodeGeneration(row)):
			step.changes.AppendRow(row, true)
		}
		return true
	})
	for isRead := err != nil; !isRead; {
		page, err := s.readPage(state, keyRange, 0, s.limits.pageKeys, nil)
		if err != nil {
			return err
		}
		for index := range page.keys.Len() {
			row := page.keys.GetRow(index)
			savedKeys[heldKey{row.Position, computeHolderPrefix(row.Key)}] = row
		}
		keyRange.First, isRead = page.keyRange.Last+1, page.keyRange.Last == keyRange.Last
	}
	for key, rows := range holderRows {
		err = cmp.Or(err, w.releaseKey(step, key, savedKeys[key], rows))
	}
	return err
}

// releaseKey deletes those holder rows of one key that are released or break the invariant of holders. saved is zero if the key is not saved.
func (w *catalogSweep) releaseKey(step *sweepStep, key heldKey, saved base.Row, rows []base.Row) error {
	isSaved := saved.Sequence > 0
	isDenied := slices.ContainsFunc(step.catalog.listDenials(key.position), func(d denial) bool { return computeHolderPrefix([]byte(d.key)) == key.prefix })
	dropsAllHolds := !isSaved && !isDenied && w.keyCounts != nil
	var plain base.Row
	isHeld := false
	for _, row := range rows {
		switch id := decodeHolder(row.Key); {
		case id == plainHolder:
			plain = row
		case dropsAllHolds || w.isReleased(id):
			step.changes.AppendRow(row, true)
		default:
			isHeld, step.keptHolds = true, append(step.keptHolds, id)
		}
	}
	if plain.Sequence > 0 && (!isHeld || !isSaved) {
		step.changes.AppendRow(plain, true)
	}
	if !isSaved || isHeld || plain.Sequence > 0 || w.policy == keepUnheld {
		return nil
	} else if w.policy == failOnUnheld {
		return errUnheldKey
	}
	step.changes.AppendRow(saved, true)
	step.removedCount++
	return nil
}

// commitExclusively commits the changes that build appends, if there are any. No other commit
// comes between the reads of build and its changes, and the catalog is complete. build may be called again.
func (s *Store) commitExclusively(ctx context.Context, build func(*commit) error) error {
	var changes memtable.SortedRun
	err := s.retryAfterSalvage(func() error {
		s.commitLock.acquire()
		defer s.commitLock.release()
		if err := s.checkOpen(); err != nil {
			return err
		} else if err := s.loadCatalogLocked(); err != nil {
			return err
		}
		c := &commit{next: *s.view.Load(), catalog: s.catalog}
		c.next.Sequence++
		if err := build(c); err != nil || c.changes.Len() == 0 {
			return err
		} else if err := s.checkWriteCapacity(true); err != nil {
			return err
		}
		c.applyPending()
		changes = c.changes
		return s.publishCommit(c)
	})
	s.waitForFlushes(ctx, changes)
	return err
}
