// Package bitswapserver answers Bitswap requests for the saved keys with blocks
// from the node's gateways. It is the fallback for clients whose provider
// lookup returned no gateway address. It never dials a peer and stores no block.
package bitswapserver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"

	"github.com/ipfs/boxo/bitswap/message"
	bitswapnetwork "github.com/ipfs/boxo/bitswap/network"
	"github.com/ipfs/boxo/bitswap/network/bsnet"
	"github.com/ipfs/boxo/bitswap/server"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-msgio"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"golang.org/x/time/rate"
)

const (
	// workerCount bounds the blocks that are being fetched, and those that are being sent.
	workerCount = 48
	// maxBlocksPerPeer bounds one peer's share of the workers.
	maxBlocksPerPeer = 4
	// keystoreWorkerCount bounds the parallel keystore reads for messages with several wants.
	keystoreWorkerCount = 2
	// maxStreamsPerPeer and maxMessageSize, in bytes, bound the memory of one peer's requests.
	maxStreamsPerPeer = 4
	maxMessageSize    = 512 << 10
	// maxWantRate bounds the wantlist entries handled per second, so that they leave the CPU to announcing.
	// It is also the burst, and so exceeds the entries of any useful message.
	maxWantRate = 20_000
)

var protocols = []protocol.ID{bsnet.ProtocolBitswap, bsnet.ProtocolBitswapOneOne}

// Config configures a Server.
type Config struct {
	// GatewayAddrs are tried in order. There is at least one.
	GatewayAddrs []multiaddr.Multiaddr
	// ConnectionsPerGateway bounds the HTTP connections to each of them. 0 means 1.
	ConnectionsPerGateway int
	// IsSaved reports whether the node may serve key.
	IsSaved func(ctx context.Context, key multihash.Multihash) (bool, error)
	// MaxBandwidth caps the bytes per second that are read from the gateways, and so those sent. It is positive.
	MaxBandwidth int64
	Logger       *slog.Logger
}

// Stats holds a Server's counters.
type Stats struct {
	SentBlocks, SentBytes uint64
	// FailedFetches counts the gateway requests that returned no valid block, and HashMismatches those of them with wrong content.
	FailedFetches, HashMismatches uint64
}

// Server serves Bitswap on a host until Close.
type Server struct {
	host    host.Host
	network bitswapnetwork.BitSwapNetwork
	engine  *server.Server
	store   *gatewayStore

	lifetime    context.Context
	endLifetime context.CancelFunc
	wantLimiter *rate.Limiter
	handlers    sync.WaitGroup
	// presenceReads is a semaphore of the keystore reads for want-have entries.
	presenceReads chan struct{}

	mutex        sync.Mutex
	streamCounts map[peer.ID]int
}

// New starts serving on h. The caller closes the Server before h.
func New(h host.Host, config Config) (*Server, error) {
	store, err := newGatewayStore(config)
	if err != nil {
		return nil, err
	}
	s := &Server{host: h, store: store, wantLimiter: rate.NewLimiter(maxWantRate, maxWantRate), streamCounts: map[peer.ID]int{}}
	s.presenceReads = make(chan struct{}, keystoreWorkerCount)
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.network = bsnet.NewFromIpfsHost(passiveHost{h}, bsnet.SupportedProtocols(append([]protocol.ID(nil), protocols...)))
	s.engine = server.New(s.lifetime, s.network, store,
		server.TaskWorkerCount(workerCount),
		server.EngineTaskWorkerCount(workerCount),
		server.EngineBlockstoreWorkerCount(keystoreWorkerCount),
		server.MaxOutstandingBytesPerPeer(maxBlocksPerPeer*nominalBlockSize),
		server.WithScoreLedger(nullScoreLedger{}),
	)
	s.network.Start(s.engine)
	for _, id := range protocols {
		h.SetStreamHandler(id, s.handleStream)
	}
	return s, nil
}

// passiveHost keeps bsnet from dialling, and from reading requests without this package's bounds.
type passiveHost struct{ host.Host }

func (passiveHost) SetStreamHandler(protocol.ID, network.StreamHandler) {}

func (h passiveHost) NewStream(ctx context.Context, id peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	return h.Host.NewStream(network.WithNoDial(ctx, "bitswap reply"), id, protocols...)
}

// SetConnectionsPerGateway replaces Config.ConnectionsPerGateway. maxConnections is positive.
func (s *Server) SetConnectionsPerGateway(maxConnections int) {
	for _, client := range s.store.clients {
		client.SetMaxConnections(maxConnections)
	}
}

// GetStats returns the counters.
func (s *Server) GetStats() Stats {
	sent, _ := s.engine.Stat() // Never fails.
	return Stats{sent.BlocksSent, sent.DataSent, s.store.failedFetches.Load(), s.store.hashMismatches.Load()}
}

// Close stops serving and waits for the requests in progress.
func (s *Server) Close() error {
	for _, id := range protocols {
		s.host.RemoveStreamHandler(id)
	}
	s.mutex.Lock()
	s.endLifetime()
	s.mutex.Unlock()
	s.handlers.Wait()
	s.network.Stop()
	s.engine.Close()
	s.store.closeClients()
	return nil
}

func (s *Server) admitStream(id peer.ID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil || s.streamCounts[id] >= maxStreamsPerPeer {
		return false
	}
	s.streamCounts[id]++
	s.handlers.Add(1)
	return true
}

func (s *Server) releaseStream(id peer.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.streamCounts[id]--; s.streamCounts[id] == 0 {
		delete(s.streamCounts, id)
	}
	s.handlers.Done()
}

func (s *Server) handleStream(stream network.Stream) {
	id := stream.Conn().RemotePeer()
	if !s.admitStream(id) {
		_ = stream.Reset()
		return
	}
	defer s.releaseStream(id)
	defer context.AfterFunc(s.lifetime, func() { _ = stream.Reset() })()
	if err := s.readRequests(id, stream); errors.Is(err, io.EOF) {
		_ = stream.Close()
	} else {
		_ = stream.Reset()
	}
	// A message that was handled after the disconnect would otherwise leave its wants in the engine.
	if s.host.Network().Connectedness(id) != network.Connected {
		s.engine.PeerDisconnected(id)
	}
}

func (s *Server) readRequests(id peer.ID, stream io.Reader) error {
	reader := msgio.NewVarintReaderSize(stream, maxMessageSize)
	for {
		request, size, err := message.FromMsgReader(reader)
		if err != nil {
			return err
		}
		// An entry has about 48 bytes. Counting bytes also charges for content other than wants.
		if err := s.wantLimiter.WaitN(s.lifetime, max(len(request.Wantlist()), size/48, 1)); err != nil {
			return err
		}
		wantHaves := takeWantHaves(request)
		if !request.Empty() {
			s.engine.ReceiveMessage(s.lifetime, id, request)
		}
		s.answerWantHaves(id, wantHaves)
	}
}
