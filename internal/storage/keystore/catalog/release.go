package catalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// keyResolver finds the keys that the entries of a holder's manifest stand for.
type keyResolver struct {
	reader  Reader
	denials *denialIndex
	holder  ID
}

// heldKey is a key that a keyResolver's holder holds.
type heldKey struct {
	keyID
	Holders
	// saved is the key's row, or zero if it is denied or lost. It is valid only during a visit.
	saved base.Row
}

// splitKeyIDs sorts keys, and returns those of each partition that has any.
func splitKeyIDs(layout base.Layout, keys []keyID) (parts [][]keyID) {
	slices.SortFunc(keys, compareKeyIDs)
	for len(keys) > 0 {
		last := layout.GetRange(layout.LocatePartition(keys[0].position)).Last
		end := slices.IndexFunc(keys, func(key keyID) bool { return key.position > last })
		if end < 0 {
			end = len(keys)
		}
		parts, keys = append(parts, keys[:end]), keys[end:]
	}
	return parts
}

// visitHeldKeys visits once each held key that the sorted entries of one partition stand for.
// It reports whether the result depends on the denials, which may be those of another commit than state.
func (r keyResolver) visitHeldKeys(state *memtable.Partition, entries []keyID, visit func(heldKey)) (usedDenials bool, err error) {
	positions := make([]keyspace.Position, len(entries))
	for index, entry := range entries {
		positions[index] = entry.position
	}
	positions = slices.Compact(positions)
	var suffixes []suffix
	err = r.reader.ReadPositions(state, positions, func(index int, rows PositionRows) error {
		position := positions[index]
		for suffixes = suffixes[:0]; len(entries) > 0 && entries[0].position == position; entries = entries[1:] {
			if entries[0].isPositionOnly {
				suffixes, usedDenials = r.appendSuffixes(suffixes, position, rows.Rows), usedDenials || rows.IsTruncated
			} else {
				suffixes = append(suffixes, entries[0].suffix)
			}
		}
		for suffixIndex, candidate := range suffixes {
			if slices.Contains(suffixes[:suffixIndex], candidate) {
				continue
			}
			key := keyID{position: position, suffix: candidate}
			found, err := findHolders(r.reader, state, rows, key, r.holder)
			if err != nil {
				return err
			} else if found.own > 0 {
				visit(heldKey{key, found, findSavedKey(rows.Rows, candidate)})
			}
		}
		return nil
	})
	return usedDenials, err
}

// appendSuffixes appends the suffix of every key at position that the holder may hold. rows is those of that position.
func (r keyResolver) appendSuffixes(suffixes []suffix, position keyspace.Position, rows []base.Row) []suffix {
	for _, row := range rows {
		if isHolderRow(row.Key) {
			held, _ := decodeHolder(row.Key)
			suffixes = append(suffixes, held)
		} else if !base.IsCatalogRow(row.Key) {
			suffixes = append(suffixes, computeSuffix(row.Key))
		}
	}
	for _, denied := range r.denials.listAt(position) {
		suffixes = append(suffixes, computeSuffix([]byte(denied.key)))
	}
	return suffixes
}

func findSavedKey(rows []base.Row, expected suffix) base.Row {
	for _, row := range rows {
		if !base.IsCatalogRow(row.Key) && computeSuffix(row.Key) == expected {
			return row
		}
	}
	return base.Row{}
}

// release drops the holds of one holder, and removes the keys that nothing else holds. One read of each position finds all of its deletions.
type release struct {
	resolver keyResolver
	keyCount int
	parts    []releasePart
}

// releasePart is the keys of a release in one partition.
type releasePart struct {
	keys []keyID
	// deletions, of which removedCount are of saved keys, is valid at the commit asOf if isRead is set.
	deletions    memtable.SortedRun
	removedCount int
	asOf         base.Sequence
	isRead       bool
}

// newRelease sorts and retains keys.
func newRelease(resolver keyResolver, layout base.Layout, keys []keyID) *release {
	r := &release{resolver: resolver, keyCount: len(keys)}
	for _, part := range splitKeyIDs(layout, keys) {
		r.parts = append(r.parts, releasePart{keys: part})
	}
	return r
}

func (r *release) reset() {
	for index := range r.parts {
		r.parts[index].isRead = false
	}
}

// readKeys brings the deletions up to date with view.
func (r *release) readKeys(ctx context.Context, view *memtable.View) error {
	var reads []func() error
	for index := range r.parts {
		part := &r.parts[index]
		state := view.GetPartition(part.keys[0].position)
		hasChanged := func(key keyID) bool { return state.MayHaveChanged(key.position, part.asOf) }
		if !part.isRead || state.LastCommit() > part.asOf && slices.ContainsFunc(part.keys, hasChanged) {
			part.isRead = false
			reads = append(reads, func() error { return cmp.Or(r.readPart(state, part), ctx.Err()) })
		}
		part.asOf = state.LastCommit()
	}
	return runReads(reads)
}

func (r *release) readPart(state *memtable.Partition, part *releasePart) error {
	const usualDeletedBytes = 48
	part.deletions.Reset()
	part.deletions.Grow(2*len(part.keys), usualDeletedBytes*len(part.keys))
	part.removedCount = 0
	usedDenials, err := r.resolver.visitHeldKeys(state, part.keys, func(key heldKey) {
		if appendHolderDeletion(&part.deletions, key.keyID, r.resolver.holder, key.own); key.hasOther {
			return
		}
		appendHolderDeletion(&part.deletions, key.keyID, plainHolder, key.plain)
		if key.plain == 0 && key.saved.Sequence > 0 {
			part.deletions.AppendRow(key.saved, true)
			part.removedCount++
		}
	})
	// The last read precedes the commit directly, so its denials are those of its state.
	part.isRead = err == nil && !usedDenials
	return err
}

// appendDeletions returns the number of keys that it removes.
func (r *release) appendDeletions(commit Commit) (removedCount int) {
	for _, part := range r.parts {
		commit.Changes.AppendRun(part.deletions)
		removedCount += part.removedCount
	}
	return removedCount
}
