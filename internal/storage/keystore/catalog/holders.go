package catalog

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// readConcurrency is how many partitions one call reads at once. A disk serves random reads several times faster in parallel.
const readConcurrency = 16

// Holders describes the holder rows of one key, as one request sees them.
//
// A saved key without rows is held by a plain Put. Datasets hold denied keys too.
type Holders struct {
	// plain and own are the sequences of the rows of plainHolder and of the request's holder, or 0.
	plain, own base.Sequence
	// suffix is the key's if it has rows, or the request adds some.
	suffix suffix
	// hasOther tells that another dataset holds the key.
	hasOther bool
	// hasIntact tells that one of those is no orphan. Only a KeyPage has it.
	hasIntact bool
	isRead    bool
}

// HasDataset reports whether a dataset holds the key.
func (h Holders) HasDataset() bool { return h.hasOther }

// LacksPlainHold reports whether only datasets hold the key.
func (h Holders) LacksPlainHold() bool { return h.hasOther && h.plain == 0 }

// IsOrphaned reports whether damage has lost every dataset that holds the key.
func (h Holders) IsOrphaned() bool { return h.hasOther && !h.hasIntact }

// addRow notes the holderRow of holder, for a request of own.
func (h *Holders) addRow(holder, own ID, sequence base.Sequence) {
	switch holder {
	case plainHolder:
		h.plain = sequence
	case own:
		h.own = sequence
	default:
		h.hasOther = true
	}
}

// findHolders returns the holders of key for a request of own. rows is those of its position.
func findHolders(reader Reader, state *memtable.Partition, rows PositionRows, key keyID, own ID) (Holders, error) {
	if rows.IsTruncated {
		return seekHolders(reader, state, key, own)
	}
	found := Holders{suffix: key.suffix, isRead: true}
	for _, row := range rows.Rows {
		if !isHolderRow(row.Key) {
			continue
		}
		if held, holder := decodeHolder(row.Key); held == key.suffix {
			found.addRow(holder, own, row.Sequence)
		}
	}
	return found, nil
}

// seekHolders is findHolders for a key that may have a million rows. It reads only those that matter.
func seekHolders(reader Reader, state *memtable.Partition, key keyID, own ID) (found Holders, err error) {
	visit := func(row base.Row) bool {
		_, holder := decodeHolder(row.Key)
		found.addRow(holder, own, row.Sequence)
		return !found.hasOther
	}
	for _, prefix := range [][]byte{appendHolderPrefix(nil, key.suffix), appendHolderRow(nil, key.suffix, plainHolder), appendHolderRow(nil, key.suffix, own)} {
		err = cmp.Or(err, reader.ScanCatalog(state, selectPosition(key.position), prefix, visit))
	}
	found.suffix, found.isRead = key.suffix, err == nil
	return found, err
}

// holderLookup is the holders of each key of a request. Those of a partition are valid at its commit in asOf.
type holderLookup struct {
	holders []Holders
	asOf    [base.PartitionCount]base.Sequence
}

// UnreadSequence is that of a key that the tables may hold. If ReadsHolders is true, PrepareRequest replaces it.
const UnreadSequence base.Sequence = 1<<48 - 1

// ReadsHolders reports whether PrepareRequest reads the positions of the saved keys of r. Once true, it stays so.
func (c *Catalog) ReadsHolders(r *Request) bool { return c.HasHolders() && r.Operation != ResendKeys }

// PrepareRequest brings what r has read up to date with view. A call after the first reads only what has changed.
func (c *Catalog) PrepareRequest(ctx context.Context, view *memtable.View, keys memtable.SortedRun, r *Request) error {
	if r.released != nil {
		return r.released.readKeys(ctx, view)
	} else if !c.ReadsHolders(r) {
		return nil
	}
	isFirstCall := r.lookup == nil
	if isFirstCall {
		r.lookup = &holderLookup{holders: make([]Holders, keys.Len())}
		for index := 0; index < keys.Len() && r.Operation == HoldKeys; index++ {
			r.lookup.holders[index].suffix = computeSuffix(keys.Key(index))
		}
	}
	hasDamage, remaining := len(c.core.GetStatus().Damage) > 0, r.lookup.holders
	var reads []func() error
	for index, part := range keys.SplitByPartition(view.Layout) {
		state, results := view.Partitions[index], remaining[:part.Len()]
		remaining = remaining[part.Len():]
		var outdated []int
		isUnchanged := !isFirstCall && state.LastCommit() == r.lookup.asOf[index]
		for keyIndex, e := range part.Entries {
			var isCurrent bool
			key := part.Key(keyIndex)
			if results[keyIndex].isRead {
				isCurrent = isUnchanged || !state.MayHaveChanged(e.Position, r.lookup.asOf[index])
			} else {
				// Only within a commit are the denials sure to be those of view. An earlier call may have missed the one that removed the key.
				isCurrent = isUnchanged && !c.IsDenied(e.Position, key)
			}
			if isCurrent && e.Sequence() != UnreadSequence {
				continue
			}
			results[keyIndex] = Holders{suffix: results[keyIndex].suffix}
			if hasDamage || e.Sequence() == UnreadSequence || state.ResolveSequence(e, key) > 0 || c.IsDenied(e.Position, key) {
				outdated = append(outdated, keyIndex)
			}
		}
		if r.lookup.asOf[index] = state.LastCommit(); len(outdated) > 0 {
			reads = append(reads, func() error { return cmp.Or(readHolders(c.core, state, part, outdated, r.holder, results), ctx.Err()) })
		}
	}
	err := runReads(reads)
	if err != nil {
		r.lookup = nil
	}
	return err
}

// readHolders sets results at each of keyIndexes to the holders of that key, for a request of own. It also replaces UnreadSequence.
func readHolders(reader Reader, state *memtable.Partition, keys memtable.SortedRun, keyIndexes []int, own ID, results []Holders) error {
	positions := make([]keyspace.Position, len(keyIndexes))
	for index, keyIndex := range keyIndexes {
		positions[index] = keys.Position(keyIndex)
	}
	positions = slices.Compact(positions)
	return reader.ReadPositions(state, positions, func(index int, rows PositionRows) (err error) {
		for ; len(keyIndexes) > 0 && keys.Position(keyIndexes[0]) == positions[index] && err == nil; keyIndexes = keyIndexes[1:] {
			e, key := &keys.Entries[keyIndexes[0]], keys.Key(keyIndexes[0])
			if e.Sequence() == UnreadSequence {
				e.SetSequence(rows.findSequence(key))
			}
			results[keyIndexes[0]], err = findHolders(reader, state, rows, keyID{position: e.Position, suffix: computeSuffix(key)}, own)
		}
		return err
	})
}

// findSequence returns the sequence of key, or 0.
func (p PositionRows) findSequence(key []byte) base.Sequence {
	for _, row := range p.Rows {
		if bytes.Equal(row.Key, key) {
			return row.Sequence
		}
	}
	return 0
}

// runReads runs reads on up to readConcurrency goroutines, of which the caller's is one.
func runReads(reads []func() error) error {
	var startedCount atomic.Int64
	runWorker := func() (err error) {
		for err == nil {
			next := int(startedCount.Add(1)) - 1
			if next >= len(reads) {
				break
			}
			err = reads[next]()
		}
		return err
	}
	var workers errgroup.Group
	for range min(len(reads), readConcurrency) - 1 {
		workers.Go(runWorker)
	}
	return cmp.Or(runWorker(), workers.Wait())
}

// HasHolders reports whether any key may have holder rows.
func (c *Catalog) HasHolders() bool { return c.records.hasHolders.Load() }
