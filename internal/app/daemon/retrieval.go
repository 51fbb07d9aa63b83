package daemon

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
	"github.com/keysweep/keysweep/internal/network/nodehost"
	"github.com/keysweep/keysweep/internal/network/reachability"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/retrieval/bitswapserver"
	"github.com/keysweep/keysweep/internal/retrieval/gateway"
)

// DefaultBitswapBandwidth is 40 Mbit/s, in bytes per second. The gateway's egress is usually billed.
const DefaultBitswapBandwidth = 5_000_000

// DefaultGatewayCheckPeriod costs a gateway 13,000 blocks a month.
const DefaultGatewayCheckPeriod = 10 * time.Minute

// maxGatewayConnections bounds the HTTP connections of the Bitswap server.
const maxGatewayConnections = 16

// BitswapConfig configures the Bitswap server, which runs only if an HTTP address is announced.
type BitswapConfig struct {
	Enabled bool
	// MaxBandwidth is in bytes per second. It must be positive if Enabled is set.
	MaxBandwidth int64
}

func (c Config) servesBitswap() bool {
	return c.Bitswap.Enabled && slices.ContainsFunc(c.Announcer.AnnounceAddrs, httpaddr.IsHTTP)
}

func (c Config) checksGateways() bool {
	return c.GatewayCheckPeriod > 0 && slices.ContainsFunc(c.Announcer.AnnounceAddrs, httpaddr.IsHTTP)
}

// getConnectionsPerGateway returns the HTTP connections that the Bitswap server may open to each gateway.
func (c Config) getConnectionsPerGateway() int {
	return max(min(c.Announcer.MaxConnections/32, maxGatewayConnections)/len(httpaddr.Select(c.Announcer.AnnounceAddrs)), 1)
}

// countGatewayConnections returns the part of the connection cap that is reserved for all gateways.
func (c Config) countGatewayConnections() (connectionCount int) {
	if c.checksGateways() {
		connectionCount++
	}
	if c.servesBitswap() {
		connectionCount += c.getConnectionsPerGateway() * len(httpaddr.Select(c.Announcer.AnnounceAddrs))
	}
	return connectionCount
}

// getMaxInbound returns the part that is reserved for Bitswap clients, or 0 for the host's default. Both parts make a quarter.
func (c Config) getMaxInbound() int {
	if !c.servesBitswap() {
		return 0
	}
	return max(c.Announcer.MaxConnections/4-c.countGatewayConnections(), 1)
}

// resizeShares returns Bitswap's shares of the cap maxConnections, and applies that of the gateways.
func (p *process) resizeShares(maxConnections int) nodehost.Shares {
	config := p.config
	// The providers of a member share its cap.
	config.Announcer.MaxConnections = max(maxConnections/max(len(config.Cluster.Providers), 1), 1)
	if server := p.bitswap.Load(); server != nil {
		server.SetConnectionsPerGateway(config.getConnectionsPerGateway())
	}
	return nodehost.Shares{MaxInbound: config.getMaxInbound(), ExternalConnections: config.countGatewayConnections()}
}

var undialableCauses = map[reachability.Status]string{
	reachability.NoListenAddr:   "it has no listen address; set --listen",
	reachability.NoPublicAddr:   "it knows no public address of its own; forward its --listen port and add that address with --announce-addr",
	reachability.DialBackFailed: "peers failed to dial it; open its --listen ports in the firewall",
}

// retrievalService owns the Bitswap server, the sampled fetches and the warnings about content that clients cannot fetch.
type retrievalService struct {
	config  Config
	monitor *reachability.Monitor
	// bitswap is nil unless config.servesBitswap.
	bitswap *bitswapserver.Server
	// sampler is nil unless config.checksGateways.
	sampler *gateway.Sampler
	stop    context.CancelFunc
	checker sync.WaitGroup

	logMutex       sync.Mutex
	loggedWarnings []node.RetrievalWarning
}

// savedKeys is a node, or a provider of a cluster.
type savedKeys interface {
	IsSaved(ctx context.Context, key multihash.Multihash) (bool, error)
	SampleKeys(ctx context.Context, count int) ([]multihash.Multihash, error)
}

func startRetrieval(config Config, h host.Host, announcer savedKeys) (_ *retrievalService, err error) {
	s := &retrievalService{config: config}
	if config.servesBitswap() {
		s.bitswap, err = bitswapserver.New(h, bitswapserver.Config{
			GatewayAddrs:          httpaddr.Select(config.Announcer.AnnounceAddrs),
			ConnectionsPerGateway: config.getConnectionsPerGateway(),
			IsSaved:               announcer.IsSaved,
			MaxBandwidth:          config.Bitswap.MaxBandwidth,
			Logger:                config.Announcer.Logger,
		})
		if err != nil {
			return nil, err
		}
	}
	s.monitor = reachability.NewMonitor(h)
	if config.checksGateways() {
		s.sampler = gateway.NewSampler(gateway.SamplerConfig{
			Addrs: httpaddr.Select(config.Announcer.AnnounceAddrs), SampleKeys: announcer.SampleKeys, Period: config.GatewayCheckPeriod,
		})
	}
	s.logNewWarnings()
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	if s.bitswap != nil {
		s.checker.Go(func() { s.checkReachability(ctx) })
	}
	if s.sampler != nil {
		s.checker.Go(func() { s.sampler.Run(ctx, s.logNewWarnings) })
	}
	return s, nil
}

