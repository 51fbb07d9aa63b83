// Package httpaddr recognizes and rewrites the multiaddrs of HTTP gateways.
package httpaddr

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

var (
	tlsHTTPSuffix = multiaddr.StringCast("/tls/http")
	httpSuffix    = multiaddr.StringCast("/http")
	httpsSuffix   = multiaddr.StringCast("/https")
)

func isSchemeComponent(component multiaddr.Component) bool {
	return component.Code() == multiaddr.P_HTTP || component.Code() == multiaddr.P_HTTPS
}

// IsHTTP reports whether addr is the address of an HTTP gateway.
func IsHTTP(addr multiaddr.Multiaddr) bool { return slices.ContainsFunc(addr, isSchemeComponent) }

// Select returns the HTTP addresses among addrs.
func Select(addrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	return multiaddr.FilterAddrs(addrs, IsHTTP)
}

// GetAlias returns a different multiaddr that clients resolve to the same URL as addr: /https
// for /tls/http, and the reverse. It returns nil for plain HTTP and for any other address.
func GetAlias(addr multiaddr.Multiaddr) multiaddr.Multiaddr {
	index := slices.IndexFunc(addr, isSchemeComponent)
	if index < 1 {
		return nil
	}
	prefix, suffix := addr[:index], addr[index+1:]
	isHTTPS := addr[index].Code() == multiaddr.P_HTTPS
	switch previous := addr[index-1].Code(); {
	case isHTTPS && (previous == multiaddr.P_TLS || previous == multiaddr.P_SNI):
		return slices.Concat(prefix, httpSuffix, suffix)
	case isHTTPS:
		return slices.Concat(prefix, tlsHTTPSuffix, suffix)
	case previous == multiaddr.P_TLS:
		return slices.Concat(prefix[:index-1], httpsSuffix, suffix)
	case previous == multiaddr.P_SNI:
		return slices.Concat(prefix, httpsSuffix, suffix)
	default:
		return nil
	}
}

// ListAliases returns the aliases of addrs that are not among addrs themselves.
func ListAliases(addrs []multiaddr.Multiaddr) (aliases []multiaddr.Multiaddr) {
	for _, addr := range addrs {
		if alias := GetAlias(addr); alias != nil && !multiaddr.Contains(addrs, alias) {
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

// IncludesUsable reports whether a client that gets the addresses returned from a server reaches what the
// node announces: one of its gateways, in either spelling, or any of its addresses if it has no gateway.
func IncludesUsable(returned, announced []multiaddr.Multiaddr) bool {
	if gateways := Select(announced); len(gateways) > 0 {
		announced = append(gateways, ListAliases(gateways)...)
	}
	return IncludesAny(returned, announced)
}

// IncludesAny reports whether returned has one of expected. It ignores a /p2p suffix, which servers remove.
func IncludesAny(returned, expected []multiaddr.Multiaddr) bool {
	return slices.ContainsFunc(expected, func(addr multiaddr.Multiaddr) bool {
		withoutID, _ := peer.SplitAddr(addr)
		return multiaddr.Contains(returned, addr) || multiaddr.Contains(returned, withoutID)
	})
}
