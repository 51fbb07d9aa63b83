package backlog

import (
	"math/bits"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/ledger"
)

// BucketUpdate is the new summary of the keys in one bucket.
type BucketUpdate struct {
	Bucket keyspace.Bucket
	Count  int64
	// Latest is the highest sequence of the bucket's keys.
	Latest ledger.Sequence
	// AddedCount is the keys that were saved since the previous update, or 0 if the change of Count tells that.
	AddedCount int64
}

// KeyIndex is a binary tree of bucket summaries. Node 1 is the root, and node n has the children 2n and 2n+1.
type KeyIndex struct {
	// latest is the highest sequence below a node, or 0 if it has no keys.
	latest [2 * keyspace.BucketCount]ledger.Sequence
	counts [2 * keyspace.BucketCount]int64
}

func (k *KeyIndex) update(update BucketUpdate) {
	node := keyspace.BucketCount + int(update.Bucket)
	if update.Count == 0 {
		update.Latest = 0
	}
	if k.latest[node] == update.Latest && k.counts[node] == update.Count {
		return
	}
	k.latest[node], k.counts[node] = update.Latest, update.Count
	for node /= 2; node > 0; node /= 2 {
		k.latest[node] = max(k.latest[2*node], k.latest[2*node+1])
		k.counts[node] = k.counts[2*node] + k.counts[2*node+1]
	}
}

// GetTotal returns the number of keys.
func (k *KeyIndex) GetTotal() int64 { return k.counts[1] }

// GetLatest returns the highest sequence of the keys in bucket, or 0.
func (k *KeyIndex) GetLatest(bucket keyspace.Bucket) ledger.Sequence {
	return k.latest[keyspace.BucketCount+int(bucket)]
}

// GetCount returns the number of keys in bucket.
func (k *KeyIndex) GetCount(bucket keyspace.Bucket) int64 {
	return k.counts[keyspace.BucketCount+int(bucket)]
}

// findNext returns the first bucket at or after first that has keys, or keyspace.BucketCount.
func (k *KeyIndex) findNext(first int) int {
	if first == keyspace.BucketCount {
		return first
	}
	node := keyspace.BucketCount + first
	for k.counts[node] == 0 {
		// The largest subtree that starts after node. The root stands for the end.
		if node = (node + 1) >> bits.TrailingZeros(uint(node+1)); node == 1 {
			return keyspace.BucketCount
		}
	}
	for node < keyspace.BucketCount {
		if node *= 2; k.counts[node] == 0 {
			node++
		}
	}
	return node - keyspace.BucketCount
}

// MayHaveKeys reports whether set overlaps a bucket that has a key with a sequence above after.
func (k *KeyIndex) MayHaveKeys(set keyspace.Set, after ledger.Sequence) bool {
	_, found := k.findBucket(1, 0, set, after, 0)
	return found
}

// FindPosition returns a position of set in the bucket closest to near among
// those that satisfy MayHaveKeys. With a random near, an isolated key is as
// likely to be chosen as a dense cluster beside it.
func (k *KeyIndex) FindPosition(set keyspace.Set, after ledger.Sequence, near keyspace.Position) (keyspace.Position, bool) {
	bucket, found := k.findBucket(1, 0, set, after, near.Bucket())
	if !found {
		return 0, false
	}
	prefix := bucket.Prefix()
	if position, ok := set.FindNext(prefix.Start | (near - near.Bucket().Prefix().Start)); ok && prefix.Contains(position) {
		return position, true
	}
	return set.FindNext(prefix.Start)
}

func (k *KeyIndex) findBucket(node int, depth uint8, set keyspace.Set, after ledger.Sequence, near keyspace.Bucket) (keyspace.Bucket, bool) {
	if set.IsEmpty() || k.latest[node] <= after {
		return 0, false
	}
	if depth == keyspace.BucketBits {
		return keyspace.Bucket(node - keyspace.BucketCount), true
	}
	halves, bit := set.Split(depth), int(near<<depth>>(keyspace.BucketBits-1))
	if bucket, found := k.findBucket(2*node+bit, depth+1, halves[bit], after, near); found {
		return bucket, true
	}
	return k.findBucket(2*node+1-bit, depth+1, halves[1-bit], after, near)
}

// EstimateCount returns the number of keys in set, taking them to be uniform inside a bucket.
func (k *KeyIndex) EstimateCount(set keyspace.Set) float64 { return k.sumCounts(1, 0, set) }

func (k *KeyIndex) sumCounts(node int, depth uint8, set keyspace.Set) float64 {
	if set.IsEmpty() || set.IsFull() || k.counts[node] == 0 || depth == keyspace.BucketBits {
		return float64(k.counts[node]) * set.Fraction()
	}
	halves := set.Split(depth)
	return k.sumCounts(2*node, depth+1, halves[0]) + k.sumCounts(2*node+1, depth+1, halves[1])
}

// EstimatePrefixCount is EstimateCount for a prefix, in constant time.
func (k *KeyIndex) EstimatePrefixCount(prefix keyspace.Prefix) float64 {
	depth := min(prefix.Length, keyspace.BucketBits)
	node := (keyspace.BucketCount + int(prefix.Start.Bucket())) >> (keyspace.BucketBits - depth)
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
