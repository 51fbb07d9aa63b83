package nodehost

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
)

// pushMarkerProtocol has no function of its own. Identify has no call for a push, but sends one after each change of the host's protocols.
const pushMarkerProtocol = "/keysweep/identify-marker/1"

// PushAddrs sends the addresses of h to each connected peer again, in the background. They replace those that
// another host with the same identity has sent. Calls must not overlap, and two within a moment may cancel each other.
func PushAddrs(h host.Host) {
	if slices.Contains(h.Mux().Protocols(), pushMarkerProtocol) {
		h.RemoveStreamHandler(pushMarkerProtocol)
	} else {
		h.SetStreamHandler(pushMarkerProtocol, func(stream network.Stream) { _ = stream.Reset() })
	}
}
