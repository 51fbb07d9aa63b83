package keysweep

import (
	"github.com/libp2p/go-libp2p/core/host"

	"github.com/keysweep/keysweep/internal/network/wire"
)

// Host returns the host that was passed to New, wrapped for the program's other components. The Announcer
// does not close a connection that the wrapper's Connect has asked for, even if the Announcer opened it.
// A Connect on the original host cannot be observed, so its caller must tag or protect the peer instead.
//
// The wrapper has only the methods of host.Host, and stays usable after Close.
func (a *Announcer) Host() host.Host { return a.overlays[0].network.(*wire.Network).WrapHost() }
