package memory

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/connpool"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
	"github.com/keysweep/keysweep/internal/transport"
)

// The costs of libp2p over TCP. Sizes are in bytes, and exclude the key.
const (
	handshakeRoundTrips = 3
	identifyRoundTrips  = 1
	connectionSize      = 5900
	querySize           = 7
	replySize           = 1100
	recordSize          = 59
	typicalKeySize      = 34
)

var (
	errRefused      = errors.New("connection refused")
	errTimeout      = errors.New("i/o timeout")
	errPeerMismatch = errors.New("peer ID mismatch")
	errClosed       = errors.New("connection closed")
)

// NetworkConfig is the settings of one node.
type NetworkConfig struct {
	connpool.Limits
	DialTimeout, RPCTimeout time.Duration
	// IdleTimeout is how long an unused connection stays open for the next session.
	IdleTimeout time.Duration
}

// Network is one node's view of a Shard. It implements transport.Network.
type Network struct {
	shard   *Shard
	self    peer.ID
	config  NetworkConfig
	limiter *connpool.Limiter

	mutex       sync.Mutex
	connections map[peer.ID]*connection
	// idle lists the unused connections, oldest first.
	idle     list.List
	retained []peer.ID
	// demand counts the permits that are held or waited for.
	demand int
}

// connection holds one permit of the limiter from its dial until closeLocked.
type connection struct {
	*model.Connection
	network *Network
	// closed is closed by closeLocked. network.mutex guards the fields below.
	closed    chan struct{}
	userCount int
	idleEntry *list.Element
	idleTimer *time.Timer
}

// NewNetwork returns the network of the node self.
func (s *Shard) NewNetwork(self peer.ID, config NetworkConfig) *Network {
	return &Network{shard: s, self: self, config: config, limiter: connpool.NewLimiter(config.Limits), connections: make(map[peer.ID]*connection)}
}

// Open implements transport.Network.
func (n *Network) Open(ctx context.Context, target peer.AddrInfo, admitted func(dialing bool)) (transport.Session, error) {
	c, err := n.acquireConnection(ctx, target, admitted)
	if err != nil {
		return nil, err
	}
	return &session{network: n, target: target, connection: c}, nil
}

func (n *Network) acquireConnection(ctx context.Context, target peer.AddrInfo, admitted func(dialing bool)) (*connection, error) {
	if c := n.reuseOrReserve(target.ID); c != nil {
		admitted(false)
		return c, nil
	}
	var remote *model.Peer
	var startedAt time.Time
	err := n.limiter.AcquireConnection(ctx)
	if err == nil {
		if err = n.limiter.WaitForDial(ctx); err == nil {
			admitted(true)
			startedAt = time.Now()
			remote, err = n.dialPeer(ctx, target)
		}
		if err != nil {
			n.limiter.ReleaseConnection()
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err != nil {
		n.demand--
		return nil, err
	}
	c := &connection{network: n, closed: make(chan struct{}), userCount: 1}
	c.Connection = remote.Connect(n.self, startedAt, c)
	n.connections[target.ID] = c
	return c, nil
}

// reuseOrReserve takes the open connection to id. If there is none, it makes room for one and returns nil.
func (n *Network) reuseOrReserve(id peer.ID) *connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if c := n.connections[id]; c != nil {
		c.stopIdling()
		c.userCount++
		return c
	}
	if n.demand++; n.demand > n.config.MaxConnections && n.idle.Len() > 0 {
		victim := n.idle.Front()
		for victim.Next() != nil && victim.Value.(*connection).isRetained() {
			victim = victim.Next()
		}
		victim.Value.(*connection).closeLocked()
	}
	return nil
}

func (n *Network) dialPeer(ctx context.Context, target peer.AddrInfo) (remote *model.Peer, err error) {
	if remote = n.shard.ResolveAddrs(target.Addrs); remote == nil {
		return nil, errRefused
	}
	startedAt, rtt := time.Now(), remote.GetRTT()
	delay := (handshakeRoundTrips + identifyRoundTrips) * rtt
	switch response := remote.AdmitDial(n.self); {
	case response == model.Ignore || handshakeRoundTrips*rtt > n.config.DialTimeout:
		delay, err = n.config.DialTimeout, errTimeout
	case response == model.Refuse:
		delay, err = rtt, errRefused
	case remote.Spec.ID != target.ID:
		delay, err = handshakeRoundTrips*rtt, errPeerMismatch
	}
	if cause := swarm.SleepFor(ctx, delay); cause != nil {
		err = ctx.Err()
	}
	remote.CountDial(model.Dial{Node: n.self, Target: target.ID, StartedAt: startedAt, Failed: err != nil, LastOpenTime: time.Now()})
	if err == nil {
		remote.AddCounters(n.self, swarm.Counters{Bytes: connectionSize})
		n.limiter.CountOverhead(connectionSize)
	}
	return remote, err
}

// Retain implements transport.Network.
func (n *Network) Retain(peers []peer.ID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := n.retained
	n.retained = slices.Clone(peers)
	for _, id := range previous {
		if c := n.connections[id]; c != nil {
			c.closeIfUnneeded()
		}
	}
}

// Addrs implements transport.Network.
func (n *Network) Addrs() []multiaddr.Multiaddr { return n.shard.GetRecordAddrs() }

// Usage implements transport.Network.
func (n *Network) Usage() transport.Usage {
	usage := n.limiter.Usage()
	usage.RecordSize = recordSize + typicalKeySize
	return usage
}

// Close implements transport.Network.
func (n *Network) Close() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.idle.Len() > 0 {
		n.idle.Front().Value.(*connection).closeLocked()
	}
	return nil
}

// release ends a session's use of the connection.
func (c *connection) release() {
	n := c.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if c.userCount--; c.userCount > 0 || c.isClosed() {
		return
	}
	if n.demand > n.config.MaxConnections || n.connections[c.Peer.Spec.ID] != c || c.IsSilenced() {
		c.closeLocked()
		return
	}
	c.idleEntry = n.idle.PushBack(c)
	c.idleTimer = time.AfterFunc(n.config.IdleTimeout, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		c.closeIfUnneeded()
	})
}

// Abort implements model.Link.
func (c *connection) Abort() {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.closeLocked()
}

// GetLastOpenTime implements model.Link.
func (c *connection) GetLastOpenTime() time.Time { return time.Now() }

func (c *connection) isRetained() bool {
	return slices.Contains(c.network.retained, c.Peer.Spec.ID) && c.network.connections[c.Peer.Spec.ID] == c
}

func (c *connection) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *connection) stopIdling() {
	if c.idleEntry != nil {
		c.network.idle.Remove(c.idleEntry)
		c.idleTimer.Stop()
		c.idleEntry = nil
	}
}

func (c *connection) closeIfUnneeded() {
	if c.userCount == 0 && !c.isRetained() {
		c.closeLocked()
	}
}

func (c *connection) closeLocked() {
	if c.isClosed() {
		return
	}
	close(c.closed)
	c.stopIdling()
	c.Close()
	n := c.network
	if n.connections[c.Peer.Spec.ID] == c {
		delete(n.connections, c.Peer.Spec.ID)
	}
	n.demand--
	n.limiter.ReleaseConnection()
}
