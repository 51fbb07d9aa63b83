package sockets

import (
	"context"
	"slices"
	"sync"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/amino"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p-kad-dht/records"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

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
	size := observed.frameSize
	observed.frameSize = 0
	if request.GetType() != pb.Message_ADD_PROVIDER {
		observed.countPending()
		observed.observer.CountQuery(size)
		s.updateRoutingTable(observed.throttle.endpoint.peer, request.GetKey())
		return
	}
	if observed.throttle.waitForRecords(1) == 0 {
		request.Key = nil // The server rejects an empty key by resetting the stream.
		return
	}
	observed.pendingKeys = append(observed.pendingKeys, request.GetKey())
	observed.pendingSize += size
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
