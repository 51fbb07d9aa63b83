package sockets

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

func (e *endpoint) listenTCP() error {
	var listener *net.TCPListener
	advertised, err := e.bindAddress(func(address netip.AddrPort) (err error) {
		listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
		return err
	})
	if err != nil {
		return err
	}
	e.socket, e.port = listener, listener.Addr().(*net.TCPAddr).Port
	if e.addr, err = manet.FromNetAddr(&net.TCPAddr{IP: advertised.AsSlice(), Port: e.port}); err != nil {
		return err
	}
	if !e.peer.Spec.Undialable {
		tcp := &tcpTransport{addr: e.addr, socketAddr: listener.Addr(), accepted: make(chan transport.CapableConn), closed: make(chan struct{})}
		h, err := e.newPeerHost(func(key crypto.PrivKey) (transport.Transport, error) { return tcp, tcp.createUpgrader(key) })
		if err != nil {
			return err
		}
		h.tcp = tcp
		e.host.Store(h)
	}
	e.shard.workers.Go(func() { e.acceptConnections(listener) })
	return nil
}

func (e *endpoint) acceptConnections(listener *net.TCPListener) {
	for {
		socket, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// A peer that counts as live but accepts nothing would falsify the verdict.
			e.shard.cancel(fmt.Errorf("peer %d: %w", e.peer.Spec.Index, err))
			return
		}
		acceptedAt := time.Now()
		e.shard.workers.Go(func() { e.serveConnection(socket, acceptedAt) })
	}
}

// serveConnection counts a dial and, if it succeeds, the connection until it is closed.
func (e *endpoint) serveConnection(socket *net.TCPConn, acceptedAt time.Time) {
	sourceIP := socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	link := e.newTCPLink(socket)
	defer link.Close()
	h := e.host.Load()
	account := &admission{resources: e.resources}
	defer account.release()
	upgraded := e.answerDial(h, link, account, e.shard.identifyNode(sourceIP))
	if upgraded == nil {
		e.peer.CountDial(model.Dial{Node: e.shard.identifyNode(sourceIP), StartedAt: acceptedAt, Failed: true, LastOpenTime: link.GetLastOpenTime()})
		return
	}
	defer upgraded.Close()
	node := upgraded.RemotePeer()
	e.shard.registerNode(sourceIP, node)
	e.peer.CountDial(model.Dial{Node: node, StartedAt: acceptedAt})
	connection := e.peer.Connect(node, acceptedAt, link)
	defer connection.Close()
	link.connection.Store(connection)
	select {
	case h.tcp.accepted <- upgraded:
		<-link.ctx.Done()
	case <-h.tcp.closed:
	}
}

// answerDial returns the authenticated connection, or nil once the dial has failed.
func (e *endpoint) answerDial(h *peerHost, link *tcpLink, account *admission, node peer.ID) transport.CapableConn {
	switch response := e.peer.AdmitDial(node); {
	case response == model.Ignore:
		_, _ = io.Copy(io.Discard, link) // Ends when the node gives up.
	case response == model.Refuse || h == nil || !account.admitNode(node):
		_ = swarm.SleepFor(link.ctx, e.peer.Spec.RTT)
		link.Abort()
	default:
		upgraded, err := h.tcp.upgrader.Upgrade(link.ctx, h.tcp, link, network.DirInbound, "", &network.NullScope{})
		if err != nil {
			return nil
		}
		if account.admitNode(upgraded.RemotePeer()) {
			return upgraded
		}
		_ = upgraded.Close() // The dial has failed either way.
	}
	return nil
}

// tcpTransport is a libp2p transport and its only listener. It hands the host
// the connections that the endpoint accepted, so the socket can outlive the host.
type tcpTransport struct {
	addr       multiaddr.Multiaddr
	socketAddr net.Addr
	upgrader   transport.Upgrader
	accepted   chan transport.CapableConn
	closed     chan struct{}
}

func (t *tcpTransport) createUpgrader(key crypto.PrivKey) error {
	muxers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: yamux.DefaultTransport}}
	noiseTransport, noiseErr := noise.New(noise.ID, key, muxers)
	tlsTransport, err := libp2ptls.New(libp2ptls.ID, key, muxers)
	if err = errors.Join(noiseErr, err); err == nil {
		t.upgrader, err = upgrader.New([]sec.SecureTransport{tlsTransport, noiseTransport}, muxers, nil, nil, nil)
	}
	return err
}

func (t *tcpTransport) Accept() (transport.CapableConn, error) {
	select {
	case connection := <-t.accepted:
		return connection, nil
	case <-t.closed:
		return nil, transport.ErrListenerClosed
	}
}

func (t *tcpTransport) Close() error {
	close(t.closed)
	return nil
}

func (t *tcpTransport) Dial(context.Context, multiaddr.Multiaddr, peer.ID) (transport.CapableConn, error) {
	return nil, errors.ErrUnsupported
}

func (t *tcpTransport) CanDial(multiaddr.Multiaddr) bool                       { return false }
func (t *tcpTransport) Listen(multiaddr.Multiaddr) (transport.Listener, error) { return t, nil }
func (t *tcpTransport) Protocols() []int                                       { return []int{multiaddr.P_TCP} }
func (t *tcpTransport) Proxy() bool                                            { return false }
func (t *tcpTransport) Addr() net.Addr                                         { return t.socketAddr }
func (t *tcpTransport) Multiaddr() multiaddr.Multiaddr                         { return t.addr }
