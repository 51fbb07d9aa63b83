package keystore

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// Page is an immutable list of saved keys in keyspace order.
//
// Inside the package a Page also holds changes. It may then have deletions, catalog rows, and
// several entries of one key, oldest first.
type Page struct {
	entries []entry
	data    []byte
}

// entry describes one key of a Page. It holds no pointer, so the garbage collector skips it.
type entry struct {
	// header is the sequence shifted left by 16, deletedFlag, catalogFlag and the key's length.
	// The sequence of a deletion is that of the key that it deletes.
	header   uint64
	position keyspace.Position
	offset   uint32
}

const (
	entrySize   = 16
	deletedFlag = 1 << 15
	catalogFlag = 1 << 14
	lengthMask  = catalogFlag - 1
)

func newEntry(position keyspace.Position, sequence Sequence, deleted bool) entry {
	e := entry{header: uint64(sequence) << 16, position: position}
	if deleted {
		e.header |= deletedFlag
	}
	return e
}

func (e entry) sequence() Sequence { return Sequence(e.header >> 16) }
func (e entry) isDeletion() bool   { return e.header&deletedFlag != 0 }
func (e entry) isCatalogRow() bool { return e.header&catalogFlag != 0 }
func (e entry) keyLength() uint32  { return uint32(e.header & lengthMask) }

func (e *entry) setSequence(sequence Sequence) { e.header = uint64(sequence)<<16 | e.header&0xffff }

// Len returns the number of keys.
func (p Page) Len() int { return len(p.entries) }

// Position returns the position of the key at index.
func (p Page) Position(index int) keyspace.Position { return p.entries[index].position }

// Sequence returns the sequence of the key at index.
func (p Page) Sequence(index int) Sequence { return p.entries[index].sequence() }

// Key returns the key at index. The caller must not modify it.
func (p Page) Key(index int) []byte { return p.entries[index].getKey(p.data) }

func (e entry) getKey(data []byte) []byte {
	end := e.offset + e.keyLength()
	return data[e.offset:end:end]
}

// getRow returns the entry at index.
func (p Page) getRow(index int) base.Row {
	return base.Row{Position: p.Position(index), Sequence: p.Sequence(index), Key: p.Key(index)}
}

// appendKey adds e with a copy of key to p, which must not be shared yet.
func (p *Page) appendKey(e entry, key []byte) {
	e.header = e.header&^lengthMask | uint64(len(key))
	if base.IsCatalogRow(key) {
		e.header |= catalogFlag
	}
	e.offset = uint32(len(p.data))
	p.entries = append(p.entries, e)
	p.data = append(p.data, key...)
}

// appendRow is appendKey for row or its deletion.
func (p *Page) appendRow(row base.Row, isDeletion bool) {
	p.appendKey(newEntry(row.Position, row.Sequence, isDeletion), row.Key)
}

// grow makes room in p for keyCount more keys of dataSize bytes in all.
func (p *Page) grow(keyCount, dataSize int) {
	p.entries, p.data = slices.Grow(p.entries, keyCount), slices.Grow(p.data, dataSize)
}

// reset empties p and keeps its memory.
func (p *Page) reset() { p.entries, p.data = p.entries[:0], p.data[:0] }

// memorySize returns the bytes that p holds.
func (p Page) memorySize() int { return len(p.entries)*entrySize + len(p.data) }

func (p Page) slice(start, end int) Page { return Page{p.entries[start:end], p.data} }

// sliceRange returns the entries of p that are in keyRange.
func (p Page) sliceRange(keyRange keyspace.Range) Page {
	rest := p.entries[p.searchPosition(keyRange.First):]
	end := sort.Search(len(rest), func(index int) bool { return rest[index].position > keyRange.Last })
	return Page{rest[:end], p.data}
}

// slicePrefix returns the entries whose keys start with prefix. All entries of p have one position.
func (p Page) slicePrefix(prefix []byte) Page {
	start := sort.Search(p.Len(), func(index int) bool { return bytes.Compare(p.Key(index), prefix) >= 0 })
	count := sort.Search(p.Len()-start, func(index int) bool { return !bytes.HasPrefix(p.Key(start+index), prefix) })
	return p.slice(start, start+count)
}

// searchPosition returns the index of the first entry at or after position.
func (p Page) searchPosition(position keyspace.Position) int {
	return sort.Search(len(p.entries), func(index int) bool { return p.entries[index].position >= position })
}

// splitByPartition yields the non-empty part of p in each partition.
func (p Page) splitByPartition() iter.Seq2[base.Partition, Page] {
	return func(yield func(base.Partition, Page) bool) {
		for rest := p; rest.Len() > 0; {
			index := base.LocatePartition(rest.Position(0))
			part := rest.sliceRange(index.Range())
			if !yield(index, part) {
				return
			}
			rest = rest.slice(part.Len(), rest.Len())
		}
	}
}

