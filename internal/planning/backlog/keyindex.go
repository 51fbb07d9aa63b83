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

// KeyIndex is a binary tree of the 16-bit prefix summaries in a scope. Node 1 is the root, and node n has the children 2n and 2n+1.
// Node 0 stays empty, and stands for every prefix outside the scope.
type KeyIndex struct {
	scope keyspace.Prefix
	// first is the first 16-bit prefix of scope, and leafCount their number.
	first, leafCount int
	// latest is the highest sequence below a node, or 0 if it has no keys.
	latest []ledger.Sequence
	counts []int64
}

func newKeyIndex(scope keyspace.Prefix) KeyIndex {
	leafCount := keyspace.Prefix16Count >> scope.Length
	return KeyIndex{scope, int(scope.Start.Prefix16()), leafCount, make([]ledger.Sequence, 2*leafCount), make([]int64, 2*leafCount)}
}

func (k *KeyIndex) findLeaf(prefix16 keyspace.Prefix16) int {
	if offset := int(prefix16) - k.first; 0 <= offset && offset < k.leafCount {
		return k.leafCount + offset
	}
	return 0
}

// descendToRoot returns the subtree of set at the depth of the scope.
func (k *KeyIndex) descendToRoot(set keyspace.Set) keyspace.Set {
	for depth := range k.scope.Length {
		set = set.Split(depth)[k.scope.Start<<depth>>(keyspace.PositionBits-1)]
	}
	return set
}

// update sets a leaf and ancestorCount of its ancestors. The next update must cover the others.
func (k *KeyIndex) update(update Prefix16Update, ancestorCount int) {
	node := k.findLeaf(update.Prefix16)
	if node == 0 {
		return
	}
	if k.latest[node], k.counts[node] = update.Latest, update.Count; update.Count == 0 {
		k.latest[node] = 0
	}
	for range min(ancestorCount, keyspace.Prefix16Bits-int(k.scope.Length)) {
		node /= 2
		k.latest[node] = max(k.latest[2*node], k.latest[2*node+1])
		k.counts[node] = k.counts[2*node] + k.counts[2*node+1]
	}
}

// GetTotal returns the number of keys.
func (k *KeyIndex) GetTotal() int64 { return k.counts[1] }

// GetLatest returns the highest sequence of the keys in 16-bit prefix, or 0.
func (k *KeyIndex) GetLatest(prefix16 keyspace.Prefix16) ledger.Sequence {
	return k.latest[k.findLeaf(prefix16)]
}

// GetCount returns the number of keys in 16-bit prefix.
func (k *KeyIndex) GetCount(prefix16 keyspace.Prefix16) int64 { return k.counts[k.findLeaf(prefix16)] }

// findNext returns the first 16-bit prefix at or after first that has keys, or keyspace.Prefix16Count.
func (k *KeyIndex) findNext(first int) int {
	if first >= k.first+k.leafCount {
		return keyspace.Prefix16Count
	}
	node := k.leafCount + max(0, first-k.first)
	for k.counts[node] == 0 {
		// The largest subtree that starts after node. The root stands for the end.
		if node = (node + 1) >> bits.TrailingZeros(uint(node+1)); node == 1 {
			return keyspace.Prefix16Count
		}
	}
	for node < k.leafCount {
		if node *= 2; k.counts[node] == 0 {
			node++
		}
	}
	return node - k.leafCount + k.first
}

// MayHaveKeys reports whether set overlaps a 16-bit prefix that has a key with a sequence above after.
func (k *KeyIndex) MayHaveKeys(set keyspace.Set, after ledger.Sequence) bool {
	return k.hasKeysBelow(1, k.scope.Length, k.descendToRoot(set), after)
}

func (k *KeyIndex) hasKeysBelow(node int, depth uint8, set keyspace.Set, after ledger.Sequence) bool {
	if set.IsEmpty() || k.latest[node] <= after {
		return false
	}
	if set.IsFull() || depth == keyspace.Prefix16Bits {
		return true
	}
	halves := set.Split(depth)
	return k.hasKeysBelow(2*node, depth+1, halves[0], after) || k.hasKeysBelow(2*node+1, depth+1, halves[1], after)
}

// FindPosition returns a position of set in the 16-bit prefix closest to near among
// those that satisfy MayHaveKeys. With a random near, an isolated key is as
// likely to be chosen as a dense cluster beside it.
func (k *KeyIndex) FindPosition(set keyspace.Set, after ledger.Sequence, near keyspace.Position) (keyspace.Position, bool) {
	prefix16, found := k.findPrefix16(1, k.scope.Length, k.descendToRoot(set), after, near.Prefix16())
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
		return keyspace.Prefix16(node - k.leafCount + k.first), true
	}
	halves, bit := set.Split(depth), int(near<<depth>>(keyspace.Prefix16Bits-1))
	if prefix16, found := k.findPrefix16(2*node+bit, depth+1, halves[bit], after, near); found {
		return prefix16, true
	}
	return k.findPrefix16(2*node+1-bit, depth+1, halves[1-bit], after, near)
}

// EstimateCount returns the number of keys in set, taking them to be uniform inside a 16-bit prefix.
func (k *KeyIndex) EstimateCount(set keyspace.Set) float64 {
	return k.sumCounts(1, k.scope.Length, k.descendToRoot(set))
}

func (k *KeyIndex) sumCounts(node int, depth uint8, set keyspace.Set) float64 {
	if set.IsEmpty() || set.IsFull() || k.counts[node] == 0 || depth == keyspace.Prefix16Bits {
		return float64(k.counts[node]) * set.Fraction()
	}
	halves := set.Split(depth)
	return k.sumCounts(2*node, depth+1, halves[0]) + k.sumCounts(2*node+1, depth+1, halves[1])
}

// EstimatePrefixCount is EstimateCount for a prefix, in constant time.
func (k *KeyIndex) EstimatePrefixCount(prefix keyspace.Prefix) float64 {
	if prefix.Length < k.scope.Length && prefix.Contains(k.scope.Start) {
		prefix = k.scope
	}
	depth := min(prefix.Length, keyspace.Prefix16Bits)
	node := k.findLeaf(prefix.Start.Prefix16()) >> (keyspace.Prefix16Bits - depth)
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
