package wire

import (
	"cmp"
	"slices"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// maxRecordAddrBytes keeps a record with the host's addresses within maxRecordSize. An address takes 3 bytes more than its encoding.
const maxRecordAddrBytes = maxRecordSize - 256

// scope is a set of address kinds. A higher bit is a more local kind. Checkpoints store the values.
type scope uint32

const (
	publicScope scope = 1 << iota
	// reservedScope is unicast space that the Internet does not route and overlays use, such as 200::/7 and 240/4.
	reservedScope
	privateScope
	loopbackScope
)

// getScope returns the kind of an IP address. It is empty for an unspecified,
// link-local, multicast or broadcast address, and for a DNS name.
func getScope(addr multiaddr.Multiaddr) scope {
	ip, err := manet.ToIP(addr)
	switch {
	case err != nil || ip.IsUnspecified() || ip.IsLinkLocalUnicast():
		return 0
	case ip.IsLoopback():
		return loopbackScope
	case manet.IsPrivateAddr(addr):
		return privateScope
	case manet.IsPublicAddr(addr):
		return publicScope
	case ip.IsGlobalUnicast():
		return reservedScope
	default:
		return 0
	}
}

// getReferableScopes returns the kinds that a peer of kind s may refer the node to: none more local than its own.
func (s scope) getReferableScopes() scope { return max(s, publicScope)<<1 - 1 }

func isDNSAddr(addr multiaddr.Multiaddr) bool {
	return len(addr) > 0 && slices.Contains([]int{multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6, multiaddr.P_DNSADDR}, addr[0].Code())
}

// getRecordScope is getScope for an address that the node announces, whose DNS name counts as public.
func getRecordScope(addr multiaddr.Multiaddr) scope {
	if isDNSAddr(addr) {
		return publicScope
	}
	return getScope(addr)
}

// selectRecordAddrs returns the host's addresses that are of use in a network
// with the given scopes: public ones first, then the shortest, in a stable order.
func selectRecordAddrs(hostAddrs []multiaddr.Multiaddr, allowed scope) []multiaddr.Multiaddr {
	addrs := slices.DeleteFunc(slices.Clone(hostAddrs), func(addr multiaddr.Multiaddr) bool { return getRecordScope(addr)&allowed == 0 })
	slices.SortFunc(addrs, func(a, b multiaddr.Multiaddr) int {
		return cmp.Or(cmp.Compare(getRecordScope(a), getRecordScope(b)), cmp.Compare(len(a.Bytes()), len(b.Bytes())), a.Compare(b))
	})
	totalBytes := 0
	for index, addr := range addrs {
		if totalBytes += 3 + len(addr.Bytes()); totalBytes > maxRecordAddrBytes && index > 0 {
			return addrs[:index]
		}
	}
	return addrs
}
