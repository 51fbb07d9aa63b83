package memory

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/batch"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// The costs of a libp2p connection over TCP and TLS. connectionSize is in bytes.
const (
	handshakeRoundTrips = 3
	identifyRoundTrips  = 1
	connectionSize      = 5900
)

var (
	errRefused      = errors.New("connection refused")
	errPeerMismatch = errors.New("peer ID mismatch")
)

// NewNetwork returns the product's pool and senders for the node self, on a host whose
// connections lead to the peers of s. It sets the protocol and the addresses of config.
func (s *Shard) NewNetwork(self peer.ID, config wire.Config) *wire.Network {
	h := &nodeHost{shard: s, self: self, bus: eventbus.NewBus()}
	h.identified, _ = h.bus.Emitter(new(event.EvtPeerIdentificationCompleted)) // Fails only for a type that is not a pointer.
	config.Protocol, config.AnnounceAddrs = swarm.Protocol, s.GetRecordAddrs()
	config.Bootstrap = func() []peer.AddrInfo { return []peer.AddrInfo{{Addrs: []multiaddr.Multiaddr{model.ListenAddr}}} }
	created, err := wire.New(h, config)
	if err != nil {
		panic(err) // The addresses are constants, and the bus is new.
	}
	return created
}

// nodeHost implements connpool.DedicatedHost, and those methods of host.Host that package wire calls. It accepts no connection.
type nodeHost struct {
	host.Host
	shard      *Shard
	self       peer.ID
	bus        event.Bus
	identified event.Emitter
	// batchPeers holds the IDs that listed the batch protocol.
	batchPeers sync.Map
	dials      dialLog

	mutex                  sync.Mutex
	notifiee               network.Notifiee
	socketCount, peakCount int
}

func (h *nodeHost) ID() peer.ID                    { return h.self }
func (h *nodeHost) EventBus() event.Bus            { return h.bus }
func (h *nodeHost) Network() network.Network       { return hostNetwork{host: h} }
func (h *nodeHost) Peerstore() peerstore.Peerstore { return hostPeerstore{host: h} }

// Addrs returns what a daemon with a gateway gives in identify. Without a gateway nothing calls it.
func (h *nodeHost) Addrs() []multiaddr.Multiaddr {
	return []multiaddr.Multiaddr{model.ListenAddr, model.GatewayAlias}
}

// ListExtraRecordAddrs implements wire.RecordAddrHost.
func (h *nodeHost) ListExtraRecordAddrs() []multiaddr.Multiaddr {
	if changed := h.shard.GetChangedAddr(h.self); changed != nil {
		return []multiaddr.Multiaddr{changed}
	}
	return nil
}

func (h *nodeHost) SetMaxConnections(maxConnections int) int { return maxConnections }
func (h *nodeHost) ReserveSocket(context.Context) error      { h.addSockets(1); return nil }
func (h *nodeHost) ReleaseSocket()                           { h.addSockets(-1) }

func (h *nodeHost) ReleaseConn(conn network.Conn) {
	_ = conn.Close()
	h.ReleaseSocket()
}

func (h *nodeHost) addSockets(delta int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.socketCount += delta
	h.peakCount = max(h.peakCount, h.socketCount)
}

func (h *nodeHost) CountConnections() (current, peak int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.socketCount, h.peakCount
}

func (h *nodeHost) DialAddr(ctx context.Context, id peer.ID, addr multiaddr.Multiaddr, _ int, commit func() bool) (_ network.Conn, err error) {
	remote := h.shard.ResolveAddrs([]multiaddr.Multiaddr{addr})
	if remote == nil {
		return nil, errRefused
	}
	startedAt, rtt := time.Now(), remote.GetRTT()
	isFallback := h.dials.startAttempt(id, addr)
	defer h.dials.endAttempt(id)
	delay := handshakeRoundTrips * rtt
	switch response := remote.AdmitDial(h.self); {
	case response == model.Ignore:
		<-ctx.Done()
	case response == model.Refuse:
		delay, err = rtt, errRefused
	case remote.Spec.ID != id:
		err = errPeerMismatch
	}
	if swarm.SleepFor(ctx, delay) != nil || ctx.Err() != nil {
		err = ctx.Err()
	} else if err == nil && !commit() {
		err = context.Canceled
	} else if err == nil {
		time.Sleep(identifyRoundTrips * rtt) // The dial timeout does not cover identify.
	}
	remote.CountDial(model.Dial{Node: h.self, Target: id, StartedAt: startedAt, Failed: err != nil, IsFallback: isFallback, LastOpenTime: time.Now()})
	if err != nil {
		return nil, err
	}
	remote.AddCounters(h.self, swarm.Counters{Bytes: connectionSize})
	if remote.Spec.Batch {
		h.batchPeers.Store(id, true)
	}
	return newConnection(h, remote, startedAt), h.identified.Emit(event.EvtPeerIdentificationCompleted{Peer: id})
}

func (h *nodeHost) notifyDisconnect(conn network.Conn) {
	h.mutex.Lock()
	notifiee := h.notifiee
	h.mutex.Unlock()
	if notifiee != nil {
		notifiee.Disconnected(h.Network(), conn)
	}
}

type hostNetwork struct {
	network.Network
	host *nodeHost
}

func (n hostNetwork) ConnsToPeer(peer.ID) []network.Conn { return nil }
func (n hostNetwork) StopNotify(network.Notifiee)        { n.Notify(nil) }

func (n hostNetwork) Notify(notifiee network.Notifiee) {
	n.host.mutex.Lock()
	defer n.host.mutex.Unlock()
	n.host.notifiee = notifiee
}

// hostPeerstore has what identify gives.
type hostPeerstore struct {
	peerstore.Peerstore
	host *nodeHost
}

func (hostPeerstore) Get(peer.ID, string) (any, error) { return "kubo/simulated", nil }

func (s hostPeerstore) FirstSupportedProtocol(id peer.ID, _ ...protocol.ID) (protocol.ID, error) {
	if _, hasBatch := s.host.batchPeers.Load(id); hasBatch {
		return batch.ProtocolID, nil
	}
	return "", nil
}
