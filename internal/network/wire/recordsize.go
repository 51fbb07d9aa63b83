package wire

import (
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
)

// ed25519PeerIDLength is the length of the peer IDs that the daemon and Kubo generate.
const ed25519PeerIDLength = 38

// ComputeRecordSize returns the Usage.RecordSize of a node that announces addrs to peers that keep addresses per provider.
// It assumes a daemon with an IPv4 address that the peers can reach.
func ComputeRecordSize(addrs []multiaddr.Multiaddr) int {
	var ownAddrs []multiaddr.Multiaddr
	if len(httpaddr.ListAliases(addrs)) > 0 {
		ownAddrs = append(ownAddrs, multiaddr.StringCast("/ip4/192.0.2.1/tcp/4301"))
	}
	return newRecordTemplate(peer.ID(make([]byte, ed25519PeerIDLength)), addrs, ownAddrs...).compact.recordSize
}
