package wire

import (
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// ed25519PeerIDLength is the length of the peer IDs that the daemon and Kubo generate.
const ed25519PeerIDLength = 38

// ComputeRecordSize returns the Usage.RecordSize of a node that announces addrs to peers that keep addresses per provider.
func ComputeRecordSize(addrs []multiaddr.Multiaddr) int {
	return newRecordTemplate(peer.ID(make([]byte, ed25519PeerIDLength)), addrs).compact.recordSize
}
