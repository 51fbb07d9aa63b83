// Package memtable owns the changes that are committed and not yet flushed: immutable sorted runs for each partition.
package memtable

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// SortedRun is a list of changes in keyspace order, immutable once it is shared. It may have deletions,
// catalog rows, and several entries of one key, oldest first.
type SortedRun struct {
	Entries []Entry
	Data    []byte
}

// Entry describes one key of a SortedRun. It holds no pointer, so the garbage collector skips it.
type Entry struct {
	// header is the sequence shifted left by 16, DeletedFlag, CatalogFlag and the key's length.
	// The sequence of a deletion is that of the key that it deletes.
	header   uint64
	Position keyspace.Position
	offset   uint32
}

const (
	// EntrySize is the bytes of an Entry.
	EntrySize = 16
	// DeletedFlag marks the deletion of a row.
	DeletedFlag = 1 << 15
	// CatalogFlag marks a catalog row.
	CatalogFlag = 1 << 14
	// LengthMask covers the key's length in a shape.
	LengthMask = CatalogFlag - 1
)

// NewEntry returns an entry for AppendKey.
func NewEntry(position keyspace.Position, sequence base.Sequence, deleted bool) Entry {
	e := Entry{header: uint64(sequence) << 16, Position: position}
	if deleted {
		e.header |= DeletedFlag
	}
	return e
}

// NewEntryAt returns the entry of a key that is at offset in its run's Data already.
func NewEntryAt(position keyspace.Position, sequence base.Sequence, shape uint64, offset int) Entry {
	return Entry{uint64(sequence)<<16 | shape, position, uint32(offset)}
}

// GetShape returns the flags and the key's length.
func (e Entry) GetShape() uint64 { return e.header & 0xffff }

// ComputeShape returns the GetShape of an entry that saves key.
func ComputeShape(key []byte) uint64 {
	if base.IsCatalogRow(key) {
		return CatalogFlag | uint64(len(key))
	}
	return uint64(len(key))
}

// Sequence returns the commit that saved the key.
func (e Entry) Sequence() base.Sequence { return base.Sequence(e.header >> 16) }

// IsDeletion reports whether e deletes its key.
func (e Entry) IsDeletion() bool { return e.header&DeletedFlag != 0 }

// IsCatalogRow is base.IsCatalogRow of the key.
func (e Entry) IsCatalogRow() bool { return e.header&CatalogFlag != 0 }

func (e Entry) keyLength() uint32 { return uint32(e.header & LengthMask) }

// SetSequence replaces the sequence.
func (e *Entry) SetSequence(sequence base.Sequence) {
	e.header = uint64(sequence)<<16 | e.header&0xffff
}

// Len returns the number of keys.
func (r SortedRun) Len() int { return len(r.Entries) }

// Position returns the position of the key at index.
func (r SortedRun) Position(index int) keyspace.Position { return r.Entries[index].Position }

// Sequence returns the sequence of the key at index.
func (r SortedRun) Sequence(index int) base.Sequence { return r.Entries[index].Sequence() }

// Key returns the key at index. The caller must not modify it.
func (r SortedRun) Key(index int) []byte { return r.Entries[index].GetKey(r.Data) }

// GetKey returns the key of e within data, the SortedRun.Data of its run.
func (e Entry) GetKey(data []byte) []byte {
	end := e.offset + e.keyLength()
	return data[e.offset:end:end]
}

// GetRow returns the entry at index.
func (r SortedRun) GetRow(index int) base.Row {
	return base.Row{Position: r.Position(index), Sequence: r.Sequence(index), Key: r.Key(index)}
}

// AppendKey adds e with a copy of key to r, which must not be shared yet.
func (r *SortedRun) AppendKey(e Entry, key []byte) {
	e.header = e.header&^LengthMask | ComputeShape(key)
	e.offset = uint32(len(r.Data))
	r.Entries = append(r.Entries, e)
	r.Data = append(r.Data, key...)
}

// AppendRow is AppendKey for row or its deletion.
func (r *SortedRun) AppendRow(row base.Row, isDeletion bool) {
	r.AppendKey(NewEntry(row.Position, row.Sequence, isDeletion), row.Key)
}

// Grow makes room in r for keyCount more keys of dataSize bytes in all.
func (r *SortedRun) Grow(keyCount, dataSize int) {
	r.Entries, r.Data = slices.Grow(r.Entries, keyCount), slices.Grow(r.Data, dataSize)
}

// Reset empties r and keeps its memory.
func (r *SortedRun) Reset() { r.Entries, r.Data = r.Entries[:0], r.Data[:0] }

// MemorySize returns the bytes that r holds.
func (r SortedRun) MemorySize() int { return len(r.Entries)*EntrySize + len(r.Data) }

// Slice returns the entries from start up to end.
func (r SortedRun) Slice(start, end int) SortedRun { return SortedRun{r.Entries[start:end], r.Data} }

// SliceRange returns the entries of r that are in keyRange.
func (r SortedRun) SliceRange(keyRange keyspace.Range) SortedRun {
	rest := r.Entries[r.searchPosition(keyRange.First):]
	end := sort.Search(len(rest), func(index int) bool { return rest[index].Position > keyRange.Last })
	return SortedRun{rest[:end], r.Data}
}

