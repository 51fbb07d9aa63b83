package sockets

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// tcpLink is an accepted socket with the peer's RTT and outages. It implements manet.Conn and model.Link.
type tcpLink struct {
	net.Conn
	socket   *net.TCPConn
	endpoint *endpoint
	// ctx ends when the link is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// delayed is nil without an RTT. connection is nil until the handshake ends.
	delayed    *delayQueue
	connection atomic.Pointer[model.Connection]

	lastOpenTime, lastSendTime, byteCount atomic.Int64
}

func (e *endpoint) newTCPLink(socket *net.TCPConn) *tcpLink {
	s, link := e.shard, &tcpLink{Conn: socket, socket: socket, endpoint: e}
	link.ctx, link.cancel = context.WithCancel(s.ctx)
	if rtt := e.peer.Spec.RTT; rtt > 0 {
		link.delayed = newDelayQueue(link.ctx, rtt)
		// The kernel completed the TCP handshake at once, so the first reply pays for it.
		link.delayed.notBefore = time.Now().Add(2 * rtt)
		s.workers.Go(func() {
			link.delayed.forwardPackets(func(p packet) { _, _ = link.sendData(p.data) }) // Read reports a broken socket.
		})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links[link] = struct{}{}
	context.AfterFunc(link.ctx, func() { socket.Close() })
	return link
}

func (l *tcpLink) isSilenced() bool {
	connection := l.connection.Load()
	return connection != nil && connection.IsSilenced()
}

func (l *tcpLink) Read(buffer []byte) (int, error) {
	links := l.endpoint.shard.nodeLinks
	if links != nil {
		buffer = buffer[:min(len(buffer), links.getReadSize())]
	}
	for {
		count, err := l.socket.Read(buffer)
		if connection := l.connection.Load(); links != nil && connection != nil && err == nil {
			err = links.waitForBytes(l.ctx, connection.Node, count)
		}
		if err != nil || !l.isSilenced() {
			l.byteCount.Add(int64(count))
			return count, err
		}
	}
}

func (l *tcpLink) Write(data []byte) (int, error) {
	if l.isSilenced() {
		return len(data), nil
	}
	l.probeState()
	l.byteCount.Add(int64(len(data)))
	if l.delayed == nil {
		return l.sendData(data)
	}
	return l.delayed.enqueuePacket(data, nil)
}

func (l *tcpLink) sendData(data []byte) (int, error) {
	defer l.lastSendTime.Store(time.Now().UnixNano())
	return l.socket.Write(data)
}

// probeState advances lastOpenTime. On loopback the kernel has the node's FIN or
// RST however far behind this process is. Between machines that packet can be
// late or lost, so only the acknowledgement of a write proves that the connection was open.
func (l *tcpLink) probeState() {
	now, lastSendTime := time.Now().UnixNano(), l.lastSendTime.Load()
	if raw, err := l.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // Fails only for a closed socket.
			switch isEstablished, isAcknowledged := readTCPState(int(descriptor)); {
			case isEstablished && l.endpoint.shard.config.ClockTolerance == 0:
				l.lastOpenTime.Store(now)
			case isEstablished && isAcknowledged:
				l.lastOpenTime.Store(lastSendTime)
			}
		})
	}
}

func (l *tcpLink) flushByteCount() {
	if connection := l.connection.Load(); connection != nil {
		if count := l.byteCount.Swap(0); count > 0 {
			connection.Peer.AddCounters(connection.Node, swarm.Counters{Bytes: count})
		}
	}
}

func (l *tcpLink) GetLastOpenTime() time.Time { return time.Unix(0, l.lastOpenTime.Load()) }

func (l *tcpLink) Abort() {
	_ = l.socket.SetLinger(0) // Fails only for a closed socket.
	l.Close()
}

func (l *tcpLink) Close() error {
	l.cancel()
	l.flushByteCount()
	s := l.endpoint.shard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.links, l)
	return nil
}

func (l *tcpLink) LocalMultiaddr() multiaddr.Multiaddr { return l.endpoint.addr }

func (l *tcpLink) RemoteMultiaddr() multiaddr.Multiaddr {
	addr, _ := manet.FromNetAddr(l.RemoteAddr()) // Every TCP address has a multiaddr.
	return addr
}
