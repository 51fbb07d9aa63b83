package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/keysweep/keysweep/internal/network/addrlimit"
)

const (
	// maxLocalNames bounds addrPolicy.nameSources.
	maxLocalNames = 1 << 16
	// maxDNSAddrLookups bounds the TXT lookups for one /dnsaddr address, nested ones included.
	maxDNSAddrLookups = 6
	// optionalNameDivisor divides the time for resolving the names of a peer that also has an IP address.
	optionalNameDivisor = 20
)

// placeholderIP stands in for an unresolved name when the host is asked whether it has a transport.
var placeholderIP = multiaddr.StringCast("/ip4/127.0.0.1")

// addrPolicy decides which addresses the node dials. A private or loopback
// address is dialled only if a bootstrap peer has an address of that kind, and
// only if it was learned from a peer that is at least as local. A DNS name is
// resolved here and not by the host, so the rule applies to the IP address that
// is actually dialled.
type addrPolicy struct {
	bootstrap      func() []peer.AddrInfo
	hasTransport   func(multiaddr.Multiaddr) bool
	resolver       network.MultiaddrDNSResolver
	resolveTimeout time.Duration
	// bootstrapScopes is the scope of all bootstrap addresses seen so far.
	bootstrapScopes atomic.Uint32
	bootstrapNames  bootstrapNames
	// nameSources maps a DNS address to the scope of the non-public peer that it was learned from.
	nameSources *lru.Cache[string, scope]
}

func newAddrPolicy(dialer network.Network, config Config) *addrPolicy {
	p := &addrPolicy{
		bootstrap:      config.Bootstrap,
		hasTransport:   func(multiaddr.Multiaddr) bool { return true },
		resolver:       swarm.ResolverFromMaDNS{Resolver: madns.DefaultResolver},
		resolveTimeout: config.DialTimeout,
	}
	if config.Resolver != nil {
		p.resolver = config.Resolver
	}
	if transports, isSwarm := dialer.(*swarm.Swarm); isSwarm {
		p.hasTransport = func(addr multiaddr.Multiaddr) bool { return transports.TransportForDialing(addr) != nil }
	}
	p.nameSources, _ = lru.New[string, scope](maxLocalNames) // Fails only for a size below 1.
	p.loadBootstrapAddrs()
	return p
}

func (p *addrPolicy) getAllowedScopes() scope {
	return publicScope | scope(p.bootstrapScopes.Load()|p.bootstrapNames.scopes.Load())
}

// loadBootstrapAddrs returns the current bootstrap addresses and allows their scopes.
func (p *addrPolicy) loadBootstrapAddrs() (addrs []multiaddr.Multiaddr) {
	for _, bootstrap := range p.bootstrap() {
		addrs = append(addrs, bootstrap.Addrs...)
	}
	p.allowScopes(addrs)
	return addrs
}

func (p *addrPolicy) allowScopes(addrs []multiaddr.Multiaddr) {
	for _, addr := range addrs {
		p.bootstrapScopes.Or(uint32(getScope(addr)))
	}
}

// filterLearnedAddrs returns the best of the addresses that a peer of scope source may refer the node to.
func (p *addrPolicy) filterLearnedAddrs(addrs []multiaddr.Multiaddr, source scope) []multiaddr.Multiaddr {
	allowed := p.getAllowedScopes() & source.getReferableScopes()
	addrs = p.rankAddrs(slices.DeleteFunc(addrs, func(addr multiaddr.Multiaddr) bool {
		return !isDNSAddr(addr) && getScope(addr)&allowed == 0
	}))
	for _, addr := range addrs {
		if source > publicScope && isDNSAddr(addr) {
			p.nameSources.Add(string(addr.Bytes()), source)
		}
	}
	return addrs
}

