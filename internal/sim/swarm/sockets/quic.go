package sockets

import (
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/transport"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/quic-go/quic-go"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// quicCloseLag bounds the time from a node's close until the peer has processed it. No kernel state shows it earlier.
const quicCloseLag = time.Second

var errDialRefused = errors.New("dial refused")

func (e *endpoint) listenQUIC() error {
	ctx, cancel := context.WithCancel(e.shard.ctx)
	link := &udpLink{endpoint: e, cancel: cancel, delayed: newDelayQueue(ctx, e.peer.Spec.RTT)}
	err := e.shard.bindNextPort(func(address netip.AddrPort) (err error) {
		link.bufferedPacketConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
		return err
	})
	if err != nil {
		return err
	}
	e.socket, e.port = link, link.bufferedPacketConn.LocalAddr().(*net.UDPAddr).Port
	if e.addr, err = quicreuse.ToQuicMultiaddr(link.LocalAddr(), quic.Version1); err != nil {
		return err
	}
	e.shard.workers.Go(func() { link.delayed.forwardPackets(link.sendPacket) })
	resetKey := sha256.Sum256(e.peer.Spec.PrivateKey)
	manager, err := quicreuse.NewConnManager(resetKey, sha256.Sum256(resetKey[:]),
		quicreuse.ConnContext(e.admitQUIC),
		quicreuse.OverrideListenUDP(func(string, *net.UDPAddr) (net.PacketConn, error) { return link, nil }))
	if err != nil {
		return err
	}
	h, err := e.newPeerHost(func(key crypto.PrivKey) (transport.Transport, error) {
		return libp2pquic.NewTransport(key, manager, nil, nil, nil)
	})
	if err != nil {
		return errors.Join(err, manager.Close())
	}
	e.socket = manager
	h.Network().Notify(&network.NotifyBundle{ConnectedF: e.observeQUIC})
	e.host.Store(h)
	return nil
}

func getUDPSource(addr net.Addr) netip.Addr { return addr.(*net.UDPAddr).AddrPort().Addr() }

// quicDial is the value and, when zero, the key that links a connection's context to its dial.
type quicDial struct {
	startedAt time.Time
	// counted keeps a dial from counting as both a success and a failure.
	counted *sync.Once
	account *admission
}

// admitQUIC is called for each dial. One that the peer ignores gets a connection whose packets udpLink drops.
func (e *endpoint) admitQUIC(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	node, dial := e.shard.identifyNode(getUDPSource(client.RemoteAddr)), quicDial{time.Now(), new(sync.Once), &admission{resources: e.resources}}
	countFailure := func() {
		dial.counted.Do(func() {
			e.peer.CountDial(model.Dial{Node: node, StartedAt: dial.startedAt, Failed: true, LastOpenTime: dial.startedAt})
		})
	}
	response := e.peer.AdmitDial(node)
	if response == model.Accept && !dial.account.admitNode(node) {
		response = model.Refuse
	}
	context.AfterFunc(ctx, dial.account.release)
	switch response {
	case model.Refuse:
		countFailure()
		return nil, errDialRefused
	case model.Ignore:
		countFailure()
	case model.Accept:
		context.AfterFunc(ctx, countFailure)
	}
	return context.WithValue(ctx, quicDial{}, dial), nil
}

func (e *endpoint) observeQUIC(_ network.Network, upgraded network.Conn) {
	var raw *quic.Conn
	upgraded.As(&raw)
	node, dial := upgraded.RemotePeer(), raw.Context().Value(quicDial{}).(quicDial)
	e.shard.registerNode(getUDPSource(raw.RemoteAddr()), node)
	if !dial.account.admitNode(node) {
		quicLink{raw}.Abort()
		return
	}
	dial.counted.Do(func() { e.peer.CountDial(model.Dial{Node: node, StartedAt: dial.startedAt}) })
	connection := e.peer.Connect(node, dial.startedAt, quicLink{raw})
	source := raw.RemoteAddr().String()
	e.quicConnections.Store(source, connection)
	context.AfterFunc(raw.Context(), func() {
		e.quicConnections.CompareAndDelete(source, connection)
		stats := raw.ConnectionStats()
		e.peer.AddCounters(connection.Node, swarm.Counters{Bytes: int64(stats.BytesSent + stats.BytesReceived)})
		connection.Close()
	})
}

// quicLink implements model.Link.
type quicLink struct{ *quic.Conn }

func (l quicLink) Abort() { _ = l.CloseWithError(0, "") }

func (l quicLink) GetLastOpenTime() time.Time { return time.Now().Add(-quicCloseLag) }

// bufferedPacketConn hides the methods of a UDP socket with which quic-go would bypass WriteTo.
type bufferedPacketConn interface {
	net.PacketConn
	syscall.Conn
	SetReadBuffer(size int) error
	SetWriteBuffer(size int) error
}

// udpLink is a peer's UDP socket with its RTT and outages.
type udpLink struct {
	bufferedPacketConn
	endpoint *endpoint
	delayed  *delayQueue
	cancel   context.CancelFunc
}

func (l *udpLink) Close() error {
	l.cancel()
	return l.bufferedPacketConn.Close()
}

func (l *udpLink) LocalAddr() net.Addr {
	return &net.UDPAddr{IP: l.endpoint.shard.options.AdvertisedIP.AsSlice(), Port: l.endpoint.port}
}

func (l *udpLink) WriteTo(data []byte, destination net.Addr) (int, error) {
	return l.delayed.enqueuePacket(data, destination)
}

func (l *udpLink) sendPacket(p packet) {
	e := l.endpoint
	if connection, found := e.quicConnections.Load(p.destination.String()); found && connection.(*model.Connection).IsSilenced() {
		return
	}
	if e.peer.GetResponse(e.shard.identifyNode(getUDPSource(p.destination))) != model.Ignore {
		_, _ = l.bufferedPacketConn.WriteTo(p.data, p.destination) // QUIC retransmits a lost packet.
	}
}
