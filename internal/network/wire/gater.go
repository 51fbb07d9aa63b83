package wire

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/conngater"
	"github.com/multiformats/go-multiaddr"
)

const (
	gaterResolveTimeout = 10 * time.Second
	// maxInboundSources bounds scopeGater.inboundSources.
	maxInboundSources = 1 << 16
)

type scopeGater struct {
	connmgr.ConnectionGater
	policy *addrPolicy
	// inboundSources holds the non-public sources of inbound connections. It is nil if there are bootstrap peers.
	inboundSources *lru.Cache[inboundSource, struct{}]
}

// inboundSource is a peer and the binary form of an IP address.
type inboundSource struct {
	id peer.ID
	ip string
}

// NewScopeGater returns a gater that lets a host dial a private, loopback or reserved address only if a
// bootstrap peer has an address of that kind. Without bootstrap peers, one of ownAddrs must be of that
// kind, or the peer must have connected from that IP address.
func NewScopeGater(bootstrap []peer.AddrInfo, ownAddrs []multiaddr.Multiaddr) (connmgr.ConnectionGater, error) {
	gater := scopeGater{policy: newAddrPolicy(nil, Config{Bootstrap: func() []peer.AddrInfo { return bootstrap }, DialTimeout: gaterResolveTimeout})}
	if len(bootstrap) == 0 {
		gater.policy.allowScopes(ownAddrs)
		gater.inboundSources, _ = lru.New[inboundSource, struct{}](maxInboundSources) // Fails only for a size below 1.
	}
	var err error
	gater.ConnectionGater, err = conngater.NewBasicConnectionGater(nil)
	return gater, err
}

func (g scopeGater) InterceptSecured(direction network.Direction, id peer.ID, addrs network.ConnMultiaddrs) bool {
	if remote := addrs.RemoteMultiaddr(); g.inboundSources != nil && direction == network.DirInbound && getScope(remote) > publicScope {
		g.inboundSources.Add(inboundSource{id, string(remote[0].Bytes())}, struct{}{})
	}
	return true
}

func (g scopeGater) InterceptAddrDial(id peer.ID, addr multiaddr.Multiaddr) bool {
	if g.inboundSources != nil && getScope(addr) > publicScope && g.inboundSources.Contains(inboundSource{id, string(addr[0].Bytes())}) {
		return true
	}
	isAllowed := func() bool { return getScope(addr)&g.policy.getAllowedScopes() != 0 }
	for _, bootstrap := range g.policy.bootstrap() {
		if bootstrap.ID == id && !isAllowed() {
			// Resolving a bootstrap name allows its scopes. A failure leaves addr refused.
			_, _ = g.policy.resolveAddrs(context.Background(), bootstrap)
		}
	}
	return isAllowed()
}
