package nodehost

import (
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

// inboundSlot holds the permits of one connection of the inbound share.
type inboundSlot struct {
	gate        *gate
	createdAt   time.Time
	hasReceived atomic.Bool

	// The gate's mutex guards these fields.

	// closer is nil during a QUIC handshake, which its own timeout bounds.
	closer io.Closer
	// socket is set for TCP, and conn once the handshake is complete.
	socket    *inboundConn
	conn      network.Conn
	isEvicted bool
}

func (s *inboundSlot) setSocket(socket *inboundConn) {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.socket, s.closer = socket, socket
}

func (s *inboundSlot) setConn(conn network.Conn) {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.hasReceived.Store(true)
	if s.conn = conn; s.closer == nil {
		s.closer = conn
	}
}

// release returns the permits, once. The socket must be closed by then.
func (s *inboundSlot) release() {
	g := s.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index := slices.Index(g.slots, s); index >= 0 {
		g.slots = slices.Delete(g.slots, index, index+1)
		g.sockets.Release(1)
		g.inbound.Release(1)
	}
}

// isEvictable requires the gate's mutex.
func (s *inboundSlot) isEvictable(includeBusy bool) bool {
	grace := silentGrace
	if s.hasReceived.Load() {
		grace = inboundGrace
	}
	return s.closer != nil && time.Since(s.createdAt) > grace && (includeBusy || !s.isBusy())
}

// isBusy reports whether a component has tagged the peer, or the node has a stream of its own open.
// A peer's streams do not count, because Bitswap clients keep one open to every connected peer.
func (s *inboundSlot) isBusy() bool {
	return s.conn != nil && (s.gate.tags.isBusy(s.conn.RemotePeer()) ||
		slices.ContainsFunc(s.conn.GetStreams(), func(stream network.Stream) bool { return stream.Stat().Direction == network.DirOutbound }))
}
