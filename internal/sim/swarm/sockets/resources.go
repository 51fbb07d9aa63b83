package sockets

import (
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	"github.com/libp2p/go-libp2p/x/rate"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

var getDefaultLimiter = sync.OnceValue(func() rcmgr.Limiter { return rcmgr.NewFixedLimiter(rcmgr.DefaultLimits.AutoScale()) })

// newResourceManager returns go-libp2p's default resource manager, with its connection rate in simulated time.
func newResourceManager(config *swarm.Config) (network.ResourceManager, error) {
	if !config.LimitsPerIP {
		return &network.NullResourceManager{}, nil
	}
	limit := rate.Limit{RPS: model.ConnectionRatePerIP * config.Compression, Burst: model.ConnectionBurstPerIP}
	return rcmgr.NewResourceManager(getDefaultLimiter(), rcmgr.WithMetricsDisabled(), rcmgr.WithConnRateLimiters(&rate.Limiter{
		SubnetRateLimiter: rate.SubnetLimiter{IPv4SubnetLimits: []rate.SubnetLimit{{PrefixLength: 32, Limit: limit}}, GracePeriod: time.Minute},
	}))
}

// admission is one connection's account in its peer's resource manager.
type admission struct {
	resources network.ResourceManager
	once      sync.Once
	scope     network.ConnManagementScope
	err       error
}

// admitNode asks the resource manager once, at the first call that knows the node. For nodes that share a source IP
// that is after the handshake. The manager exempts loopback, so it is told a private address derived from node.
func (a *admission) admitNode(node peer.ID) bool {
	if node == "" {
		return true
	}
	a.once.Do(func() {
		digest := sha256.Sum256([]byte(node))
		source := multiaddr.StringCast(fmt.Sprintf("/ip4/10.%d.%d.%d", digest[0], digest[1], digest[2]))
		if a.scope, a.err = a.resources.OpenConnection(network.DirInbound, true, source); a.err == nil {
			a.err = a.scope.SetPeer(node)
		}
	})
	return a.err == nil
}

// release is called when the connection has ended.
func (a *admission) release() {
	a.once.Do(func() {}) // A later admitNode must not open a scope.
	if a.scope != nil {
		a.scope.Done()
	}
}