// findLatest returns the last entry of key.
func (p Page) findLatest(position keyspace.Position, key []byte) (latest entry, found bool) {
	end := sort.Search(len(p.entries), func(index int) bool {
		e := p.entries[index]
		return e.position > position || e.position == position && string(e.getKey(p.data)) > string(key)
	})
	if end == 0 || p.Position(end-1) != position || !bytes.Equal(p.Key(end-1), key) {
		return latest, false
	}
	return p.entries[end-1], true
}

// seekKey drops the entries before position, and reports whether key is among the rest.
func (p *Page) seekKey(position keyspace.Position, key []byte) (found bool) {
	for p.Len() > 0 && p.Position(0) < position {
		p.entries = p.entries[1:]
	}
	if p.Len() > 0 && p.Position(0) == position {
		_, found = p.findLatest(position, key)
	}
	return found
}

// sortEntries puts p in keyspace order. The entries of one key keep the order of appendKey.
func (p Page) sortEntries() {
	slices.SortFunc(p.entries, func(a, b entry) int {
		if a.position != b.position {
			return cmp.Compare(a.position, b.position)
		}
		return cmp.Or(bytes.Compare(a.getKey(p.data), b.getKey(p.data)), cmp.Compare(a.offset, b.offset))
	})
}

// sortBySequence puts the oldest entry first.
func (p Page) sortBySequence() {
	slices.SortFunc(p.entries, func(a, b entry) int { return cmp.Compare(a.sequence(), b.sequence()) })
}

// sortDistinct sorts p and returns one entry of each key.
func (p Page) sortDistinct() Page {
	p.sortEntries()
	return p.selectLatest(0, 0)
}

// appendPage adds the entries and all key bytes of other to p, which must not be shared yet.
func (p *Page) appendPage(other Page) {
	p.grow(other.Len(), len(other.data))
	for _, e := range other.entries {
		e.offset += uint32(len(p.data))
		p.entries = append(p.entries, e)
	}
	p.data = append(p.data, other.data...)
}

// isSuperseded reports whether the entry after index has the same key.
func (p *Page) isSuperseded(index int) bool {
	return index+1 < len(p.entries) && p.entries[index].position == p.entries[index+1].position && bytes.Equal(p.Key(index), p.Key(index+1))
}

// selectLatest returns each key's last entry, if it saves the key with a sequence of at least
// lowest or is a deletion, and has none of excludedFlags. It shares the key bytes of p.
func (p Page) selectLatest(lowest Sequence, excludedFlags uint64) Page {
	isSelected := func(index int) bool {
		e := p.entries[index]
		return e.header&excludedFlags == 0 && (e.isDeletion() || e.sequence() >= lowest)
	}
	count := 0
	for index := range p.entries {
		if isSelected(index) && !p.isSuperseded(index) {
			count++
		}
	}
	if count == 0 {
		return Page{}
	} else if count == p.Len() {
		return p
	}
	selected := make([]entry, 0, count)
	for index, e := range p.entries {
		if isSelected(index) && !p.isSuperseded(index) {
			selected = append(selected, e)
		}
	}
	return Page{selected, p.data}
}

// selectSaved returns the keys whose last entry saves them with a sequence above after.
func (p Page) selectSaved(after Sequence) Page {
	return p.selectLatest(after+1, deletedFlag|catalogFlag)
}

// mergePages copies all entries of sorted pages, which are given oldest first, into a new sorted page.
// It allocates only the result. An entry is copied once more for each older page, so the largest pages should be the oldest.
func mergePages(pages ...Page) Page {
	entryStart, dataStart := 0, 0
	for _, page := range pages {
		entryStart, dataStart = entryStart+page.Len(), dataStart+page.sumKeyLengths()
	}
	merged := Page{make([]entry, entryStart), make([]byte, dataStart)}
	// The pages merged so far fill the end of merged. The next merge starts before them, and never overtakes its reads.
	for _, older := range slices.Backward(pages) {
		newer := merged.slice(entryStart, merged.Len())
		entryStart, dataStart = entryStart-older.Len(), dataStart-older.sumKeyLengths()
		for index, offset := entryStart, uint32(dataStart); older.Len() > 0; index++ {
			source := &older
			if len(newer.entries) > 0 && startsBefore(&newer, &older) {
				source = &newer
			}
			e := source.entries[0]
			source.entries = source.entries[1:]
			merged.entries[index] = entry{e.header, e.position, offset}
			offset += uint32(copy(merged.data[offset:], e.getKey(source.data)))
		}
	}
	return merged
}

func (p Page) sumKeyLengths() (size int) {
	for _, e := range p.entries {
		size += int(e.keyLength())
	}
	return size
}

// startsBefore reports whether the first key of a precedes that of b.
func startsBefore(a, b *Page) bool {
	first, second := a.entries[0], b.entries[0]
	if first.position != second.position {
		return first.position < second.position
	}
	return string(first.getKey(a.data)) < string(second.getKey(b.data))
}
