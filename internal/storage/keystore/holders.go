package keystore

import (
	"cmp"
	"context"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// maxScannedHolders is how many rows of one key readHolders scans before it seeks the ones that matter. A block can be in every dataset.
const maxScannedHolders = 8

// holders describes the holderRow values of one key, as one request sees them.
//
// A key is saved exactly if it is not denied, and a generation or a plain Put holds it.
// A saved key without rows is held by a plain Put. Generations hold denied keys too.
type holders struct {
	// plain and own are the sequences of the rows of plainHolder and of the request's generation, or 0.
	plain, own Sequence
	// hasOther tells that another generation holds the key.
	hasOther bool
	// hasIntact tells that one of those generations is no orphan. Only readHolderSet sets it.
	hasIntact bool
	isRead    bool
}

func (h holders) lacksPlainHold() bool { return h.hasOther && h.plain == 0 }

// isOrphaned reports whether damage has lost every generation that holds the key.
func (h holders) isOrphaned() bool { return h.hasOther && !h.hasIntact }

// holderLookup is the holders of each key of a lookup. Those of a partition are valid at its commit in asOf.
type holderLookup struct {
	holders []holders
	asOf    [base.PartitionCount]Sequence
}

// getHolders returns the holders of the key at keyIndex.
func (r *request) getHolders(keyIndex int) holders {
	if r.holderLookup == nil {
		return holders{}
	}
	return r.holderLookup.holders[keyIndex]
}

// lookUpHolders brings r.holderLookup up to date with current. lookUpKeys precedes it.
func (s *Store) lookUpHolders(ctx context.Context, current *memtable.View, r *request) error {
	if !s.catalog.hasDatasets.Load() || r.operation == resendKeys {
		return nil
	}
	if r.holderLookup == nil {
		r.holderLookup = &holderLookup{holders: make([]holders, r.keys.Len())}
	}
	isDamaged, remaining := len(s.ListDamage()) > 0, r.holderLookup.holders
	var reads []func() error
	for index, keys := range r.keys.SplitByPartition(s.layout) {
		state, results := current.Partitions[index], remaining[:keys.Len()]
		remaining = remaining[keys.Len():]
		var outdated []int
		for keyIndex, e := range keys.Entries {
			if results[keyIndex].isRead && !state.MayHaveChanged(e.Position, r.holderLookup.asOf[index]) {
				continue
			}
			results[keyIndex] = holders{}
			if key := keys.Key(keyIndex); isDamaged || state.ResolveSequence(e, key) > 0 || s.catalog.isDenied(e.Position, key) {
				outdated = append(outdated, keyIndex)
			}
		}
		if r.holderLookup.asOf[index] = state.LastCommit(); len(outdated) == 0 {
			continue
		}
		reads = append(reads, func() (err error) {
			for _, keyIndex := range outdated {
				if results[keyIndex], err = s.readHolders(state, keys.GetRow(keyIndex), r.generation); err != nil {
					break
				}
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	return runReads(reads)
}

// readHolders returns the holders of the key in saved, for a request of the generation own.
func (s *Store) readHolders(state *memtable.Partition, saved base.Row, own generationID) (found holders, err error) {
	prefix, rowCount := computeHolderPrefix(saved.Key), 0
	visit := func(row base.Row) bool {
		switch decodeHolder(row.Key) {
		case plainHolder:
			found.plain = row.Sequence
		case own:
			found.own = row.Sequence
		default:
			found.hasOther = true
		}
		rowCount++
		return rowCount < maxScannedHolders
	}
	err = s.scanCatalog(state, selectPosition(saved.Position), prefix[:], visit)
	if rowCount >= maxScannedHolders {
		for _, id := range []generationID{plainHolder, own} {
			err = cmp.Or(err, s.scanCatalog(state, selectPosition(saved.Position), prefix.encodeRow(id), visit))
		}
	}
	found.isRead = err == nil
	return found, err
}

// heldKey identifies a key by its holderRow values.
type heldKey struct {
	position keyspace.Position
	prefix   holderPrefix
}

// holderSet is the holders of the keys of a range that have any rows.
type holderSet map[heldKey]holders

func (h holderSet) getHolders(position keyspace.Position, key []byte) holders {
	if len(h) == 0 {
		return holders{}
	}
	return h[heldKey{position, computeHolderPrefix(key)}]
}

// readHolderSet replaces the content of set by that of keyRange, which is within the partition state.
func (s *Store) readHolderSet(state *memtable.Partition, keyRange keyspace.Range, set holderSet) error {
	if clear(set); !s.catalog.hasDatasets.Load() {
		return nil
	}
	hasDamage := len(s.ListDamage()) > 0
	return s.scanCatalog(state, keyRange, []byte{0, holderRow}, func(row base.Row) bool {
		key := heldKey{row.Position, holderPrefix(row.Key)}
		found := set[key]
		if id := decodeHolder(row.Key); id == plainHolder {
			found.plain = row.Sequence
		} else {
			found.hasOther, found.hasIntact = true, found.hasIntact || !hasDamage || !s.catalog.isOrphan(id)
		}
		set[key] = found
		return true
	})
}
