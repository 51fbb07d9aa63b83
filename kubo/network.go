package kubo

import (
	"slices"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/dual"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/node"
)

const lanProtocol protocol.ID = "/ipfs/lan/kad/1.0.0"

// configureNetworks makes config announce on Kubo's WAN DHT and on its LAN DHT.
func configureNetworks(config *node.Config, dualDHT *dual.DHT) {
	config.BootstrapFunc = newBootstrapFunc(dualDHT.WAN, preferPublicAddrs)
	config.SecondaryNetworks = []node.SecondaryNetwork{{Protocol: lanProtocol, BootstrapFunc: newBootstrapFunc(dualDHT.LAN, slices.Clone)}}
}

// newBootstrapFunc returns a function that lists the routing table of kademlia.
func newBootstrapFunc(kademlia *dht.IpfsDHT, filterAddrs func([]multiaddr.Multiaddr) []multiaddr.Multiaddr) func() []peer.AddrInfo {
	return func() (peers []peer.AddrInfo) {
		for _, peerID := range kademlia.RoutingTable().ListPeers() {
			if addrs := filterAddrs(kademlia.Host().Peerstore().Addrs(peerID)); len(addrs) > 0 {
				peers = append(peers, peer.AddrInfo{ID: peerID, Addrs: addrs})
			}
		}
		return peers
	}
}

// preferPublicAddrs omits a public peer's private addresses, which would widen the announcer's dial scope.
func preferPublicAddrs(addrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	if public := multiaddr.FilterAddrs(addrs, manet.IsPublicAddr); len(public) > 0 {
		return public
	}
	return addrs
}