// slicePrefix returns the entries whose keys start with prefix. All entries of r have one position.
func (r SortedRun) slicePrefix(prefix []byte) SortedRun {
	start := sort.Search(r.Len(), func(index int) bool { return bytes.Compare(r.Key(index), prefix) >= 0 })
	count := sort.Search(r.Len()-start, func(index int) bool { return !bytes.HasPrefix(r.Key(start+index), prefix) })
	return r.Slice(start, start+count)
}

// searchPosition returns the index of the first entry at or after position.
func (r SortedRun) searchPosition(position keyspace.Position) int {
	return sort.Search(len(r.Entries), func(index int) bool { return r.Entries[index].Position >= position })
}

// SplitByPartition yields the non-empty part of r in each partition.
func (r SortedRun) SplitByPartition(layout base.Layout) iter.Seq2[base.Partition, SortedRun] {
	return func(yield func(base.Partition, SortedRun) bool) {
		for rest := r; rest.Len() > 0; {
			index := layout.LocatePartition(rest.Position(0))
			part := rest.SliceRange(layout.GetRange(index))
			if !yield(index, part) {
				return
			}
			rest = rest.Slice(part.Len(), rest.Len())
		}
	}
}

// FindLatest returns the last entry of key.
func (r SortedRun) FindLatest(position keyspace.Position, key []byte) (latest Entry, found bool) {
	end := sort.Search(len(r.Entries), func(index int) bool {
		e := r.Entries[index]
		return e.Position > position || e.Position == position && string(e.GetKey(r.Data)) > string(key)
	})
	if end == 0 || r.Position(end-1) != position || !bytes.Equal(r.Key(end-1), key) {
		return latest, false
	}
	return r.Entries[end-1], true
}

// SortBySequence puts the oldest entry first.
func (r SortedRun) SortBySequence() {
	slices.SortFunc(r.Entries, func(a, b Entry) int { return cmp.Compare(a.Sequence(), b.Sequence()) })
}

// SortDistinct sorts r and returns one entry of each key.
func (r SortedRun) SortDistinct() SortedRun {
	r.SortEntries()
	return r.SelectLatest(0, 0)
}

// AppendRun adds the entries and all key bytes of other to r, which must not be shared yet.
func (r *SortedRun) AppendRun(other SortedRun) {
	start, shift := r.Len(), uint32(len(r.Data))
	r.Entries, r.Data = append(r.Entries, other.Entries...), append(r.Data, other.Data...)
	added := r.Entries[start:]
	for index := range added {
		added[index].offset += shift
	}
}

// AppendCompacted is AppendRun that copies only the keys of the entries, in their order.
func (r *SortedRun) AppendCompacted(other SortedRun) {
	entries, data := r.Entries, r.Data
	for _, e := range other.Entries {
		entries, data = append(entries, Entry{e.header, e.Position, uint32(len(data))}), append(data, e.GetKey(other.Data)...)
	}
	*r = SortedRun{entries, data}
}

// Clone returns a copy of r. It drops the key bytes of other entries if they are many.
func (r SortedRun) Clone() SortedRun {
	if len(r.Data) > r.sumKeyLengths()*9/8 {
		return MergeRuns(r)
	}
	// Unlike make, this does not clear the memory first.
	return SortedRun{append([]Entry(nil), r.Entries...), append([]byte(nil), r.Data...)}
}

// IsSuperseded reports whether the entry after index has the same key.
func (r *SortedRun) IsSuperseded(index int) bool {
	return index+1 < len(r.Entries) && r.hasEqualKeys(&r.Entries[index], &r.Entries[index+1])
}

// hasEqualKeys is small enough for the compiler to inline, which matters because most positions differ.
func (r *SortedRun) hasEqualKeys(a, b *Entry) bool {
	return a.Position == b.Position && r.hasEqualBytes(a, b)
}

//go:noinline
func (r *SortedRun) hasEqualBytes(a, b *Entry) bool {
	return bytes.Equal(a.GetKey(r.Data), b.GetKey(r.Data))
}

// SelectLatest returns each key's last entry, if it saves the key with a sequence of at least
// lowest or is a deletion, and has none of excludedFlags. It shares the key bytes of r.
func (r SortedRun) SelectLatest(lowest base.Sequence, excludedFlags uint64) SortedRun {
	entries := r.Entries
	count, hasSuperseded := 0, false
	for index := range entries {
		if entries[index].isSelected(lowest, excludedFlags) {
			count++
		}
		hasSuperseded = hasSuperseded || index > 0 && r.hasEqualKeys(&entries[index-1], &entries[index])
	}
	if count == 0 {
		return SortedRun{}
	} else if count == len(entries) && !hasSuperseded {
		return r
	}
	selected := make([]Entry, 0, count)
	for index, e := range entries {
		if e.isSelected(lowest, excludedFlags) && (!hasSuperseded || !r.IsSuperseded(index)) {
			selected = append(selected, e)
		}
	}
	return SortedRun{selected, r.Data}
}

func (e Entry) isSelected(lowest base.Sequence, excludedFlags uint64) bool {
	return e.header&excludedFlags == 0 && (e.Sequence() >= lowest || e.IsDeletion())
}

// SelectSaved returns the keys whose last entry saves them with a sequence above after.
func (r SortedRun) SelectSaved(after base.Sequence) SortedRun {
	return r.SelectLatest(after+1, DeletedFlag|CatalogFlag)
}
