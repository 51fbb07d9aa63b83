// Package sockets serves simulated peers on real libp2p connections, each peer on its own TCP or UDP socket.
package sockets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// portReuseDelay is the simulated time after which a newcomer takes over a departed
// peer's port. Without reuse, a long run under churn would exhaust the ports.
const portReuseDelay = 8 * time.Hour

// The default ports are below the ephemeral range, which the nodes' closed connections fill.
const (
	defaultFirstPort = 16384
	defaultLastPort  = 32767
)

// Options is the settings of one process.
type Options struct {
	// ListenIP defaults to a loopback address, and AdvertisedIP to ListenIP.
	ListenIP, AdvertisedIP netip.Addr
	// FirstPort and LastPort bound the peers' ports. They default to 16384 and 32767.
	FirstPort, LastPort int
	// Directory holds the store of the batch peers. If it is empty, the store is in memory.
	Directory string
}

// Shard hosts peers in this process. It implements swarm.Shard.
type Shard struct {
	model    *model.Shard
	config   swarm.Config
	options  Options
	nextPort atomic.Int64
	monitor  monitor
	// nodeLinks is nil unless Config.LinkBandwidth is set.
	nodeLinks *nodeLinks
	// bulkPermits bounds the streams of stock servers that handle records at once. Go schedules without
	// priorities, so thousands of runnable streams would delay timers, churn and dials by seconds.
	bulkPermits chan struct{}

	// ctx ends in Close, which waits for workers.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	mutex     sync.Mutex
	endpoints map[swarm.PeerIndex]*endpoint
	links     map[*tcpLink]struct{}
	// departed is in order of departure.
	departed []*endpoint
	// nodesByIP has the only node that connected from an IP, or the empty ID if several did.
	nodesByIP map[netip.Addr]peer.ID
}

// NewShard returns a shard without peers.
func NewShard(config swarm.Config, options Options) (*Shard, error) {
	options.ListenIP = cmp.Or(options.ListenIP, getLoopbackIP())
	options.FirstPort, options.LastPort = cmp.Or(options.FirstPort, defaultFirstPort), cmp.Or(options.LastPort, defaultLastPort)
	options.AdvertisedIP = cmp.Or(options.AdvertisedIP, options.ListenIP)
	if options.AdvertisedIP.IsUnspecified() {
		return nil, fmt.Errorf("advertised IP is %v, must be an address that nodes can dial", options.AdvertisedIP)
	}
	if first, last := options.FirstPort, options.LastPort; first < 1 || last < first || last > 65535 {
		return nil, fmt.Errorf("port range is %d to %d, must be ascending and within 1 to 65535", first, last)
	}
	modelConfig := config
	modelConfig.LimitsPerIP = false // Each endpoint has a real resource manager instead.
	peers, err := model.NewShard(modelConfig, options.Directory)
	if err != nil {
		return nil, err
	}
	s := &Shard{
		model:       peers,
		config:      config,
		options:     options,
		bulkPermits: make(chan struct{}, 2*runtime.GOMAXPROCS(0)),
		endpoints:   make(map[swarm.PeerIndex]*endpoint),
		links:       make(map[*tcpLink]struct{}),
		nodesByIP:   make(map[netip.Addr]peer.ID),
	}
	if config.LinkBandwidth > 0 {
		s.nodeLinks = &nodeLinks{directory: config.LinkDirectory, bandwidth: config.LinkBandwidth, busyUntil: make(map[peer.ID]*atomic.Int64)}
	}
	s.nextPort.Store(int64(options.FirstPort))
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.monitor.takeMeasurements(new(swarm.ShardReport))
	s.workers.Go(s.runMonitor)
	return s, nil
}

// CreatePeers implements swarm.Shard.
func (s *Shard) CreatePeers(ctx context.Context, specs []swarm.PeerSpec) ([]string, error) {
	addrs := make([]string, len(specs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, spec := range specs {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			e, err := s.newEndpoint(spec)
			if err != nil {
				return fmt.Errorf("create peer %d: %w", spec.Index, err)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.endpoints[spec.Index], addrs[index] = e, e.addr.String()
			return nil
		})
	}
	return addrs, group.Wait()
}

// takeReusableEndpoint removes and returns a peer that departed at least portReuseDelay ago, or nil.
func (s *Shard) takeReusableEndpoint() *endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.departed) == 0 || time.Since(s.departed[0].departedAt) < s.config.Compress(portReuseDelay) {
		return nil
	}
	e := s.departed[0]
	s.departed = s.departed[1:]
	delete(s.endpoints, e.peer.Spec.Index)
	return e
}

