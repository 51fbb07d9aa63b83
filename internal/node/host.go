package node

import (
	"github.com/libp2p/go-libp2p/core/host"

	"github.com/keysweep/keysweep/internal/network/wire"
)

// Host returns the host that was passed to New, wrapped for the program's other components.
func (n *Node) Host() host.Host { return n.overlays[0].network.(*wire.Network).WrapHost() }
