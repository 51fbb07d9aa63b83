package transport

import "github.com/libp2p/go-libp2p/core/peer"

// RouteChecker is a Network that knows to which peers it has no route.
type RouteChecker interface {
	// IsUnroutable reports whether the last dial of id found no route to any address.
	IsUnroutable(id peer.ID) bool
}
