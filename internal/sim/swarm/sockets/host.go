package sockets

import (
	"errors"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/transport"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	libp2pswarm "github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"github.com/multiformats/go-multiaddr"
)

// peerHost is a libp2p host with one transport and identify. It leaves out the
// services of a default host, whose timers cost too much with thousands in a process.
type peerHost struct {
	*blankhost.BlankHost
	identify identify.IDService
	addr     multiaddr.Multiaddr
	// tcp is nil on QUIC.
	tcp *tcpTransport
}

// inboundOnly keeps a host from dialing.
type inboundOnly struct{ transport.Transport }

func (inboundOnly) CanDial(multiaddr.Multiaddr) bool { return false }

// newPeerHost returns a host that listens on e.addr. The caller starts its identify service.
func (e *endpoint) newPeerHost(newTransport func(crypto.PrivKey) (transport.Transport, error)) (*peerHost, error) {
	spec := &e.peer.Spec
	privateKey, err := crypto.UnmarshalEd25519PrivateKey(spec.PrivateKey)
	if err != nil {
		return nil, err
	}
	listener, err := newTransport(privateKey)
	if err != nil {
		return nil, err
	}
	peers, err := pstoremem.NewPeerstore()
	if err != nil {
		return nil, err
	}
	bus := eventbus.NewBus()
	connections, err := libp2pswarm.NewSwarm(spec.ID, peers, bus, libp2pswarm.WithResourceManager(e.resources))
	if err != nil {
		return nil, errors.Join(err, peers.Close())
	}
	h := &peerHost{addr: e.addr}
	err = errors.Join(peers.AddPrivKey(spec.ID, privateKey), connections.AddTransport(inboundOnly{listener}), connections.Listen(e.addr))
	if err == nil {
		h.BlankHost = blankhost.NewBlankHost(connections, blankhost.WithEventBus(bus))
		h.identify, err = identify.NewIDService(h, identify.UserAgent("keysweep-sim"))
	}
	if err != nil {
		return nil, errors.Join(err, connections.Close(), peers.Close())
	}
	return h, nil
}

func (h *peerHost) Addrs() []multiaddr.Multiaddr { return []multiaddr.Multiaddr{h.addr} }

func (h *peerHost) Close() error {
	return errors.Join(h.identify.Close(), h.BlankHost.Close(), h.Peerstore().Close())
}
