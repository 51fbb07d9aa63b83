package wire

import "github.com/libp2p/go-libp2p/core/peer"

// IsUnroutable implements transport.RouteChecker.
func (n *Network) IsUnroutable(id peer.ID) bool { return n.pool.IsUnroutable(id) }
