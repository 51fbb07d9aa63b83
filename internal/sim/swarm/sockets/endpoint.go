package sockets

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/batch"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// endpoint is a peer's socket and the libp2p stack behind it.
type endpoint struct {
	shard     *Shard
	peer      *model.Peer
	addr      multiaddr.Multiaddr
	port      int
	socket    io.Closer
	resources network.ResourceManager
	// departedAt is guarded by shard.mutex.
	departedAt time.Time
	// host is nil once it is closed. stock is nil unless a stock server is running.
	host  atomic.Pointer[peerHost]
	stock atomic.Pointer[stockServer]
	// quicConnections maps a remote address to its *model.Connection.
	quicConnections sync.Map
	values          valueStore
}

func (s *Shard) newEndpoint(spec swarm.PeerSpec) (*endpoint, error) {
	resources, err := newResourceManager(&s.config)
	if err != nil {
		return nil, err
	}
	e := &endpoint{shard: s, peer: s.model.AddPeer(spec), resources: resources}
	listen := e.listenTCP
	if spec.QUIC {
		listen = e.listenQUIC
	}
	err = listen()
	if err == nil && !spec.Undialable {
		err = e.mountHandlers()
	}
	if err != nil {
		return nil, errors.Join(err, e.close())
	}
	return e, nil
}

// mountHandlers starts a stock server unless the peer does something that an unmodified server cannot.
func (e *endpoint) mountHandlers() error {
	spec, h := &e.peer.Spec, e.host.Load()
	defer h.identify.Start()
	if e.shard.config.Population.Kind != swarm.KindLightweight && !spec.Batch && !spec.Class.NeverStores() && !spec.Class.FalseRouting {
		return e.startStockServer()
	}
	h.SetStreamHandler(swarm.Protocol, func(stream network.Stream) { serveLightweight(e, h.Peerstore(), stream) })
	if spec.Batch {
		h.SetStreamHandler(batch.ProtocolID, func(stream network.Stream) {
			// The node receives the handler's error as a refusal or the end of the stream.
			_ = e.peer.ServeBatch(e.shard.ctx, stream.Conn().RemotePeer(), stream)
			stream.Close()
		})
	}
	return nil
}

func (e *endpoint) closeHost() error {
	if h := e.host.Swap(nil); h != nil {
		return h.Close()
	}
	return nil
}

func (e *endpoint) close() (err error) {
	if server := e.stock.Swap(nil); server != nil {
		err = server.dht.Close()
	}
	if err = errors.Join(err, e.closeHost()); e.socket != nil {
		err = errors.Join(err, e.socket.Close())
	}
	return errors.Join(err, e.resources.Close())
}
