package wire

import (
	"maps"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// retainedPeers holds the retained peers of each protocol on one pool.
type retainedPeers struct {
	mutex      sync.Mutex
	byProtocol map[protocol.ID][]peer.ID
}

// AddProtocol returns a Network for another Kademlia protocol. It has its own address
// policy, and shares the connections and limits of n. The caller closes only n.
func (n *Network) AddProtocol(id protocol.ID, bootstrap func() []peer.AddrInfo) *Network {
	config := n.config
	config.Protocol, config.Bootstrap = id, bootstrap
	added := newNetworkWithoutPool(n.host, config)
	added.pool, added.retained = n.pool, n.retained
	added.getTemplate()
	return added
}

// Retain implements transport.Network.
func (n *Network) Retain(peers []peer.ID) {
	n.retained.mutex.Lock()
	defer n.retained.mutex.Unlock()
	n.retained.byProtocol[n.config.Protocol] = slices.Clone(peers)
	n.pool.Retain(slices.Concat(slices.Collect(maps.Values(n.retained.byProtocol))...))
}
