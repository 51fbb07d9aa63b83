// Package apitest has the fixtures for tests of the HTTP API and its clients.
package apitest

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// Node is an in-memory fake of httpapi.Node whose saved keys are findable at
// once. Set its fields before the first call.
type Node struct {
	// Intercept, if set, is called with the method's name at the start of Provide,
	// Sync and Backup, and before each key of Keys. It may block or fail the call.
	Intercept func(method string) error
	// BaseStats is the result of Stats, except for the key count.
	BaseStats   node.Stats
	RegionStats []node.RegionStats

	mutex sync.Mutex
	saved map[string]multihash.Multihash
}

func (n *Node) interceptCall(method string) error {
	if n.Intercept == nil {
		return nil
	}
	return n.Intercept(method)
}

// GetSavedKeys returns the saved keys in no particular order.
func (n *Node) GetSavedKeys() []multihash.Multihash {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Collect(maps.Values(n.saved))
}

// UpdateKeys deletes the keys of removed, then saves those of added.
func (n *Node) UpdateKeys(added, removed []multihash.Multihash) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.saved == nil {
		n.saved = map[string]multihash.Multihash{}
	}
	for _, key := range removed {
		delete(n.saved, string(key))
	}
	for _, key := range added {
		n.saved[string(key)] = key
	}
}

func (n *Node) isSaved(key multihash.Multihash) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.saved[string(key)] != nil
}

func (n *Node) countSaved(keys []multihash.Multihash) (savedCount int64) {
	for _, key := range keys {
		if n.isSaved(key) {
			savedCount++
		}
	}
	return savedCount
}

// ProvideKeys saves keys. With options.Priority, it passes Intercept the name "ProvidePriority".
func (n *Node) ProvideKeys(_ context.Context, keys []multihash.Multihash, options node.ProvideOptions) (node.ProvideResult, error) {
	method := "Provide"
	if options.Priority {
		method = "ProvidePriority"
	}
	if err := n.interceptCall(method); err != nil {
		return node.ProvideResult{}, err
	}
	savedCount := n.countSaved(keys)
	n.UpdateKeys(keys, nil)
	return node.ProvideResult{Added: int64(len(keys)) - savedCount, Unchanged: savedCount}, nil
}

// RemoveKeys deletes keys.
func (n *Node) RemoveKeys(_ context.Context, keys []multihash.Multihash) (node.RemoveResult, error) {
	savedCount := n.countSaved(keys)
	n.UpdateKeys(nil, keys)
	return node.RemoveResult{Removed: savedCount, Absent: int64(len(keys)) - savedCount}, nil
}

// SyncKeys replaces the saved keys with those of stream, which must be distinct. It has no guards and ignores its options.
func (n *Node) SyncKeys(_ context.Context, stream iter.Seq2[multihash.Multihash, error], _ node.SyncOptions) (result node.SyncResult, err error) {
	if err := n.interceptCall("Sync"); err != nil {
		return result, err
	}
	var keys []multihash.Multihash
	for key, err := range stream {
		if err != nil {
			return result, err
		}
		keys = append(keys, key)
		if n.isSaved(key) {
			result.Unchanged++
		}
	}
	previous := n.GetSavedKeys()
	n.UpdateKeys(keys, previous)
	result.Added, result.Removed = int64(len(keys))-result.Unchanged, int64(len(previous))-result.Unchanged
	return result, nil
}

// Keys returns the saved keys.
func (n *Node) Keys(context.Context) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, key := range n.GetSavedKeys() {
			if err := n.interceptCall("Keys"); !yield(key, err) || err != nil {
				return
			}
		}
	}
}

// SampleKeys returns up to count saved keys.
func (n *Node) SampleKeys(_ context.Context, count int) ([]multihash.Multihash, error) {
	keys := n.GetSavedKeys()
	return keys[:min(count, len(keys))], nil
}

// KeyStatus reports one holder for a saved key.
func (n *Node) KeyStatus(_ context.Context, key multihash.Multihash) (node.KeyStatus, error) {
	if !n.isSaved(key) {
		return node.KeyStatus{}, nil
	}
	return node.KeyStatus{Saved: true, Findable: true, Region: "0110", Holders: []node.Holder{{PeerID: "test-holder"}}}, nil
}

// Verify reports 20 holders for a saved key, and none for any other.
func (n *Node) Verify(_ context.Context, key multihash.Multihash) (node.Verification, error) {
	if !n.isSaved(key) {
		return node.Verification{ClosestPeers: 20}, nil
	}
	return node.Verification{ClosestPeers: 20, Holders: 20, Findable: true}, nil
}

// Backup only calls Intercept.
func (n *Node) Backup(context.Context, string) error { return n.interceptCall("Backup") }

// Stats returns BaseStats with the key count.
func (n *Node) Stats() node.Stats {
	stats := n.BaseStats
	stats.Keys = int64(len(n.GetSavedKeys()))
	return stats
}

// Regions returns RegionStats.
func (n *Node) Regions() []node.RegionStats { return n.RegionStats }
