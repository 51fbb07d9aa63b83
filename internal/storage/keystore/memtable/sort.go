package memtable

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// minDistributedEntries is the length from which a distribution by position is faster than an insertion sort.
	minDistributedEntries = 24
	// maxInsertionMoves is how often the insertion sort may move each entry on average, before a comparison sort takes over.
	maxInsertionMoves = 12
	// maxPooledEntries bounds the memory that the next sort reuses.
	maxPooledEntries = 1 << 17
)

// SortEntries puts r in keyspace order. The entries of one key keep the order of AppendKey.
func (r SortedRun) SortEntries() {
	entries, isAscending := r.Entries, true
	for index := 1; index < len(entries) && isAscending; index++ {
		isAscending = entries[index-1].Position <= entries[index].Position
	}
	if !isAscending && len(entries) >= minDistributedEntries {
		distributeEntries(entries)
	}
	// Uniform positions are now nearly in order.
	remainingMoves := maxInsertionMoves * len(entries)
	for index := 1; index < len(entries) && remainingMoves >= 0; index++ {
		e, target := entries[index], index
		if entries[index-1].Position < e.Position {
			continue
		}
		for ; target > 0 && r.isAbove(&entries[target-1], &e); target-- {
			entries[target] = entries[target-1]
		}
		entries[target], remainingMoves = e, remainingMoves-(index-target)
	}
	if remainingMoves < 0 {
		slices.SortFunc(entries, func(a, b Entry) int {
			if a.Position != b.Position {
				return cmp.Compare(a.Position, b.Position)
			}
			return r.compareKeys(a, b)
		})
	}
}

// SortTail is SortEntries for a run whose first sortedCount entries are in order already.
func (r SortedRun) SortTail(sortedCount int) {
	tail := r.Slice(sortedCount, r.Len())
	// The branches of a merge are predictable only if one side is much shorter.
	if 3*tail.Len() > sortedCount {
		r.SortEntries()
		return
	} else if tail.Len() == 0 {
		return
	}
	tail.SortEntries()
	memory := distributions.Get().(*distribution)
	newer, entries := append(memory.entries[:0], tail.Entries...), r.Entries
	// The merge starts at the end, and so never overtakes its reads.
	olderIndex := sortedCount - 1
	for newerIndex := len(newer) - 1; newerIndex >= 0; newerIndex-- {
		e := newer[newerIndex]
		for ; olderIndex >= 0 && r.isAbove(&entries[olderIndex], &e); olderIndex-- {
			entries[olderIndex+newerIndex+1] = entries[olderIndex]
		}
		entries[olderIndex+newerIndex+1] = e
	}
	if len(newer) <= maxPooledEntries {
		memory.entries = newer
	}
	distributions.Put(memory)
}

func (r *SortedRun) isAbove(a, b *Entry) bool {
	return a.Position > b.Position || a.Position == b.Position && r.compareKeys(*a, *b) > 0
}

func (r *SortedRun) compareKeys(a, b Entry) int {
	if order := bytes.Compare(a.GetKey(r.Data), b.GetKey(r.Data)); order != 0 {
		return order
	}
	return cmp.Compare(a.offset, b.offset)
}

// distribution is the memory of distributeEntries.
type distribution struct {
	starts  []uint32
	entries []Entry
}

var distributions = sync.Pool{New: func() any { return new(distribution) }}

// distributeEntries orders entries by equal ranges of their positions, two to four for each entry, with a stable counting sort.
func distributeEntries(entries []Entry) {
	least, greatest := entries[0].Position, entries[0].Position
	for _, e := range entries {
		least, greatest = min(least, e.Position), max(greatest, e.Position)
	}
	shift := uint(max(0, bits.Len32(uint32(greatest-least))-min(bits.Len(uint(len(entries)))+1, 20))) % keyspace.PositionBits
	groupCount := int((greatest-least)>>shift) + 1
	memory := distributions.Get().(*distribution)
	starts, unsorted := append(memory.starts[:0], make([]uint32, groupCount)...), append(memory.entries[:0], entries...)
	for _, e := range unsorted {
		starts[(e.Position-least)>>shift]++
	}
	var total uint32
	for group, count := range starts {
		starts[group], total = total, total+count
	}
	for _, e := range unsorted {
		start := &starts[(e.Position-least)>>shift]
		entries[*start], *start = e, *start+1
	}
	if len(entries) <= maxPooledEntries {
		*memory = distribution{starts, unsorted}
	}
	distributions.Put(memory)
}
