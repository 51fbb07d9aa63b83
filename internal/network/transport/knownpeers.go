package transport

import (
	"context"

	"github.com/libp2p/go-libp2p/core/peer"
)

type knownPeersKey struct{}

// WithKnownPeers returns a context for Network.Open. The replies of that session may omit the
// addresses of the peers for which hasAddrs returns true, which saves most of the cost of decoding them.
func WithKnownPeers(ctx context.Context, hasAddrs func(peer.ID) bool) context.Context {
	return context.WithValue(ctx, knownPeersKey{}, hasAddrs)
}

// GetKnownPeers returns the function of WithKnownPeers, or nil.
func GetKnownPeers(ctx context.Context) func(peer.ID) bool {
	hasAddrs, _ := ctx.Value(knownPeersKey{}).(func(peer.ID) bool)
	return hasAddrs
}
