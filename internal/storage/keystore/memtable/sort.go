package memtable

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// minDistributedEntries is the length from which a distribution by position is faster than a comparison sort.
const minDistributedEntries = 64

// SortEntries puts r in keyspace order. The entries of one key keep the order of AppendKey.
func (r SortedRun) SortEntries() {
	isAscending := true
	for index := 1; index < r.Len() && isAscending; index++ {
		isAscending = r.Entries[index-1].Position <= r.Entries[index].Position
	}
	var shift int
	if !isAscending && r.Len() < minDistributedEntries {
		shift = keyspace.PositionBits
	} else if !isAscending {
		shift = distributeEntries(r.Entries)
	}
	// The entries are now ordered by their positions without the lowest shift bits.
	for start, end := 0, 1; start < r.Len(); start, end = end, end+1 {
		for end < r.Len() && uint64(r.Entries[start].Position^r.Entries[end].Position)>>shift == 0 {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(r.Entries[start:end], func(a, b Entry) int {
				if a.Position != b.Position {
					return cmp.Compare(a.Position, b.Position)
				}
				return cmp.Or(bytes.Compare(a.GetKey(r.Data), b.GetKey(r.Data)), cmp.Compare(a.offset, b.offset))
			})
		}
	}
}

// distributeEntries orders entries by as many of the highest differing bits of their positions as leave
// about one entry for each value, with a counting sort. It returns the number of bits below those.
func distributeEntries(entries []Entry) (shift int) {
	var differingBits keyspace.Position
	for _, e := range entries {
		differingBits |= e.Position ^ entries[0].Position
	}
	groupBits := min(bits.Len(uint(len(entries))), bits.Len32(uint32(differingBits)), 20)
	shift = bits.Len32(uint32(differingBits)) - groupBits
	starts, mask := make([]uint32, 1<<groupBits+1), keyspace.Position(1<<groupBits-1)
	for _, e := range entries {
		starts[e.Position>>shift&mask+1]++
	}
	for group := 1; group < len(starts); group++ {
		starts[group] += starts[group-1]
	}
	for _, e := range slices.Clone(entries) {
		start := &starts[e.Position>>shift&mask]
		entries[*start], *start = e, *start+1
	}
	return shift
}
