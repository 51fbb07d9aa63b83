package model

import (
	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/time/rate"
)

// The limits that go-libp2p's default resource manager applies to each remote IP address.
const (
	// ConnectionRatePerIP is in new connections per simulated second.
	ConnectionRatePerIP  = 0.2
	ConnectionBurstPerIP = 16
	maxConnectionsPerIP  = 8
)

// ipUsage is what one node uses of one peer's limits. Each node counts as an IP address of its own.
type ipUsage struct {
	limiter         *rate.Limiter
	connectionCount int
	addrExpiries    addrExpiries
}

// getIPUsage requires shard.mutex.
func (p *Peer) getIPUsage(node peer.ID) *ipUsage {
	usage := p.ipUsages[node]
	if usage == nil {
		usage = &ipUsage{limiter: rate.NewLimiter(rate.Limit(ConnectionRatePerIP*p.shard.config.Compression), ConnectionBurstPerIP)}
		p.ipUsages[node] = usage
	}
	return usage
}

// admitIP reports whether a new connection of node is within the limits per IP address.
func (p *Peer) admitIP(node peer.ID) bool {
	if !p.shard.config.LimitsPerIP {
		return true
	}
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	usage := p.getIPUsage(node)
	return usage.limiter.Allow() && usage.connectionCount < maxConnectionsPerIP
}
