package connpool

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// maxRememberedPeers bounds each cache of dial results.
const maxRememberedPeers = 1 << 15

// Config configures a Pool.
type Config struct {
	// DialTimeout bounds the attempt on one address.
	DialTimeout time.Duration
	// IdleTimeout is how long an unused connection stays open for the next session.
	IdleTimeout time.Duration
}

// ResolveFunc returns the IP addresses to try for target, best first: at least one, or an error.
type ResolveFunc func(ctx context.Context, target peer.AddrInfo) ([]multiaddr.Multiaddr, error)

// Pool holds at most one connection per peer. It is safe for concurrent use.
type Pool struct {
	*Group
	config         Config
	host           host.Host
	driver         driver
	preferredAddrs *lru.Cache[peer.ID, multiaddr.Multiaddr]
	// unroutable holds the peers whose last dial found no route.
	unroutable *lru.Cache[peer.ID, struct{}]
	// abandonedDials and lateConns find and adopt the connections that a shared host adds after a dial was given up.
	abandonedDials  *lru.Cache[peer.ID, dialPeriod]
	lateConns       sync.WaitGroup
	refusedDials    atomic.Uint64
	notifiee        network.Notifiee
	identifications event.Subscription
	goroutines      sync.WaitGroup
	stopTracking    context.CancelFunc

	// Group.mutex guards the fields below.
	conns    map[peer.ID]*Conn
	retained map[peer.ID]bool
	// pinned is the argument of Pin.
	pinned []peer.ID
	// closing holds the connections that are being closed. The next one to the same peer waits for that.
	closing map[peer.ID]*Conn
	// hostConnects counts the running Connect calls of WrapHost's result, by peer.
	hostConnects map[peer.ID]int
}

// NewPool returns a pool of group on h, which is either a DedicatedHost or shared with other users.
func NewPool(h host.Host, group *Group, config Config) (*Pool, error) {
	identifications, err := h.EventBus().Subscribe([]any{new(event.EvtPeerIdentificationCompleted), new(event.EvtPeerIdentificationFailed)})
	if err != nil {
		return nil, fmt.Errorf("subscribe to identify events: %w", err)
	}
	p := &Pool{
		Group: group, config: config, host: h,
		identifications: identifications, conns: map[peer.ID]*Conn{}, closing: map[peer.ID]*Conn{}, hostConnects: map[peer.ID]int{},
	}
	if dedicated, isDedicated := h.(DedicatedHost); isDedicated {
		p.driver = dedicatedDriver{dedicated}
	} else {
		p.driver = newSharedDriver(h)
	}
	// lru.New fails only for a size below 1.
	p.preferredAddrs, _ = lru.New[peer.ID, multiaddr.Multiaddr](maxRememberedPeers)
	p.unroutable, _ = lru.New[peer.ID, struct{}](maxRememberedPeers)
	p.abandonedDials, _ = lru.New[peer.ID, dialPeriod](maxRememberedPeers)
	group.update(func() { group.pools = append(group.pools, p) })
	p.notifiee = &network.NotifyBundle{ConnectedF: p.handleConnect, DisconnectedF: p.handleDisconnect}
	h.Network().Notify(p.notifiee)
	p.goroutines.Go(p.watchIdentifications)
	var ctx context.Context
	ctx, p.stopTracking = context.WithCancel(context.Background())
	if shared, isShared := p.driver.(sharedDriver); isShared {
		p.goroutines.Go(func() { p.trackHeadroom(ctx, shared) })
	}
	return p, nil
}

