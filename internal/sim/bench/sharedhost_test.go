package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/boxo/bitswap"
	"github.com/ipfs/boxo/bitswap/network/bsnet"
	"github.com/ipfs/boxo/blockstore"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-datastore"
	datastoresync "github.com/ipfs/go-datastore/sync"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

const (
	sharedHostKeyCount = 500_000
	// A client arrives every clientPeriod, and stays connected for clientLifetime.
	clientPeriod   = 100 * time.Millisecond
	clientLifetime = 5 * time.Second
)

// sharedHost is a program with go-libp2p's default limits and a Bitswap node that has one block.
type sharedHost struct {
	host.Host
	block blocks.Block
}

func startBitswap(ctx context.Context, h host.Host) (*bitswap.Bitswap, blockstore.Blockstore) {
	store := blockstore.NewBlockstore(datastoresync.MutexWrap(datastore.NewMapDatastore()))
	return bitswap.New(ctx, bsnet.NewFromIpfsHost(h), nil, store), store
}

// hostKind selects the limits, and whether the program also runs a DHT client, whose lookups take many connections.
type hostKind struct {
	memoryGiB int64
	hasDHT    bool
}

func startSharedHost(b *testing.B, peers *swarm.Swarm, kind hostKind) sharedHost {
	limits := rcmgr.DefaultLimits
	libp2p.SetDefaultServiceLimits(&limits)
	// AutoScale gives libp2p an eighth of the memory and half of the descriptors.
	manager, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits.Scale(kind.memoryGiB<<30/8, 1<<16/2)))
	require.NoError(b, err)
	h, err := libp2p.New(libp2p.ListenAddrStrings(loopbackListen), libp2p.ResourceManager(manager), libp2p.DisableMetrics())
	swarmtest.CloseOnCleanup(b, h, err)
	if kind.hasDHT {
		kademlia, err := dht.New(h, dht.Mode(dht.ModeClient), dht.BootstrapPeers(peers.Bootstrap()...))
		swarmtest.CloseOnCleanup(b, kademlia, err)
	}
	exchange, store := startBitswap(b.Context(), h)
	swarmtest.CloseOnCleanup(b, exchange, nil)
	block := blocks.NewBlock(make([]byte, 256<<10))
	require.NoError(b, store.Put(b.Context(), block))
	return sharedHost{h, block}
}

// fetchBlock runs a new stock client, which must get the block within clientLifetime.
func (s sharedHost) fetchBlock(ctx context.Context) error {
	client, err := libp2p.New(libp2p.NoListenAddrs, libp2p.DisableMetrics())
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, clientLifetime)
	defer cancel()
	exchange, _ := startBitswap(ctx, client)
	defer exchange.Close()
	if err := client.Connect(ctx, *host.InfoFromHost(s)); err != nil {
		return err
	}
	if _, err := exchange.GetBlock(ctx, s.block.Cid()); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// runClients starts clients until work returns, and waits for them.
func (s sharedHost) runClients(b *testing.B, work func()) (clientCount, failureCount int64) {
	var clients sync.WaitGroup
	var failures atomic.Int64
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	clients.Go(func() {
		for ticks := time.Tick(clientPeriod); ctx.Err() == nil; <-ticks {
			clientCount++
			clients.Go(func() {
				if err := s.fetchBlock(b.Context()); err != nil && failures.Add(1) == 1 {
					b.Logf("first failure: %v", err)
				}
			})
		}
	})
	work()
	stop()
	clients.Wait()
	return clientCount, failures.Load()
}

// announceKeys provides keys on s, and returns once sample is findable.
func (s sharedHost) announceKeys(b *testing.B, peers *swarm.Swarm, keys, sample []multihash.Multihash) {
	config := keysweep.DefaultConfig()
	config.DataDir, config.Bootstrap = b.TempDir(), peers.Bootstrap()
	announcer, err := keysweep.New(s.Host, config)
	require.NoError(b, err)
	defer announcer.Close()
	deadline := time.Now().Add(10 * time.Minute)
	require.NoError(b, announcer.Provide(b.Context(), keys...))
	for announcer.Stats().EstimatedCoverage < 0.99 || slices.Min(swarmtest.CountHolders(b, peers, s.ID(), sample)) < 15 {
		require.True(b, time.Now().Before(deadline), "keys are not findable after 10 minutes: %+v", announcer.Stats())
		time.Sleep(time.Second)
	}
	stats := announcer.Stats()
	b.ReportMetric(float64(stats.Network.MaxConnections), "connection-cap")
	b.ReportMetric(float64(stats.Totals.RefusedDials), "refused-dials")
}

// BenchmarkSharedHostClients fails if more Bitswap clients of a shared host fail during a first
// announcement than in as long a time without keysweep. Run it with -benchtime=1x; it takes ten minutes, and needs idle cores.
func BenchmarkSharedHostClients(b *testing.B) {
	config := swarmtest.NewConfig(swarm.Population{
		Peers: 1000, Kind: swarm.KindLightweight, RTT: swarm.RTT{Median: 100 * time.Millisecond, Sigma: 0.5}, UndialableShare: 0.1, RefusingShare: 0.33,
	})
	config.SampleRate, config.ExpectedKeys = 0.004, sharedHostKeyCount
	keys := swarmtest.MakeKeys(sharedHostKeyCount)
	sample := slices.DeleteFunc(slices.Clone(keys), func(key multihash.Multihash) bool { return !config.IsSampled(key) })
	for _, kind := range []hostKind{{4, false}, {4, true}, {8, false}, {8, true}, {16, false}, {16, true}} {
		b.Run(fmt.Sprintf("%dGiB/dht=%t", kind.memoryGiB, kind.hasDHT), func(b *testing.B) {
			shard, err := sockets.NewShard(config, sockets.Options{})
			swarmtest.CloseOnCleanup(b, shard, err)
			peers, err := swarm.New(b.Context(), config, shard)
			require.NoError(b, err)
			shared, start := startSharedHost(b, peers, kind), time.Now()
			var elapsed time.Duration
			clientCount, failureCount := shared.runClients(b, func() {
				shared.announceKeys(b, peers, keys, sample)
				elapsed = time.Since(start)
			})
			_, baselineFailureCount := startSharedHost(b, peers, kind).runClients(b, func() { time.Sleep(elapsed) })

			b.ReportMetric(elapsed.Seconds(), "s-to-findable")
			b.ReportMetric(float64(clientCount), "clients")
			b.ReportMetric(float64(failureCount), "failures")
			b.ReportMetric(float64(baselineFailureCount), "failures-without-keysweep")
			require.LessOrEqual(b, failureCount, baselineFailureCount, "of %d clients", clientCount)
		})
	}
}
