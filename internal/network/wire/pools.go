package wire

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// Pools is what the networks of a process share: the limits, the memory for records
// in flight, and one connection pool for each peer ID. It is safe for concurrent use.
type Pools struct {
	group   *connpool.Group
	logger  *slog.Logger
	flights flightBudget

	mutex sync.Mutex
	// configuredCap is the MaxConnections of the last limits.
	configuredCap int
	byPeerID      map[peer.ID]*hostPool
}

// hostPool is the pool of one host, and the peers whose connections each of its networks keeps open.
type hostPool struct {
	*connpool.Pool
	turns peerTurns

	mutex            sync.Mutex
	retained, pinned map[*Network][]peer.ID
}

// NewPools returns Pools without a pool. limits must be valid.
func NewPools(limits connpool.Limits, logger *slog.Logger) (*Pools, error) {
	group, err := connpool.NewGroup(limits)
	return &Pools{group: group, logger: logger, configuredCap: limits.MaxConnections, byPeerID: map[peer.ID]*hostPool{}}, err
}

// openPool returns the pool of h. The first network of a peer ID gives it its host and its timeouts.
func (p *Pools) openPool(h host.Host, config Config) (*hostPool, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if existing := p.byPeerID[h.ID()]; existing != nil {
		return existing, nil
	}
	pool, err := connpool.NewPool(h, p.group, connpool.Config{DialTimeout: config.DialTimeout, IdleTimeout: config.IdleTimeout})
	if err != nil {
		return nil, err
	}
	p.byPeerID[h.ID()] = &hostPool{Pool: pool, retained: map[*Network][]peer.ID{}, pinned: map[*Network][]peer.ID{}}
	p.warnIfCapLowered()
	return p.byPeerID[h.ID()], nil
}

// SetLimits replaces the limits, except YieldDial. They must be valid.
func (p *Pools) SetLimits(limits connpool.Limits) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.group.SetLimits(limits)
	p.configuredCap = limits.MaxConnections
	p.warnIfCapLowered()
}

func (p *Pools) warnIfCapLowered() {
	if usage := p.Usage(); usage.CapSource != transport.CapConfigured {
		p.logger.Warn("connection cap lowered", "configured", p.configuredCap, "effective", usage.MaxConnections, "limit", usage.CapSource)
	}
}

// Usage returns the counters of all networks.
func (p *Pools) Usage() transport.Usage { return p.group.Usage() }

// Close closes the connections. All sessions must have ended.
func (p *Pools) Close() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pool := range p.byPeerID {
		err = errors.Join(err, pool.Close())
	}
	clear(p.byPeerID)
	return err
}

// replacePeers replaces the entry of user in lists, and passes the peers of all users to apply.
func (p *hostPool) replacePeers(lists map[*Network][]peer.ID, user *Network, peers []peer.ID, apply func([]peer.ID)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lists[user] = slices.Clone(peers); len(peers) == 0 {
		delete(lists, user)
	}
	apply(slices.Concat(slices.Collect(maps.Values(lists))...))
}

// Retain implements transport.Network.
func (n *Network) Retain(peers []peer.ID) {
	n.pool.replacePeers(n.pool.retained, n, peers, n.pool.Retain)
}