// Acquire returns a connection to target for about recordCount records, which the caller releases. It calls
// admitted once, when the limits allow the first dial or an open connection is taken.
func (p *Pool) Acquire(ctx context.Context, target peer.AddrInfo, recordCount int, resolveAddrs ResolveFunc, admitted func(dialing bool)) (*Conn, error) {
	for ctx.Err() == nil {
		conn, created := p.joinConn(target.ID)
		if created {
			err := p.connectPeer(ctx, conn, target, recordCount, resolveAddrs, admitted)
			if ctx.Err() == nil {
				conn.dialErr, conn.dialedAddrs = err, target.Addrs
			}
			close(conn.settled)
			if err != nil {
				conn.Release()
				return nil, err
			}
			return conn, nil
		}
		select {
		case <-conn.settled:
			if !conn.hasFailed() {
				admitted(false)
				return conn, nil
			}
			// Otherwise each waiter would repeat the dial in turn, for one DialTimeout each.
			if conn.dialErr != nil && containsAll(conn.dialedAddrs, target.Addrs) {
				admitted(true)
				conn.Release()
				return nil, conn.dialErr
			}
		case <-ctx.Done():
		}
		conn.Release()
	}
	return nil, ctx.Err()
}

// joinConn adds a user to the peer's connection. If created is true, the caller must connect it.
func (p *Pool) joinConn(id peer.ID) (conn *Conn, created bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropIfFailed(id)
	conn = p.conns[id]
	if created = conn == nil; created {
		conn = newConn(p, id)
		conn.isHandedOver = p.hostConnects[id] > 0
		p.conns[id] = conn
	}
	p.removeIdle(conn)
	conn.userCount++
	return conn, created
}

// Release ends the caller's use of the connection.
func (c *Conn) Release() {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.userCount--; c.userCount > 0 {
		return
	}
	if !c.dialed || c.hasFailed() {
		p.disposeConn(c)
		return
	}
	element := p.idle.PushBack(c)
	c.idleElement = element
	c.idleTimer = time.AfterFunc(p.config.IdleTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if c.idleElement == element && !p.retained[c.id] && !p.isPinned(c.id) {
			p.disposeConn(c)
		}
	})
	p.evictExcess()
}

// Retain replaces the set of peers whose connections have no idle timeout and are evicted last.
func (p *Pool) Retain(peers []peer.ID) {
	retained := make(map[peer.ID]bool, len(peers))
	for _, id := range peers {
		retained[id] = true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.maxConnections == 1 {
		retained = nil // The only permit must become free for inbound connections.
	}
	for id := range p.retained {
		if conn := p.conns[id]; !retained[id] && conn != nil && conn.idleElement != nil {
			conn.idleTimer.Reset(p.config.IdleTimeout)
		}
	}
	p.retained = retained
}

// Close closes the connections that the pool opened. All must have been released.
func (p *Pool) Close() error {
	p.host.Network().StopNotify(p.notifiee)
	p.lateConns.Wait()
	p.stopTracking()
	p.mutex.Lock()
	for _, conn := range p.conns {
		if conn.idleElement != nil {
			p.disposeConn(conn)
		}
	}
	p.mutex.Unlock()
	defer p.goroutines.Wait()
	return p.identifications.Close()
}

func (p *Pool) handleDisconnect(_ network.Network, closed network.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropIfFailed(closed.RemotePeer())
}

// The methods below require p.mutex.

// dropIfFailed unlists the peer's connection if it is unusable. Its last user disposes of it.
func (p *Pool) dropIfFailed(id peer.ID) {
	if conn := p.conns[id]; conn != nil && conn.hasFailed() {
		delete(p.conns, id)
		if conn.userCount == 0 {
			p.disposeConn(conn)
		}
	}
}

func (p *Pool) removeIdle(conn *Conn) {
	if conn.idleElement != nil {
		p.idle.Remove(conn.idleElement)
		conn.idleElement = nil
		conn.idleTimer.Stop()
	}
}

// disposeConn removes a connection without users. Its permit is returned only after it is closed.
func (p *Pool) disposeConn(conn *Conn) {
	p.removeIdle(conn)
	if p.conns[conn.id] == conn {
		delete(p.conns, conn.id)
	}
	if conn.Conn == nil {
		return
	}
	p.demand--
	if !conn.dialed {
		p.ReleaseConnection()
		return
	}
	p.closing[conn.id] = conn
	p.goroutines.Go(func() {
		p.driver.closeConn(conn)
		close(conn.disposed)
		p.mutex.Lock()
		if p.closing[conn.id] == conn {
			delete(p.closing, conn.id)
		}
		p.mutex.Unlock()
		p.ReleaseConnection()
	})
}
