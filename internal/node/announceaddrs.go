package node

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p-kad-dht/amino"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// aminoBootstrapName is the DNS name of the public IPFS network's bootstrap peers.
const aminoBootstrapName = "bootstrap.libp2p.io"

// validateAnnounceScope refuses AnnounceAddrs if the servers would drop all of them.
func (c Config) validateAnnounceScope() error {
	if len(c.AnnounceAddrs) == 0 || !c.isPublicNetwork() || slices.ContainsFunc(c.AnnounceAddrs, manet.IsPublicAddr) {
		return nil
	}
	return fmt.Errorf("invalid config: AnnounceAddrs has no public address among %v, and the servers of a public network drop all others; "+
		"announce a public IP address or DNS name", c.AnnounceAddrs)
}

// isPublicBootstrapAddr is false for an unknown DNS name, which may resolve to a private address.
func isPublicBootstrapAddr(addr multiaddr.Multiaddr) bool {
	_, err := manet.ToIP(addr)
	return err == nil && manet.IsPublicAddr(addr) || len(addr) > 0 && addr[0].Value() == aminoBootstrapName
}

// isPublicNetwork reports whether the node certainly announces only on a public IPFS DHT.
func (c Config) isPublicNetwork() bool {
	hasOtherAddr := func(bootstrap peer.AddrInfo) bool {
		return slices.ContainsFunc(bootstrap.Addrs, func(addr multiaddr.Multiaddr) bool { return !isPublicBootstrapAddr(addr) })
	}
	return c.Protocol == amino.ProtocolID && len(c.SecondaryNetworks) == 0 && len(c.Bootstrap) > 0 && !slices.ContainsFunc(c.Bootstrap, hasOtherAddr)
}

// checkAnnounceAddrs refuses an address that servers drop from the records of self, and warns of one that they drop beside others that work.
func (c Config) checkAnnounceAddrs(self peer.ID) error {
	for _, addr := range c.AnnounceAddrs {
		transportAddr, id := peer.SplitAddr(addr)
		switch {
		case len(transportAddr) == 0:
			return fmt.Errorf("invalid config: announce address %s has no host and port", addr)
		case id != "" && id != self:
			return fmt.Errorf("invalid config: announce address %s ends in a peer ID other than this node's, %s, so servers drop it; "+
				"announce a gateway without /p2p, or run keysweep inside that peer", addr, self)
		case c.isPublicNetwork() && !manet.IsPublicAddr(addr):
			c.Logger.Warn("the servers of a public network drop this announce address, because it is not public", "address", addr)
		}
	}
	return nil
}
