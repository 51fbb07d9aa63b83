package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	libp2pswarm "github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

const (
	// dialTimeout is go-libp2p's timeout of a TCP connect.
	dialTimeout         = 5 * time.Second
	handshakeRoundTrips = 3
)

var (
	errUnreachable = errors.New("peer is unreachable")

	// ungroupedAddrs replaces a loopback address, which stands for a peer that is alone in its IP group.
	ungroupedAddrs = []multiaddr.Multiaddr{multiaddr.StringCast("/dns4/peer.invalid/tcp/4001")}
)

// simulatedHost is a libp2p host without a transport, and the DHT's message sender.
type simulatedHost struct {
	host.Host
	request Request
	// servers maps the peer.ID of each known peer to its *model.Peer, and connected holds those that were dialled.
	servers, connected sync.Map
}

func newSimulatedHost(request Request) (*simulatedHost, error) {
	privateKey, _, err := crypto.GenerateEd25519Key(nil)
	if err != nil {
		return nil, err
	}
	id, err := peer.IDFromPrivateKey(privateKey)
	if err != nil {
		return nil, err
	}
	peers, err := pstoremem.NewPeerstore()
	if err != nil {
		return nil, err
	}
	bus := eventbus.NewBus()
	connections, err := libp2pswarm.NewSwarm(id, peers, bus)
	if err = errors.Join(err, peers.AddPrivKey(id, privateKey)); err != nil {
		return nil, errors.Join(err, peers.Close())
	}
	return &simulatedHost{Host: blankhost.NewBlankHost(connections, blankhost.WithEventBus(bus)), request: request}, nil
}

func (h *simulatedHost) Close() error { return errors.Join(h.Host.Close(), h.Peerstore().Close()) }

// learnPeers remembers which simulated peer each of infos is, and returns them as the client sees them.
func (h *simulatedHost) learnPeers(infos []peer.AddrInfo) []peer.AddrInfo {
	infos = slices.Clone(infos)
	for index, info := range infos {
		if server := h.request.ResolveAddrs(info.Addrs); server != nil && server.Spec.ID == info.ID {
			h.servers.Store(info.ID, server)
		}
		if slices.ContainsFunc(info.Addrs, manet.IsIPLoopback) {
			infos[index].Addrs = ungroupedAddrs
		}
		h.Peerstore().AddAddrs(info.ID, infos[index].Addrs, peerstore.TempAddrTTL)
	}
	return infos
}

// Connect succeeds for a live peer, and for the provider if its listen address is known.
func (h *simulatedHost) Connect(ctx context.Context, target peer.AddrInfo) error {
	if target.ID == h.request.Provider && model.HasListenAddr(h.Peerstore().Addrs(target.ID)) {
		h.connected.Store(target.ID, true)
		return nil
	}
	server, err := h.getServer(target.ID)
	if err != nil {
		return err
	}
	switch server.GetResponse(h.ID()) {
	case model.Ignore:
		return errors.Join(errUnreachable, swarm.SleepFor(ctx, dialTimeout))
	case model.Refuse:
		return errors.Join(errUnreachable, swarm.SleepFor(ctx, server.GetRTT()))
	}
	if err := swarm.SleepFor(ctx, handshakeRoundTrips*server.GetRTT()); err != nil {
		return err
	}
	h.connected.Store(target.ID, true)
	return nil
}

func (h *simulatedHost) getServer(id peer.ID) (*model.Peer, error) {
	server, isKnown := h.servers.Load(id)
	if !isKnown {
		return nil, errUnreachable
	}
	return server.(*model.Peer), nil
}

// SendRequest answers FIND_NODE and GET_PROVIDERS. The peers do not count this traffic.
func (h *simulatedHost) SendRequest(ctx context.Context, id peer.ID, request *pb.Message) (*pb.Message, error) {
	server, err := h.getServer(id)
	if err == nil {
		err = swarm.SleepFor(ctx, server.GetRTT())
	}
	if err != nil {
		return nil, err
	}
	reply, closer, provider := &pb.Message{Type: request.Type, Key: request.Key}, h.learnPeers(server.FindCloser(request.Key)), h.request.Provider
	if request.Type == pb.Message_GET_PROVIDERS {
		addrs, found, err := server.FindProvider(h.ID(), provider, request.Key)
		if err != nil {
			return nil, err
		}
		if found {
			reply.ProviderPeers = pb.RawPeerInfosToPBPeers([]peer.AddrInfo{{ID: provider, Addrs: addrs}})
		}
	} else if addrs := server.ListAddrs(provider); peer.ID(request.Key) == provider && len(addrs) > 0 {
		closer = slices.Insert(closer, 0, peer.AddrInfo{ID: provider, Addrs: addrs})
	}
	reply.CloserPeers = pb.RawPeerInfosToPBPeers(closer)
	return reply, nil
}

func (*simulatedHost) SendMessage(context.Context, peer.ID, *pb.Message) error {
	return errors.ErrUnsupported
}
func (*simulatedHost) OnDisconnect(context.Context, peer.ID) {}

func (h *simulatedHost) Network() network.Network { return simulatedNetwork{h.Host.Network(), h} }

type simulatedNetwork struct {
	network.Network
	host *simulatedHost
}

func (n simulatedNetwork) Connectedness(id peer.ID) network.Connectedness {
	if _, isConnected := n.host.connected.Load(id); isConnected {
		return network.Connected
	}
	return network.NotConnected
}

func (simulatedNetwork) CanDial(peer.ID, multiaddr.Multiaddr) bool { return true }

// ConnsToPeer gives the routing table's diversity filter an arbitrary IP address for each peer.
func (simulatedNetwork) ConnsToPeer(id peer.ID) []network.Conn {
	digest := sha256.Sum256([]byte(id))
	return []network.Conn{simulatedConn{addr: multiaddr.StringCast(fmt.Sprintf("/ip4/%d.%d.0.1", 240+digest[0]%15, digest[1]))}}
}

type simulatedConn struct {
	network.Conn
	addr multiaddr.Multiaddr
}

func (c simulatedConn) RemoteMultiaddr() multiaddr.Multiaddr { return c.addr }