func (s *retrievalService) Close() error {
	s.stop()
	s.checker.Wait()
	s.monitor.Close()
	if s.bitswap == nil {
		return nil
	}
	return s.bitswap.Close()
}

func (s *retrievalService) checkReachability(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reachability.CheckPeriod):
		}
		s.monitor.Check(ctx)
		s.logNewWarnings()
	}
}

// logNewWarnings logs the changes since its last call.
func (s *retrievalService) logNewWarnings() {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	logger, previous, current := s.config.Announcer.Logger, s.loggedWarnings, s.getStats().Warnings
	for _, warning := range previous {
		if !slices.Contains(current, warning) {
			logger.Info("retrieval warning cleared", "code", warning.Code)
		}
	}
	for _, warning := range current {
		if !slices.Contains(previous, warning) {
			logger.Warn(warning.Message, "code", warning.Code)
		}
	}
	s.loggedWarnings = current
}

func (s *retrievalService) getStats() *node.RetrievalStats {
	stats := &node.RetrievalStats{Warnings: listAddrWarnings(s.config.Announcer.AnnounceAddrs), Dialable: "unknown"}
	status := s.monitor.GetStatus()
	cause, isUndialable := undialableCauses[status]
	if isUndialable {
		stats.Dialable = "no"
	} else if status == reachability.Dialable {
		stats.Dialable = "yes"
	}
	if s.sampler != nil {
		addGatewayStats(stats, s.sampler.GetStats())
	}
	if s.bitswap == nil {
		return stats
	}
	if isUndialable {
		stats.Warnings = append(stats.Warnings, node.RetrievalWarning{
			Code: "not-dialable", Message: "clients that get no gateway address cannot fetch over Bitswap, because the node is not dialable: " + cause,
		})
	}
	counters := s.bitswap.GetStats()
	stats.Bitswap = &node.BitswapStats{
		Addrs: []string{}, MaxBandwidth: s.config.Bitswap.MaxBandwidth,
		SentBlocks: counters.SentBlocks, SentBytes: counters.SentBytes, FailedFetches: counters.FailedFetches, HashMismatches: counters.HashMismatches,
	}
	for _, addr := range s.monitor.ListAddrs() {
		stats.Bitswap.Addrs = append(stats.Bitswap.Addrs, addr.String())
	}
	return stats
}

func addGatewayStats(stats *node.RetrievalStats, samples []gateway.SampleStats) {
	for _, sample := range samples {
		entry := node.GatewayStats{Addr: sample.Addr.String(), SampledBlocks: sample.Fetches, FailedBlocks: sample.Failures, CheckedAt: sample.CheckedAt}
		if sample.LastError != nil {
			entry.LastError = sample.LastError.Error()
		}
		stats.Gateways = append(stats.Gateways, entry)
		if sample.IsFailing {
			stats.Warnings = append(stats.Warnings, node.RetrievalWarning{
				Code: "gateway-failing", Message: fmt.Sprintf(`the gateway %s does not return the blocks of sampled keys; check --announce-addr, and run "keysweep verify --fetch"`, sample.Addr),
			})
		}
	}
}

func listAddrWarnings(announceAddrs []multiaddr.Multiaddr) []node.RetrievalWarning {
	warnings := []node.RetrievalWarning{}
	if len(announceAddrs) == 0 {
		warnings = append(warnings, node.RetrievalWarning{
			Code: "no-announce-addr", Message: "nobody can fetch the announced content, because the node stores no blocks; set --announce-addr to a gateway that does",
		})
	}
	for _, addr := range httpaddr.Select(announceAddrs) {
		if err := gateway.CheckAddr(addr); err != nil {
			warnings = append(warnings, node.RetrievalWarning{
				Code: "unusable-gateway-addr", Message: fmt.Sprintf("Kubo does not fetch from --announce-addr %s: %v", addr, err),
			})
		}
	}
	return warnings
}

// nodeWithRetrieval is a node whose stats include those of its retrievalService.
type nodeWithRetrieval struct {
	nodeWithIdentity
	retrieval *retrievalService
}

func (n nodeWithRetrieval) Stats() node.Stats {
	stats := n.nodeWithIdentity.Stats()
	stats.Retrieval = n.retrieval.getStats()
	return stats
}
