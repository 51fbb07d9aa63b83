package engine

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/peer"
)

const maxAnsweredPeers = 1 << 17

// answeredPeers holds the peers that answered their last visit. The planner has working addresses
// for them, and ignores those in replies. It is safe for concurrent use.
type answeredPeers struct{ cache *lru.Cache[peer.ID, struct{}] }

func newAnsweredPeers() answeredPeers {
	cache, _ := lru.New[peer.ID, struct{}](maxAnsweredPeers) // Fails only for a size below 1.
	return answeredPeers{cache}
}

func (a answeredPeers) contains(id peer.ID) bool { return a.cache.Contains(id) }

func (a answeredPeers) set(id peer.ID, hasAnswered bool) {
	if hasAnswered {
		a.cache.Add(id, struct{}{})
	} else {
		a.cache.Remove(id)
	}
}
