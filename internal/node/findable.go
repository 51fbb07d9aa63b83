package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// FindableCounts counts keys by their KeyStatus. The counts add up to the number of keys in the call.
type FindableCounts struct {
	Findable int64 `json:"findable"`
	// Pending counts the saved keys that are not findable yet.
	Pending int64 `json:"pending"`
	// Absent counts the keys that are not saved.
	Absent int64 `json:"absent"`
}

// findableBatchKeys is how many keys CountFindable reads together, so that they share the reads of table blocks.
const findableBatchKeys = 1 << 16

// CountFindable is KeyStatus for many keys.
func (n *Node) CountFindable(ctx context.Context, keys []multihash.Multihash) (counts FindableCounts, err error) {
	for index, key := range keys {
		if err := n.validateOwnKey(key); err != nil {
			return counts, fmt.Errorf("keys[%d]: %w", index, err)
		}
	}
	for batch := range slices.Chunk(keys, findableBatchKeys) {
		if err := n.runRead(ctx, ownership.ActionConfirm, func(ctx context.Context) error { return n.addFindableCounts(ctx, batch, &counts) }); err != nil {
			return FindableCounts{}, err
		}
	}
	return counts, nil
}

func (n *Node) addFindableCounts(ctx context.Context, keys []multihash.Multihash, counts *FindableCounts) error {
	rawKeys, occurrences := make([][]byte, len(keys)), make(map[string]int64, len(keys))
	for index, key := range keys {
		rawKeys[index] = key
		occurrences[string(key)]++
	}
	primary := n.overlays.getPrimary()
	return n.store.VisitSequences(ctx, rawKeys, func(key []byte, sequence keystore.Sequence) {
		switch count := occurrences[string(key)]; {
		case sequence == 0:
			counts.Absent += count
		case primary.buildKeyReport(key, ledger.Sequence(sequence)).Findable:
			counts.Findable += count
		default:
			counts.Pending += count
		}
	})
}
