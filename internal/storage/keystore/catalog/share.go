package catalog

import (
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// Share is one call of a Request. Small calls that are combined in one request need one lookup and one admission.
type Share struct {
	// Call, unless zero, gets a receipt. If an earlier attempt has one, a PutKeys or a DeleteKeys only counts the keys of the share.
	Call Call
	// KeyCount is the number of its keys, which follow those of the previous share.
	KeyCount int
	// Counts is valid after the commit, apart from Distinct. It is what the call would have got as a request of its own.
	Counts Counts

	// keyIndexes has the index of each distinct key among the request's sorted keys.
	keyIndexes []int
}

// IndexShares finds the keys of each share in sorted, which has the distinct ones of keys.
func (r *Request) IndexShares(keys [][]byte, sorted memtable.SortedRun) {
	if len(r.Shares) <= 1 {
		return
	}
	sortedIndexes, keyIndexes := make(map[string]int, sorted.Len()), make([]int, len(keys))
	for index := range sorted.Entries {
		sortedIndexes[string(sorted.Key(index))] = index
	}
	for index, key := range keys {
		keyIndexes[index] = sortedIndexes[string(key)]
	}
	for index := range r.Shares {
		share := &r.Shares[index]
		share.keyIndexes, keyIndexes = keyIndexes[:share.KeyCount], keyIndexes[share.KeyCount:]
		slices.Sort(share.keyIndexes)
		share.keyIndexes = slices.Compact(share.keyIndexes)
	}
}

// AppendCallIDs appends the ID of each call of r that has one.
func (r *Request) AppendCallIDs(ids []uint64) []uint64 {
	for _, share := range r.Shares {
		if share.Call.ID != 0 {
			ids = append(ids, share.Call.ID)
		}
	}
	return ids
}

// HasCallID reports whether AppendCallIDs would append any.
func (r *Request) HasCallID() bool {
	return slices.ContainsFunc(r.Shares, func(share Share) bool { return share.Call.ID != 0 })
}

// applyShares applies the shares in their order. Both operations are idempotent, so only the first share that applies a key changes it.
func (u *keyUpdate) applyShares(keys memtable.SortedRun) {
	r, isKeyApplied := u.request, make([]bool, keys.Len())
	for index := range r.Shares {
		share := &r.Shares[index]
		isCallApplied := u.catalog.receipts.IsApplied(share.Call)
		for _, keyIndex := range share.keyIndexes {
			u.applyKey(&keys, keyIndex, isCallApplied || isKeyApplied[keyIndex])
			isKeyApplied[keyIndex] = isKeyApplied[keyIndex] || !isCallApplied
		}
		share.Counts, r.Counts = r.Counts, Counts{}
	}
}
