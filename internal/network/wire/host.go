package wire

import "github.com/libp2p/go-libp2p/core/host"

// WrapHost is that of connpool.Pool.
func (n *Network) WrapHost() host.Host { return n.pool.WrapHost() }
