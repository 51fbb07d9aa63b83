package oracle

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
)

// maxUnfindableKeys bounds the keys that one call of Judge describes. After a pause, no key may be findable.
const maxUnfindableKeys = 32

// UnfindableKey describes a due key that was not findable.
type UnfindableKey struct {
	ID     history.KeyID
	Key    []byte
	Stream int
	// FindableAt is zero if the key has not been findable since SavedAt.
	SavedAt, FindableAt time.Time
	HolderCount         int
	// MissingPeers has the indexes of the closest peers that lack the key.
	MissingPeers []int
}

// ListUnfindable returns the first maxUnfindableKeys due keys that were not findable in the last call of Judge.
func (o *Oracle) ListUnfindable() []UnfindableKey { return o.unfindable }

// GetFirstReceipt returns when a peer first received a key, or the zero time if it has not.
func (o *Oracle) GetFirstReceipt(id history.KeyID, peerIndex int) time.Time {
	if known := o.trackKey(id).findDelivery(peerIndex); known != nil {
		return known.firstAt
	}
	return time.Time{}
}

func (o *Oracle) recordUnfindable(network *Network, key *trackedKey, holders []delivery) {
	if len(o.unfindable) == maxUnfindableKeys {
		return
	}
	entry := UnfindableKey{ID: key.id, Key: key.key, Stream: key.stream, SavedAt: key.state.Since, FindableAt: key.findableAt, HolderCount: len(holders)}
	entry.MissingPeers = network.listMissingPeers(key, holders)
	o.unfindable = append(o.unfindable, entry)
}

func (n *Network) listMissingPeers(key *trackedKey, holders []delivery) (peerIndexes []int) {
	for _, closest := range n.storing.findClosest(&key.target) {
		if !containsPeer(holders, closest.peerIndex) {
			peerIndexes = append(peerIndexes, closest.peerIndex)
		}
	}
	slices.Sort(peerIndexes)
	return peerIndexes
}

func containsPeer(holders []delivery, peerIndex int) bool {
	return slices.ContainsFunc(holders, func(holder delivery) bool { return holder.peerIndex == peerIndex })
}
