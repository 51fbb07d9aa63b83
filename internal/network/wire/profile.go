package wire

import (
	"encoding/binary"
	"maps"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/peer"
)

const (
	maxProfiles = 1 << 17
	// profileLifetime lets an upgraded or reconfigured peer start afresh.
	profileLifetime = 7 * 24 * time.Hour
	// hashRejectionLimit is how many keys of one hash function a peer must reject,
	// with none accepted, before the rest are withheld from it.
	hashRejectionLimit = 3
	// maxRejectedHashes bounds profile.rejections.
	maxRejectedHashes = 64
	// hashAccepted is the value in profile.rejections for a hash function of which the peer accepted a key.
	hashAccepted = -1
)

// profile is what earlier sessions showed about a peer.
type profile struct {
	createdAt time.Time
	flow      flowControl
	// recordRate is the highest recent rate of acknowledged records per second.
	recordRate float64
	// pipelines is set once the peer has handled two messages on one stream.
	pipelines bool
	// readsOnce is set while the peer is believed to read one message per stream.
	readsOnce bool
	// hasBatch is the last result of CanRenew. refusesBatch overrides what identify lists.
	hasBatch, refusesBatch bool
	addrStorage            addrStorage
	// updateSize is the last batch.Client.UpdateSize, or 0 if it is unknown.
	updateSize int
	// prunedAtCount is SavedKeys.CountRemovedKeys before the last prune, if isPruned is set.
	isPruned      bool
	prunedAtCount uint64
	// rejections counts rejected keys by multihash code. It never counts a sha2-256 key.
	rejections map[uint64]int
}

func getHashCode(key []byte) uint64 {
	code, _ := binary.Uvarint(key)
	return code
}

func (p *profile) recordRejection(key []byte) {
	if code := getHashCode(key); !isSHA256Key(key) && p.rejections[code] != hashAccepted {
		p.setRejections(code, p.rejections[code]+1)
	}
}

func (p *profile) setRejections(hashCode uint64, count int) {
	if p.rejections == nil {
		p.rejections = map[uint64]int{}
	}
	if len(p.rejections) < maxRejectedHashes || p.rejections[hashCode] != 0 {
		p.rejections[hashCode] = count
	}
}

// profileCache holds profiles by value. Of concurrent sessions with one peer, the last to close wins.
type profileCache struct{ *lru.Cache[peer.ID, profile] }

func newProfileCache() *profileCache {
	cache, _ := lru.New[peer.ID, profile](maxProfiles) // Fails only for a size below 1.
	return &profileCache{cache}
}

func (c *profileCache) loadProfile(id peer.ID) profile {
	cached, found := c.Get(id)
	if !found || time.Since(cached.createdAt) > profileLifetime {
		return profile{createdAt: time.Now(), flow: newFlowControl()}
	}
	cached.rejections = maps.Clone(cached.rejections)
	return cached
}

// RejectsKey reports whether the peer id has rejected keys with the hash function of key, and accepted none.
func (n *Network) RejectsKey(id peer.ID, key []byte) bool {
	cached, _ := n.profiles.Peek(id)
	return cached.rejections[getHashCode(key)] > 0 && !isSHA256Key(key)
}
