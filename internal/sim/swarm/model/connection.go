package model

import (
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// Link is the transport's side of a Connection.
type Link interface {
	// Abort closes the connection, so that the node notices.
	Abort()
	// GetLastOpenTime returns the latest time at which the node certainly had the connection open.
	GetLastOpenTime() time.Time
}

// Connection is a node's authenticated connection to a peer.
type Connection struct {
	Peer *Peer
	Node peer.ID

	link      Link
	openedAt  time.Time
	trimTimer *time.Timer
	silenced  atomic.Bool
}

// Connect registers a connection that node has had open since openedAt. The transport calls Close when it ends.
func (p *Peer) Connect(node peer.ID, openedAt time.Time, link Link) *Connection {
	s, c := p.shard, &Connection{Peer: p, Node: node, link: link, openedAt: openedAt}
	if p.Spec.Class.TrimAfter > 0 {
		c.trimTimer = time.AfterFunc(p.Spec.Class.TrimAfter, link.Abort)
	}
	s.mutex.Lock()
	s.connections[c] = struct{}{}
	p.load.connections++
	p.getIPUsage(node).connectionCount++
	s.period.raisePeaks(p, 0)
	s.mutex.Unlock()
	c.silenced.Store(p.GetResponse(node) != Accept)
	return c
}

// IsSilenced reports whether the transport must drop the connection's traffic.
func (c *Connection) IsSilenced() bool { return c.silenced.Load() }

// applyReachability follows a change of the network. A connection that lost traffic never works again.
func (c *Connection) applyReachability() {
	if response := c.Peer.GetResponse(c.Node); response == Ignore {
		c.silenced.Store(true)
	} else if response == Refuse || c.IsSilenced() {
		c.link.Abort()
	}
}

// Close unregisters the connection. It is called once.
func (c *Connection) Close() {
	if c.trimTimer != nil {
		c.trimTimer.Stop()
	}
	s := c.Peer.shard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	c.Peer.load.connections--
	c.Peer.getIPUsage(c.Node).connectionCount--
	if c.Peer.state == swarm.Online {
		c.Peer.expireIdentifyAddrs(c.Node)
	}
	s.period.addSpan(c.Node, c.openedAt, c.link.GetLastOpenTime())
}

// Stream observes one stream. It is used by one goroutine.
type Stream struct {
	peer         *Peer
	node         peer.ID
	openedAt     time.Time
	afterRecords bool
}

// OpenStream counts a stream. openedAt is before the node could learn that the peer accepted it.
func (p *Peer) OpenStream(node peer.ID, openedAt time.Time) *Stream {
	p.AddCounters(node, swarm.Counters{Streams: 1})
	return &Stream{peer: p, node: node, openedAt: openedAt}
}

// CountQuery counts a FIND_NODE or GET_PROVIDERS frame of size bytes.
func (s *Stream) CountQuery(size int) {
	counters := swarm.Counters{Messages: 1, Queries: 1}
	if s.afterRecords {
		counters = swarm.Counters{Messages: 1, Acknowledgements: 1, AnnounceBytes: int64(size)}
	}
	s.afterRecords = false
	s.peer.AddCounters(s.node, counters)
}

// CountRecords counts one ADD_PROVIDER frame for each key, of size bytes in all.
func (s *Stream) CountRecords(size int, keys ...[]byte) {
	s.afterRecords = true
	s.peer.AddCounters(s.node, swarm.Counters{Messages: int64(len(keys)), Records: int64(len(keys)), AnnounceBytes: int64(size)})
	if s.peer.shard.config.LogReceipts {
		for _, key := range keys {
			s.logReceipt(key)
		}
	}
}

func (s *Stream) logReceipt(key []byte) {
	shard := s.peer.shard
	if !shard.config.IsSampled(key) {
		return
	}
	receipt := swarm.Receipt{Node: s.node, Peer: s.peer.Spec.Index, Key: append([]byte(nil), key...), StreamOpenedAt: s.openedAt, ReceivedAt: time.Now()}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.period.receipts = append(shard.period.receipts, receipt)
}
