package backlog

import (
	"math/bits"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// Prefix16Update is the new summary of the keys in one 16-bit prefix.
type Prefix16Update struct {
	Prefix16 keyspace.Prefix16
	Count    int64
	// Latest is the highest sequence of the 16-bit prefix's keys.
	Latest ledger.Sequence
	// AddedCount is the keys that were saved since the previous update, or 0 if the change of Count tells that.
	AddedCount int64
}

// KeyIndex is a binary tree of 16-bit prefix summaries. Node 1 is the root, and node n has the children 2n and 2n+1.
type KeyIndex struct {
	// latest is the highest sequence below a node, or 0 if it has no keys.
	latest [2 * keyspace.Prefix16Count]ledger.Sequence
	counts [2 * keyspace.Prefix16Count]int64
}

// update sets a leaf and ancestorCount of its ancestors. The next update must cover the others.
func (k *KeyIndex) update(update Prefix16Update, ancestorCount int) {
	node := keyspace.Prefix16Count + int(update.Prefix16)
	if k.latest[node], k.counts[node] = update.Latest, update.Count; update.Count == 0 {
		k.latest[node] = 0
	}
	for range ancestorCount {
		node /= 2
		k.latest[node] = max(k.latest[2*node], k.latest[2*node+1])
		k.counts[node] = k.counts[2*node] + k.counts[2*node+1]
	}
}

// GetTotal returns the number of keys.
func (k *KeyIndex) GetTotal() int64 { return k.counts[1] }

// GetLatest returns the highest sequence of the keys in 16-bit prefix, or 0.
func (k *KeyIndex) GetLatest(prefix16 keyspace.Prefix16) ledger.Sequence {
	return k.latest[keyspace.Prefix16Count+int(prefix16)]
}

// GetCount returns the number of keys in 16-bit prefix.
func (k *KeyIndex) GetCount(prefix16 keyspace.Prefix16) int64 {
	return k.counts[keyspace.Prefix16Count+int(prefix16)]
}

// findNext returns the first 16-bit prefix at or after first that has keys, or keyspace.Prefix16Count.
func (k *KeyIndex) findNext(first int) int {
	if first == keyspace.Prefix16Count {
		return first
	}
	node := keyspace.Prefix16Count + first
	for k.counts[node] == 0 {
		// The largest subtree that starts after node. The root stands for the end.
		if node = (node + 1) >> bits.TrailingZeros(uint(node+1)); node == 1 {
			return keyspace.Prefix16Count
		}
	}
	for node < keyspace.Prefix16Count {
		if node *= 2; k.counts[node] == 0 {
			node++
		}
	}
	return node - keyspace.Prefix16Count
}

// MayHaveKeys reports whether set overlaps a 16-bit prefix that has a key with a sequence above after.
func (k *KeyIndex) MayHaveKeys(set keyspace.Set, after ledger.Sequence) bool {
	_, found := k.findPrefix16(1, 0, set, after, 0)
	return found
}

// FindPosition returns a position of set in the 16-bit prefix closest to near among
// those that satisfy MayHaveKeys. With a random near, an isolated key is as
// likely to be chosen as a dense cluster beside it.
func (k *KeyIndex) FindPosition(set keyspace.Set, after ledger.Sequence, near keyspace.Position) (keyspace.Position, bool) {
	prefix16, found := k.findPrefix16(1, 0, set, after, near.Prefix16())
	if !found {
		return 0, false
	}
	prefix := prefix16.Prefix()
	if position, ok := set.FindNext(prefix.Start | (near - near.Prefix16().Prefix().Start)); ok && prefix.Contains(position) {
		return position, true
	}
	return set.FindNext(prefix.Start)
}

func (k *KeyIndex) findPrefix16(node int, depth uint8, set keyspace.Set, after ledger.Sequence, near keyspace.Prefix16) (keyspace.Prefix16, bool) {
	if set.IsEmpty() || k.latest[node] <= after {
		return 0, false
	}
	if depth == keyspace.Prefix16Bits {
		return keyspace.Prefix16(node - keyspace.Prefix16Count), true
	}
	halves, bit := set.Split(depth), int(near<<depth>>(keyspace.Prefix16Bits-1))
	if prefix16, found := k.findPrefix16(2*node+bit, depth+1, halves[bit], after, near); found {
		return prefix16, true
	}
	return k.findPrefix16(2*node+1-bit, depth+1, halves[1-bit], after, near)
}

// EstimateCount returns the number of keys in set, taking them to be uniform inside a 16-bit prefix.
func (k *KeyIndex) EstimateCount(set keyspace.Set) float64 { return k.sumCounts(1, 0, set) }

func (k *KeyIndex) sumCounts(node int, depth uint8, set keyspace.Set) float64 {
	if set.IsEmpty() || set.IsFull() || k.counts[node] == 0 || depth == keyspace.Prefix16Bits {
		return float64(k.counts[node]) * set.Fraction()
	}
	halves := set.Split(depth)
	return k.sumCounts(2*node, depth+1, halves[0]) + k.sumCounts(2*node+1, depth+1, halves[1])
}

// EstimatePrefixCount is EstimateCount for a prefix, in constant time.
func (k *KeyIndex) EstimatePrefixCount(prefix keyspace.Prefix) float64 {
	depth := min(prefix.Length, keyspace.Prefix16Bits)
	node := (keyspace.Prefix16Count + int(prefix.Start.Prefix16())) >> (keyspace.Prefix16Bits - depth)
	return float64(k.counts[node]) / float64(int(1)<<(prefix.Length-depth))
}

// FindQuantile returns the position below which the given share of the keys of prefix lie.
func (k *KeyIndex) FindQuantile(prefix keyspace.Prefix, share float64) keyspace.Position {
	for remaining := share * k.EstimatePrefixCount(prefix); prefix.Length < keyspace.PositionBits; {
		halves := prefix.Split()
		prefix = halves[0]
		if lowerCount := k.EstimatePrefixCount(prefix); remaining >= lowerCount {
			prefix, remaining = halves[1], remaining-lowerCount
		}
	}
	return prefix.Start
}
