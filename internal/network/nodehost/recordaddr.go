package nodehost

import (
	"cmp"
	"slices"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
)

// aliasProtocols maps the first protocol of an address to that of its alias. Resolvers return an IP literal unchanged.
var aliasProtocols = map[int]string{
	multiaddr.P_IP4: "dns4", multiaddr.P_IP6: "dns6", multiaddr.P_DNS4: "dns", multiaddr.P_DNS6: "dns", multiaddr.P_DNS: "dns4",
}

// ListExtraRecordAddrs implements wire.RecordAddrHost. It returns one of the host's own addresses if that serves blocks beside a TLS gateway.
//
// A kad-dht client that resolves a peer ID dials the first addresses that it learns, and gives up if they
// fail. A server that held only the gateway's address would therefore cut that client off from Bitswap.
// The address is an alias, because a server keeps one that is also in identify for only 15 minutes.
func (h *nodeHost) ListExtraRecordAddrs() []multiaddr.Multiaddr {
	if !h.announcesSelf {
		return nil
	}
	return selectOwnAlias(h.Addrs())
}

func selectOwnAlias(hostAddrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	addrs := multiaddr.FilterAddrs(hostAddrs, func(addr multiaddr.Multiaddr) bool {
		return len(addr) > 0 && aliasProtocols[addr[0].Code()] != "" && !httpaddr.IsHTTP(addr)
	})
	if public := multiaddr.FilterAddrs(addrs, manet.IsPublicAddr); len(public) > 0 {
		addrs = public
	} else if len(addrs) == 0 || slices.ContainsFunc(addrs, func(addr multiaddr.Multiaddr) bool { return !addr[0].Equal(&addrs[0][0]) }) {
		return nil // It is unknown which of several private addresses clients can reach.
	}
	// Fewer components puts TCP before QUIC, and the protocol codes put IPv4 first.
	best := slices.MinFunc(addrs, func(a, b multiaddr.Multiaddr) int {
		return cmp.Or(cmp.Compare(a[0].Code(), b[0].Code()), cmp.Compare(len(a), len(b)), a.Compare(b))
	})
	name, err := multiaddr.NewComponent(aliasProtocols[best[0].Code()], best[0].Value())
	if err != nil {
		return nil
	}
	return []multiaddr.Multiaddr{slices.Concat(name.Multiaddr(), best[1:])}
}
