package sockets

import (
	"context"
	"runtime"
	"slices"
	"sync"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/amino"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p-kad-dht/records"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// recordsPerYield keeps thousands of busy streams from delaying timers, churn and other peers by seconds.
const recordsPerYield = 32

// stockServer is an unmodified go-libp2p-kad-dht server, set up through its public options.
type stockServer struct {
	dht *dht.IpfsDHT
	// mirror lists the model's entries that are in the server's routing table. mutex guards it, and dht until it is set.
	mutex  sync.Mutex
	mirror map[swarm.PeerIndex]bool
}

func (e *endpoint) startStockServer() (err error) {
	config, server := &e.shard.config, &stockServer{mirror: make(map[swarm.PeerIndex]bool)}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.dht, err = dht.New(observedHost{e.host.Load(), e},
		dht.Mode(dht.ModeServer),
		dht.DisableAutoRefresh(),
		dht.RoutingTableFilter(func(any, peer.ID) bool { return false }),
		dht.OnRequestHook(server.observeRequest),
		dht.ProviderDatastore(newDatastore(e.peer.Records)),
		dht.ProviderManagerOpts(
			records.ProvideValidity(config.Compress(config.RecordTTL)),
			records.ProviderAddrTTL(config.Compress(amino.DefaultProviderAddrTTL)),
			records.CleanupInterval(0),
		))
	if err == nil {
		e.stock.Store(server)
	}
	return err
}

// observeRequest runs before the server handles request.
func (s *stockServer) observeRequest(_ context.Context, stream network.Stream, request *pb.Message) {
	observed := stream.(*observedStream)
	size := observed.unreportedBytes
	observed.unreportedBytes = 0
	if request.GetType() != pb.Message_ADD_PROVIDER {
		observed.observer.CountQuery(size)
		s.updateRoutingTable(observed.throttle.endpoint.peer, request.GetKey())
		return
	}
	if observed.throttle.waitForRecords(1) == 0 {
		request.Key = nil // The server rejects an empty key by resetting the stream.
		return
	}
	observed.observer.CountRecords(size, request.GetKey())
	if observed.recordCount++; observed.recordCount%recordsPerYield == 0 {
		runtime.Gosched()
	}
}

// updateRoutingTable copies from the model only the entries that a query for key needs, which saves memory and start-up time.
func (s *stockServer) updateRoutingTable(owner *model.Peer, key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table, peers := s.dht.RoutingTable(), s.dht.Host().Peerstore()
	added, removed := owner.UpdateMirror(s.mirror, key)
	for _, info := range removed {
		table.RemovePeer(info.ID)
		peers.ClearAddrs(info.ID)
	}
	for _, info := range added {
		peers.AddAddrs(info.ID, info.Addrs, peerstore.PermanentAddrTTL)
		_, _ = table.TryAddPeer(info.ID, true, false) // A subset of the model's bucket always fits.
	}
}

// hasRecord asks the server, which buffers the last 256 records before it writes them to the datastore.
func (s *stockServer) hasRecord(ctx context.Context, provider peer.ID, key []byte) bool {
	providers, _ := s.dht.ProviderStore().GetProviders(ctx, key) // Fails only if ctx ended or the records are being dropped.
	return slices.ContainsFunc(providers, func(info peer.AddrInfo) bool { return info.ID == provider })
}

// observedHost gives the server streams that carry an observer.
type observedHost struct {
	host.Host
	endpoint *endpoint
}

func (h observedHost) SetStreamHandler(id protocol.ID, handler network.StreamHandler) {
	h.Host.SetStreamHandler(id, func(stream network.Stream) {
		observer := h.endpoint.peer.OpenStream(stream.Conn().RemotePeer(), stream.Stat().Opened)
		handler(&observedStream{Stream: stream, observer: observer, throttle: recordThrottle{endpoint: h.endpoint}})
	})
}

type observedStream struct {
	network.Stream
	observer        *model.Stream
	throttle        recordThrottle
	unreportedBytes int
	recordCount     int
}

func (s *observedStream) Read(buffer []byte) (int, error) {
	count, err := s.Stream.Read(buffer)
	s.unreportedBytes += count
	return count, err
}
