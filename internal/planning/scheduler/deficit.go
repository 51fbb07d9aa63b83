package scheduler

import (
	"cmp"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// MaxDeficit is the deficit from which keys are not findable.
	MaxDeficit = keyspace.ReplicaCount - keyspace.FindableCount + 1
	// maxRepairDeficit is the highest deficit of a repair. Keys that most holders lack are delivered like new ones.
	maxRepairDeficit = keyspace.ReplicaCount/2 + 1
	// cellBits divides the prefix around a peer's missing positions into the cells for which deficits are counted.
	cellBits  = 8
	cellCount = 1 << cellBits
)

// DeficitIndex holds the positions at which each live peer lacks established
// keys. The deficit of a position is the number of such peers. The zero value is empty.
type DeficitIndex struct {
	// entries is sorted by peer, and has no empty set.
	entries []deficitEntry
}

type deficitEntry struct {
	peer    Handle
	missing keyspace.Set
}

// KeyCounter tells how many keys a prefix has.
type KeyCounter interface {
	EstimatePrefixCount(keyspace.Prefix) float64
}

func (d *DeficitIndex) search(peer Handle) (int, bool) {
	return slices.BinarySearchFunc(d.entries, peer, func(e deficitEntry, peer Handle) int {
		return cmp.Or(cmp.Compare(e.peer.Position, peer.Position), cmp.Compare(e.peer.Index, peer.Index))
	})
}

// Set sets the missing positions of peer, and returns positions that include all whose deficit has changed.
func (d *DeficitIndex) Set(peer Handle, missing keyspace.Set) (changed keyspace.Set) {
	index, isFound := d.search(peer)
	if !isFound {
		if !missing.IsEmpty() {
			d.entries = slices.Insert(d.entries, index, deficitEntry{peer, missing})
		}
		return missing
	}
	if previous := d.entries[index].missing; previous != missing {
		changed = previous.Union(missing)
	}
	if d.entries[index].missing = missing; missing.IsEmpty() {
		d.entries = slices.Delete(d.entries, index, index+1)
	}
	return changed
}

// VisitPeers calls visit for each peer inside prefix that has missing positions.
func (d *DeficitIndex) VisitPeers(prefix keyspace.Prefix, visit func(Handle, keyspace.Set)) {
	index, _ := d.search(Handle{Position: prefix.Start})
	for ; index < len(d.entries) && prefix.Contains(d.entries[index].peer.Position); index++ {
		visit(d.entries[index].peer, d.entries[index].missing)
	}
}

// Deficits is the deficits of the missing positions of one peer.
type Deficits struct {
	// Highest is the highest deficit of a repair, up to MaxDeficit, or 0 if there is none.
	Highest int
	bounds  keyspace.Prefix
	keys    KeyCounter
	// levels has the deficit of each cell, up to MaxDeficit, or 0 if the cell needs no repair by this peer.
	levels []uint8
}

// SelectAbove returns the part of missing, the positions of a peer in the index, whose deficit exceeds allowedDeficit.
// Only the peers that satisfy isCounted count toward it.
func (d *DeficitIndex) SelectAbove(missing keyspace.Set, holders keyspace.Prefix, allowedDeficit int, isCounted func(Handle) bool) keyspace.Set {
	// lackedBy[n] is the part of missing that n or more peers lack.
	lackedBy := make([]keyspace.Set, allowedDeficit+2)
	lackedBy[0] = missing
	d.VisitPeers(holders, func(peer Handle, positions keyspace.Set) {
		for count := len(lackedBy) - 1; count > 0 && isCounted(peer); count-- {
			lackedBy[count] = lackedBy[count].Union(lackedBy[count-1].Intersect(positions))
		}
	})
	return lackedBy[allowedDeficit+1]
}

// Count returns the deficits of missing, the positions of a peer in the index. All their holders are inside holders.
func (d *DeficitIndex) Count(missing keyspace.Set, holders keyspace.Prefix, keys KeyCounter) Deficits {
	bounds := missing.Bounds()
	bounds = keyspace.NewPrefix(bounds.Start, min(bounds.Length, keyspace.PositionBits-cellBits))
	var own, all [cellCount]uint8
	countCells(own[:], missing, bounds)
	d.VisitPeers(holders, func(_ Handle, positions keyspace.Set) { countCells(all[:], positions, bounds) })
	deficits := Deficits{bounds: bounds, keys: keys, levels: own[:]}
	for cell, count := range all {
		if own[cell] == 0 || count > maxRepairDeficit || keys.EstimatePrefixCount(deficits.getCell(cell)) == 0 {
			own[cell] = 0
			continue
		}
		own[cell] = min(count, MaxDeficit)
		deficits.Highest = max(deficits.Highest, int(own[cell]))
	}
	return deficits
}

// countCells increments the counts of the cells of bounds that positions overlaps.
func countCells(counts []uint8, positions keyspace.Set, bounds keyspace.Prefix) {
	for depth := uint8(0); depth < bounds.Length && !positions.IsEmpty(); depth++ {
		positions = positions.Split(depth)[bounds.Start>>(keyspace.PositionBits-1-depth)&1]
	}
	countSubtree(counts, positions, bounds.Length)
}

func countSubtree(counts []uint8, positions keyspace.Set, depth uint8) {
	switch {
	case positions.IsEmpty():
	case positions.IsFull() || len(counts) == 1:
		for cell, count := range counts {
			counts[cell] = min(count, maxRepairDeficit) + 1
		}
	default:
		halves := positions.Split(depth)
		countSubtree(counts[:len(counts)/2], halves[0], depth+1)
		countSubtree(counts[len(counts)/2:], halves[1], depth+1)
	}
}

func (d Deficits) getCell(cell int) keyspace.Prefix {
	length := d.bounds.Length + cellBits
	return keyspace.Prefix{Start: d.bounds.Start | keyspace.Position(cell)<<(keyspace.PositionBits-length), Length: length}
}

// SelectHighest returns the cells with the highest deficits, down to minDeficit, until they have maxKeyCount keys.
func (d Deficits) SelectHighest(minDeficit int, maxKeyCount float64) (positions keyspace.Set) {
	for level := d.Highest; level >= max(minDeficit, 1); level-- {
		for cell := 0; cell < cellCount && maxKeyCount > 0; cell++ {
			first := cell
			for ; cell < cellCount && int(d.levels[cell]) == level && maxKeyCount > 0; cell++ {
				maxKeyCount -= d.keys.EstimatePrefixCount(d.getCell(cell))
			}
			if cell > first {
				positions = positions.Union(keyspace.Range{First: d.getCell(first).Start, Last: d.getCell(cell - 1).Range().Last}.Set())
			}
		}
	}
	return positions
}
