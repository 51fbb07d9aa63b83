package node

import (
	"context"
	"fmt"

	"github.com/multiformats/go-multihash"
)

// FindableCounts counts keys by their KeyStatus. The counts add up to the number of keys in the call.
type FindableCounts struct {
	Findable int64 `json:"findable"`
	// Pending counts the saved keys that are not findable yet.
	Pending int64 `json:"pending"`
	// Absent counts the keys that are not saved.
	Absent int64 `json:"absent"`
}

// CountFindable is KeyStatus for many keys.
func (n *Node) CountFindable(ctx context.Context, keys []multihash.Multihash) (counts FindableCounts, err error) {
	for index, key := range keys {
		switch status, err := n.KeyStatus(ctx, key); {
		case err != nil:
			return FindableCounts{}, fmt.Errorf("keys[%d]: %w", index, err)
		case status.Findable:
			counts.Findable++
		case status.Saved:
			counts.Pending++
		default:
			counts.Absent++
		}
	}
	return counts, nil
}
