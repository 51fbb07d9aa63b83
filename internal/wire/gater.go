package wire

import (
	"context"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/conngater"
	"github.com/multiformats/go-multiaddr"
)

const gaterResolveTimeout = 10 * time.Second

type scopeGater struct {
	connmgr.ConnectionGater
	policy *addrPolicy
}

// NewScopeGater returns a gater that lets a host dial private and loopback addresses only if a bootstrap peer has
// an address of that kind. Without bootstrap peers it allows both, unless all of ownAddrs are public IP addresses.
func NewScopeGater(bootstrap []peer.AddrInfo, ownAddrs []multiaddr.Multiaddr) (connmgr.ConnectionGater, error) {
	policy := newAddrPolicy(nil, Config{Bootstrap: func() []peer.AddrInfo { return bootstrap }, DialTimeout: gaterResolveTimeout})
	if len(bootstrap) == 0 && slices.ContainsFunc(ownAddrs, func(addr multiaddr.Multiaddr) bool { return getScope(addr) != publicScope }) {
		policy.bootstrapScopes.Store(uint32(loopbackScope.getReferableScopes()))
	}
	allowAll, err := conngater.NewBasicConnectionGater(nil)
	return scopeGater{allowAll, policy}, err
}

func (g scopeGater) InterceptAddrDial(id peer.ID, addr multiaddr.Multiaddr) bool {
	isAllowed := func() bool { return getScope(addr)&g.policy.getAllowedScopes() != 0 }
	for _, bootstrap := range g.policy.bootstrap() {
		if bootstrap.ID == id && !isAllowed() {
			// Resolving a bootstrap name allows its scopes. A failure leaves addr refused.
			_, _ = g.policy.resolveAddrs(context.Background(), bootstrap)
		}
	}
	return isAllowed()
}
