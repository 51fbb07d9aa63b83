package kubo

import (
	"slices"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/dual"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// wanTimeout is how long the WAN routing table may be empty before the LAN
// DHT is used. At start-up, mDNS peers appear before the public bootstrap completes.
const wanTimeout = time.Minute

// dhtNetwork is one of Kubo's two DHTs.
type dhtNetwork struct {
	protocol protocol.ID
	// countPeers and listPeers read Kubo's routing table for the network.
	countPeers func() int
	listPeers  func() []peer.AddrInfo
}

func newDHTNetwork(id protocol.ID, kademlia *dht.IpfsDHT, filterAddrs func([]multiaddr.Multiaddr) []multiaddr.Multiaddr) *dhtNetwork {
	table := kademlia.RoutingTable()
	return &dhtNetwork{protocol: id, countPeers: table.Size, listPeers: func() []peer.AddrInfo {
		var peers []peer.AddrInfo
		for _, peerID := range table.ListPeers() {
			if addrs := filterAddrs(kademlia.Host().Peerstore().Addrs(peerID)); len(addrs) > 0 {
				peers = append(peers, peer.AddrInfo{ID: peerID, Addrs: addrs})
			}
		}
		return peers
	}}
}

// preferPublicAddrs omits a public peer's private addresses, which would widen the announcer's dial scope.
func preferPublicAddrs(addrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	if public := multiaddr.FilterAddrs(addrs, manet.IsPublicAddr); len(public) > 0 {
		return public
	}
	return addrs
}

// networkSelector chooses the WAN DHT if it has peers, and otherwise the LAN DHT, as dual.DHT.Provide does.
type networkSelector struct {
	wan, lan, selected *dhtNetwork
	wanActiveAt        time.Time
}

func newNetworkSelector(dualDHT *dual.DHT, bootstrapPeers []peer.AddrInfo) *networkSelector {
	s := &networkSelector{
		wan:         newDHTNetwork("/ipfs/kad/1.0.0", dualDHT.WAN, preferPublicAddrs),
		lan:         newDHTNetwork("/ipfs/lan/kad/1.0.0", dualDHT.LAN, slices.Clone),
		wanActiveAt: time.Now(),
	}
	s.selected = s.lan
	for _, bootstrap := range bootstrapPeers {
		if slices.ContainsFunc(bootstrap.Addrs, manet.IsPublicAddr) {
			s.selected = s.wan
		}
	}
	return s
}

// selectNetwork returns the network to use at now. Without any peer the choice does not change.
func (s *networkSelector) selectNetwork(now time.Time) *dhtNetwork {
	switch {
	case s.wan.countPeers() > 0:
		s.selected, s.wanActiveAt = s.wan, now
	case s.lan.countPeers() > 0 && now.Sub(s.wanActiveAt) >= wanTimeout:
		s.selected = s.lan
	}
	return s.selected
}