// bindAddress calls bind with the address that the peer had in a saved run, or else is bindNextPort. It returns the IP address for nodes.
func (e *endpoint) bindAddress(bind func(netip.AddrPort) error) (advertised netip.Addr, err error) {
	if e.peer.Spec.ListenAddr == "" {
		return e.shard.options.AdvertisedIP, e.shard.bindNextPort(bind)
	}
	saved, err := multiaddr.NewMultiaddr(e.peer.Spec.ListenAddr)
	if err != nil {
		return advertised, err
	}
	_, hostPort, err := manet.DialArgs(saved)
	if err != nil {
		return advertised, err
	}
	address, err := netip.ParseAddrPort(hostPort)
	if err != nil {
		return advertised, err
	}
	return address.Addr(), bind(address)
}

// bindNextPort calls bind with the port of a long-departed peer, and then with the remaining ports of the range, until one is free.
func (s *Shard) bindNextPort(bind func(netip.AddrPort) error) error {
	if e := s.takeReusableEndpoint(); e != nil {
		if err := errors.Join(e.close(), bind(netip.AddrPortFrom(s.options.ListenIP, uint16(e.port)))); !errors.Is(err, syscall.EADDRINUSE) {
			return err
		}
	}
	for {
		port := int(s.nextPort.Add(1) - 1)
		if port > s.options.LastPort {
			return fmt.Errorf("all ports from %d to %d are in use", s.options.FirstPort, s.options.LastPort)
		}
		if err := bind(netip.AddrPortFrom(s.options.ListenIP, uint16(port))); !errors.Is(err, syscall.EADDRINUSE) {
			return err
		}
	}
}

func (s *Shard) getEndpoint(index swarm.PeerIndex) *endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.endpoints[index]
}

// ApplyUpdate implements swarm.Shard.
func (s *Shard) ApplyUpdate(ctx context.Context, update swarm.Update) (err error) {
	// A stock server flushes its buffered records when it closes, so it closes before the model clears the store.
	for _, transition := range update.Transitions {
		if e := s.getEndpoint(transition.Peer); e != nil && (transition.LosesRecords || transition.State == swarm.Departed) {
			if server := e.stock.Swap(nil); server != nil {
				if err = errors.Join(err, server.dht.Close()); transition.State != swarm.Departed {
					err = errors.Join(err, e.startStockServer())
				}
			}
		}
	}
	err = errors.Join(err, s.model.ApplyUpdate(ctx, update))
	for _, transition := range update.Transitions {
		if e := s.getEndpoint(transition.Peer); e != nil && transition.State == swarm.Departed {
			err = errors.Join(err, s.retireEndpoint(e))
		}
	}
	return err
}

// retireEndpoint keeps a departed peer's socket, so that dials to it are counted. Only QUIC needs the host for that.
func (s *Shard) retireEndpoint(e *endpoint) error {
	s.mutex.Lock()
	e.departedAt, s.departed = time.Now(), append(s.departed, e)
	s.mutex.Unlock()
	if e.peer.Spec.QUIC {
		return nil
	}
	return e.closeHost()
}

// ReadRecords implements swarm.Shard.
func (s *Shard) ReadRecords(ctx context.Context, queries []swarm.RecordQuery) ([][]bool, error) {
	held := make([][]bool, len(queries))
	// Churn waits for this call, so the waits for busy servers must overlap.
	var serverReads sync.WaitGroup
	defer serverReads.Wait()
	for index, query := range queries {
		stored, err := s.model.ReadRecords(ctx, queries[index:index+1])
		if err != nil {
			return nil, err
		}
		held[index] = stored[0]
		e := s.getEndpoint(query.Peer)
		if e == nil {
			continue
		}
		if server := e.stock.Load(); server != nil && slices.Contains(held[index], false) {
			serverReads.Go(func() {
				for keyIndex, key := range query.Keys {
					held[index][keyIndex] = held[index][keyIndex] || server.hasRecord(ctx, query.Node, key)
				}
			})
		}
	}
	serverReads.Wait()
	return held, ctx.Err()
}

// TakeReport implements swarm.Shard. It fails once a peer has been unable to accept connections.
func (s *Shard) TakeReport(ctx context.Context) (swarm.ShardReport, error) {
	s.pollLinks()
	report, err := s.model.TakeReport(ctx)
	s.monitor.takeMeasurements(&report)
	return report, errors.Join(err, context.Cause(s.ctx))
}

// identifyNode returns the node that connects from ip, or the empty ID if that is not known or not unique.
func (s *Shard) identifyNode(ip netip.Addr) peer.ID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nodesByIP[ip.Unmap()]
}

func (s *Shard) registerNode(ip netip.Addr, node peer.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known, found := s.nodesByIP[ip.Unmap()]; found && known != node {
		node = ""
	}
	s.nodesByIP[ip.Unmap()] = node
}

// Close closes all sockets. No other call may be in progress.
func (s *Shard) Close() (err error) {
	s.cancel(nil)
	s.mutex.Lock()
	endpoints := slices.Collect(maps.Values(s.endpoints))
	s.mutex.Unlock()
	for _, e := range endpoints {
		err = errors.Join(err, e.close())
	}
	s.workers.Wait()
	return errors.Join(err, s.model.Close())
}
