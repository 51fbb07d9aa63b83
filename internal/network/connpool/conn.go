package connpool

import (
	"container/list"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"
)

// identifyTimeout bounds the wait for identify, which runs beside a connection's first query and normally ends with it.
const identifyTimeout = 500 * time.Millisecond

// Conn is a pooled connection. It holds one permit, however many users share it.
type Conn struct {
	// Conn and dialed are set before settled is closed. Conn stays nil if the dial failed.
	network.Conn
	// dialed is false for a connection that the host already had.
	dialed bool
	// dialStartedAt precedes the opening of each connection that the dial has created.
	dialStartedAt time.Time
	// dialErr is the result of the dial of dialedAddrs, unless its caller cancelled it.
	dialErr     error
	dialedAddrs []multiaddr.Multiaddr
	settled     chan struct{}

	pool           *Pool
	id             peer.ID
	identified     chan struct{}
	markIdentified func()
	disposed       chan struct{}

	// The pool's mutex guards these fields.
	userCount   int
	idleElement *list.Element
	idleTimer   *time.Timer
	// isHandedOver is set if another component has asked for the connection. It is final once the connection is unlisted.
	isHandedOver bool
}

func newConn(pool *Pool, id peer.ID) *Conn {
	conn := &Conn{pool: pool, id: id, settled: make(chan struct{}), identified: make(chan struct{}), disposed: make(chan struct{})}
	conn.markIdentified = sync.OnceFunc(func() { close(conn.identified) })
	return conn
}

// SupportsProtocol reports whether the peer listed protocolID in identify.
func (c *Conn) SupportsProtocol(protocolID protocol.ID) bool {
	c.waitUntilIdentified()
	supported, err := c.pool.host.Peerstore().FirstSupportedProtocol(c.id, protocolID)
	return err == nil && supported != ""
}

// GetAgentVersion returns the agent version that the peer gave in identify, or "".
func (c *Conn) GetAgentVersion() string {
	c.waitUntilIdentified()
	value, _ := c.pool.host.Peerstore().Get(c.id, "AgentVersion")
	agent, _ := value.(string)
	return agent
}

func (c *Conn) waitUntilIdentified() {
	select {
	case <-c.identified:
	case <-time.After(identifyTimeout):
		c.markIdentified()
	}
}

// hasFailed reports whether the dial has failed or the connection has closed.
func (c *Conn) hasFailed() bool {
	select {
	case <-c.settled:
		return c.Conn == nil || c.IsClosed()
	default:
		return false
	}
}

func (p *Pool) watchIdentifications() {
	for received := range p.identifications.Out() {
		var id peer.ID
		switch outcome := received.(type) {
		case event.EvtPeerIdentificationCompleted:
			id = outcome.Peer
		case event.EvtPeerIdentificationFailed:
			id = outcome.Peer
		}
		p.mutex.Lock()
		for _, conn := range []*Conn{p.conns[id], p.closing[id]} {
			if conn != nil {
				conn.markIdentified()
			}
		}
		p.mutex.Unlock()
	}
}
