package nodehost

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/noisedial"
)

var errUnmanagedDial = errors.New("this host dials only through DialAddr")

// dialer connects outside libp2p's swarm, and then hands the connection over.
// The swarm's own dials queue behind one another, back off, try addresses in
// parallel and outlive their caller, so their sockets cannot be counted.
type dialer struct {
	gate           *gate
	connectTimeout time.Duration
	quicManager    *quicreuse.ConnManager
	// established maps a peer.ID to the transport.CapableConn that the swarm is about to take.
	established sync.Map
}

// DialAddr connects to one address, for about recordCount records. If it fails, its socket is closed by the
// time it returns. Calls for one peer may overlap; commit is called after the
// handshake and must return true for at most one of them. If the peer has
// connected meanwhile, the result is that inbound connection.
func (h *nodeHost) DialAddr(ctx context.Context, id peer.ID, addr multiaddr.Multiaddr, recordCount int, commit func() bool) (network.Conn, error) {
	selected, supported := h.Network().(*swarm.Swarm).TransportForDialing(addr).(interface{ unwrapTransport() transport.Transport })
	if !supported {
		return nil, swarm.ErrNoTransport
	}
	established, err := h.dialTransport(ctx, selected.unwrapTransport(), id, addr, recordCount)
	if err != nil {
		// The peer may be restarting with another version.
		h.identities.removePeer(id)
		return nil, err
	}
	if !commit() {
		return nil, errors.Join(context.Canceled, established.Close())
	}
	cached := h.identities.takeIdentity(established)
	if cached != nil {
		established = identifiedConn{established}
	}
	h.dialer.established.Store(id, established)
	// With this TTL the address survives identify's cleanup after an earlier connection.
	h.Peerstore().ClearAddrs(id)
	h.Peerstore().AddAddr(id, addr, peerstore.PermanentAddrTTL)
	defer h.Peerstore().ClearAddrs(id)
	conn, err := h.Network().DialPeer(network.WithForceDirectDial(context.WithoutCancel(ctx), "skip backoff"), id)
	if h.dialer.established.CompareAndDelete(id, established) {
		_ = established.Close()
	}
	if err != nil {
		return nil, fmt.Errorf("register connection: %w", err)
	}
	if cached != nil {
		cached.restoreTo(h.Peerstore(), id)
	}
	return conn, nil
}

func (h *nodeHost) dialTransport(ctx context.Context, selected transport.Transport, id peer.ID, addr multiaddr.Multiaddr, recordCount int) (transport.CapableConn, error) {
	outbound, isTCP := selected.(outboundTCP)
	if !isTCP {
		return selected.Dial(ctx, addr, id)
	}
	conn, err := outbound.dialPeer(ctx, addr, id, recordCount, h.identities.getSupport(id))
	if err == nil {
		h.identities.addSupport(id, getSecuritySupport(conn.ConnState()))
	}
	return conn, err
}

// handoverTransport answers the swarm's dial with the connection that DialAddr established.
type handoverTransport struct {
	transport.Transport
	dialer *dialer
}

func (t *handoverTransport) unwrapTransport() transport.Transport { return t.Transport }

func (t *handoverTransport) Dial(_ context.Context, _ multiaddr.Multiaddr, id peer.ID) (transport.CapableConn, error) {
	conn, found := t.dialer.established.LoadAndDelete(id)
	if !found {
		return nil, errUnmanagedDial
	}
	return conn.(transport.CapableConn), nil
}

func (d *dialer) newQUICTransport(key crypto.PrivKey, manager *quicreuse.ConnManager) (*handoverTransport, error) {
	d.quicManager = manager
	inner, err := libp2pquic.NewTransport(key, manager, nil, nil, nil)
	return &handoverTransport{Transport: inner, dialer: d}, err
}

// tcpTransport is a handoverTransport that listens through the gate.
type tcpTransport struct {
	handoverTransport
	upgrader transport.Upgrader
}

// newTCPTransport is a constructor for libp2p.Transport. noiseFirst is the host's upgrader.
func (d *dialer) newTCPTransport(noiseFirst transport.Upgrader, key crypto.PrivKey, muxers []upgrader.StreamMuxer, swarmKey pnet.PSK) (*tcpTransport, error) {
	inner, tcpErr := tcp.NewTCPTransport(noiseFirst, nil, nil, tcp.DisableReuseport())
	tlsChannel, tlsErr := libp2ptls.New(libp2ptls.ID, key, muxers)
	noiseChannel, noiseErr := noisedial.New(noise.ID, key, muxers)
	if err := errors.Join(tcpErr, tlsErr, noiseErr); err != nil {
		return nil, err
	}
	outbound := outboundTCP{Transport: inner, noiseFirst: noiseFirst, connectTimeout: d.connectTimeout, isPrivate: swarmKey != nil}
	outbound.unconfirmedTLS, _ = lru.New[peer.ID, struct{}](maxCachedIdentities) // Fails only for a size below 1.
	batching := batchingTLS{tlsChannel, func(id peer.ID) { outbound.unconfirmedTLS.Remove(id) }}
	var err error
	outbound.tlsFirst, err = upgrader.New([]sec.SecureTransport{batching, noiseChannel}, muxers, swarmKey, nil, nil)
	return &tcpTransport{handoverTransport{Transport: outbound, dialer: d}, noiseFirst}, err
}

func (t *tcpTransport) Listen(addr multiaddr.Multiaddr) (transport.Listener, error) {
	listener, err := t.dialer.gate.listenTCP(addr)
	if err != nil {
		return nil, err
	}
	return t.upgrader.UpgradeGatedMaListener(t, t.upgrader.GateMaListener(listener)), nil
}