// resolveAddrs returns the IP addresses on which target may be dialled, best first.
func (p *addrPolicy) resolveAddrs(ctx context.Context, target peer.AddrInfo) ([]multiaddr.Multiaddr, error) {
	timeout := p.resolveTimeout
	if slices.ContainsFunc(target.Addrs, func(addr multiaddr.Multiaddr) bool { return getScope(addr)&p.getAllowedScopes() != 0 }) {
		timeout /= optionalNameDivisor
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var addrs []multiaddr.Multiaddr
	var failures error
	for _, addr := range target.Addrs {
		if getScope(addr)&p.getAllowedScopes() != 0 {
			addrs = append(addrs, addr)
			continue
		}
		resolved, err := p.resolveName(ctx, target.ID, addr)
		failures = errors.Join(failures, err)
		if multiaddr.Contains(p.loadBootstrapAddrs(), addr) {
			p.allowScopes(resolved)
			p.bootstrapNames.recordResolution(addr, resolved)
		} else {
			source, _ := p.nameSources.Get(string(addr.Bytes()))
			allowed := p.getAllowedScopes() & source.getReferableScopes()
			resolved = slices.DeleteFunc(resolved, func(addr multiaddr.Multiaddr) bool { return getScope(addr)&allowed == 0 })
		}
		addrs = append(addrs, resolved...)
	}
	if addrs = p.rankAddrs(slices.DeleteFunc(addrs, isDNSAddr)); len(addrs) == 0 {
		return nil, errors.Join(fmt.Errorf("none of %v is within the bootstrap peers' scope and has a supported transport", target.Addrs), failures)
	}
	return addrs, nil
}

// resolveName returns the addresses that addr stands for, which is addr itself unless it has a DNS name.
func (p *addrPolicy) resolveName(ctx context.Context, id peer.ID, addr multiaddr.Multiaddr) (resolved []multiaddr.Multiaddr, failures error) {
	if !isDNSAddr(addr) {
		return []multiaddr.Multiaddr{addr}, nil
	}
	names := []multiaddr.Multiaddr{addr}
	isRecord := func(name multiaddr.Multiaddr) bool { return len(name) > 0 && name[0].Code() == multiaddr.P_DNSADDR }
	for range maxDNSAddrLookups {
		if index := slices.IndexFunc(names, isRecord); index >= 0 {
			nested, err := p.resolver.ResolveDNSAddr(ctx, id, names[index], 1, maxParsedAddrs)
			names, failures = append(slices.Delete(names, index, index+1), nested...), errors.Join(failures, err)
		}
	}
	for _, name := range p.rankAddrs(slices.DeleteFunc(names, isRecord)) {
		addrs, err := p.resolver.ResolveDNSComponent(ctx, name, maxPeerAddrs)
		resolved, failures = append(resolved, addrs...), errors.Join(failures, err)
	}
	return resolved, failures
}

// rankAddrs returns at most maxPeerAddrs distinct addresses that the host can dial directly, best first.
func (p *addrPolicy) rankAddrs(addrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	var ranked []multiaddr.Multiaddr
	for _, addr := range addrlimit.FilterAddrs(addrs) {
		if addr, _ = peer.SplitAddr(addr); p.canDialDirectly(addr) && !multiaddr.Contains(ranked, addr) {
			ranked = append(ranked, addr)
		}
	}
	// Fewer components puts TCP, which costs the least CPU, before QUIC. The protocol codes order IPv4, IPv6, DNS.
	slices.SortStableFunc(ranked, func(a, b multiaddr.Multiaddr) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a[0].Code(), b[0].Code()))
	})
	if len(ranked) > maxPeerAddrs {
		return slices.Clone(ranked[:maxPeerAddrs])
	}
	return ranked
}

func (p *addrPolicy) canDialDirectly(addr multiaddr.Multiaddr) bool {
	isRelay := func(component multiaddr.Component) bool { return component.Code() == multiaddr.P_CIRCUIT }
	switch {
	case len(addr) == 0 || slices.ContainsFunc(addr, isRelay):
		return false
	case isDNSAddr(addr):
		return addr[0].Code() == multiaddr.P_DNSADDR || p.hasTransport(slices.Concat(placeholderIP, addr[1:]))
	default:
		return p.hasTransport(addr)
	}
}
