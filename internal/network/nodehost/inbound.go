package nodehost

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"
)

// gatedListener accepts a socket only when it holds a permit for it. It takes
// the permit only once a connection is pending, so an idle listener holds none.
type gatedListener struct {
	net.Listener
	// file duplicates the listener's descriptor, because a net.Listener cannot wait without accepting.
	file      *os.File
	gate      *gate
	closeOnce func() error
}

func (g *gate) listenTCP(addr multiaddr.Multiaddr) (manet.Listener, error) {
	networkName, address, err := manet.DialArgs(addr)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen(networkName, address)
	if err != nil {
		return nil, err
	}
	file, err := listener.(*net.TCPListener).File()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	closeOnce := sync.OnceValue(func() error { return errors.Join(file.Close(), listener.Close()) })
	return manet.WrapNetListener(&gatedListener{Listener: listener, file: file, gate: g, closeOnce: closeOnce})
}

// SetStandby makes h, a host of New, close its connections and refuse inbound ones before their handshake, or accept them again.
// A client keeps the first connection to a peer ID that succeeds, so it must not get one to a process that serves nothing.
func SetStandby(h host.Host, isStandby bool) {
	if h.(*nodeHost).isStandby.Store(isStandby); isStandby {
		for _, conn := range h.Network().Conns() {
			_ = conn.Close()
		}
	}
}

func (l *gatedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.acceptSocket()
		if err != nil || !l.gate.isStandby.Load() {
			return conn, err
		}
		_ = conn.Close()
	}
}

func (l *gatedListener) acceptSocket() (net.Conn, error) {
	// Both waits fail only at shutdown, which libp2p recognizes by net.ErrClosed.
	if l.waitUntilPending() != nil {
		return nil, net.ErrClosed
	}
	slot, err := l.gate.reserveInbound(l.gate.admission)
	if err != nil {
		return nil, net.ErrClosed
	}
	socket, err := l.Listener.Accept()
	if err != nil {
		slot.release()
		return nil, err
	}
	conn := &inboundConn{Conn: socket, slot: slot}
	slot.setSocket(conn)
	return conn, nil
}

// waitUntilPending returns when the kernel's accept queue is not empty.
func (l *gatedListener) waitUntilPending() error {
	raw, err := l.file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(descriptor uintptr) bool {
		for {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			if !errors.Is(err, unix.EINTR) {
				return readyCount != 0
			}
		}
	})
}

func (l *gatedListener) Close() error { return l.closeOnce() }

// inboundConn returns its permit when it is closed.
type inboundConn struct {
	net.Conn
	slot      *inboundSlot
	closeOnce sync.Once
}

func (c *inboundConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.slot.hasReceived.Store(true)
	return count, err
}

func (c *inboundConn) Close() (err error) {
	c.closeOnce.Do(func() {
		err = c.Conn.Close()
		c.slot.release()
	})
	return err
}

// slotKey is the context key under which admitQUIC passes a slot to handleConnected.
type slotKey struct{}

// admitQUIC takes a permit before an inbound QUIC handshake. ctx ends with the
// connection. The wait delays only other inbound handshakes.
func (g *gate) admitQUIC(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
	if g.isStandby.Load() {
		return ctx, errors.New("the node is a standby")
	}
	wait, cancel := context.WithTimeout(g.admission, 2*inboundGrace)
	defer cancel()
	slot, err := g.reserveInbound(wait)
	if err != nil {
		return ctx, err
	}
	context.AfterFunc(ctx, slot.release)
	return context.WithValue(ctx, slotKey{}, slot), nil
}

// handleConnected associates an inbound connection with the slot that its handshake took.
func (g *gate) handleConnected(_ network.Network, conn network.Conn) {
	var slot *inboundSlot
	var quicConn *quic.Conn
	if conn.As(&quicConn) {
		slot, _ = quicConn.Context().Value(slotKey{}).(*inboundSlot)
	} else if conn.Stat().Direction == network.DirInbound {
		slot = g.findSlot(func(slot *inboundSlot) bool {
			return slot.socket != nil && isSameAddr(slot.socket.RemoteAddr(), conn.RemoteMultiaddr()) && isSameAddr(slot.socket.LocalAddr(), conn.LocalMultiaddr())
		})
	}
	if slot != nil {
		slot.setConn(conn)
	}
}

// handleDisconnected releases the slot of a connection that adoptConn took. An inbound socket releases its own.
func (g *gate) handleDisconnected(_ network.Network, conn network.Conn) {
	if conn.Stat().Direction == network.DirOutbound {
		if slot := g.findSlot(func(slot *inboundSlot) bool { return slot.conn == conn }); slot != nil {
			slot.release()
		}
	}
}

func isSameAddr(socketAddr net.Addr, addr multiaddr.Multiaddr) bool {
	converted, err := manet.FromNetAddr(socketAddr)
	return err == nil && converted.Equal(addr)
}
