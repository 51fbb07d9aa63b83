//go:build unix

package batchserver

import (
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebbleds "github.com/ipfs/go-ds-pebble"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/metrics"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/network/wire"
)

// The load of one peer under a fleet of 14 nodes.
const (
	benchmarkProviders = 14
	benchmarkKeyCount  = 300_000
)

// BenchmarkPeer sends the same work through the announcer's transport, over
// loopback TCP, to a stock server on a Pebble datastore and to a batch server.
// Per phase it reports the stream bytes of one visit in both directions, and
// the process's CPU time per record, with the sender and compactions included.
func BenchmarkPeer(b *testing.B) {
	for _, protocol := range []string{"stock", "batch"} {
		b.Run(protocol, func(b *testing.B) {
			for b.Loop() {
				measurePhases(b, startBenchmarkPeer(b, protocol))
			}
		})
	}
}

type benchmarkPeer struct {
	*metrics.BandwidthCounter
	streamBytes atomic.Int64
	kademlia    *dht.IpfsDHT
	database    *pebble.DB
}

func (p *benchmarkPeer) LogSentMessage(size int64) { p.streamBytes.Add(size) }

func (p *benchmarkPeer) LogRecvMessage(size int64) { p.streamBytes.Add(size) }

func startBenchmarkPeer(b *testing.B, protocol string) *benchmarkPeer {
	p := &benchmarkPeer{BandwidthCounter: metrics.NewBandwidthCounter()}
	h := newLoopbackHost(b, libp2p.BandwidthReporter(p))
	var dhtErr error
	if protocol == "stock" {
		datastore, err := pebbleds.NewDatastore(b.TempDir())
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, datastore.Close()) })
		p.database = datastore.DB
		p.kademlia, dhtErr = dht.New(h, dht.Mode(dht.ModeServer), dht.ProviderDatastore(datastore))
	} else {
		store, err := Open(b.TempDir(), DefaultConfig())
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, store.Close()) })
		p.database = store.database.DB
		p.kademlia, dhtErr = store.NewServer(h.ID(), nil).NewDHT(h)
	}
	require.NoError(b, dhtErr)
	b.Cleanup(func() { require.NoError(b, p.kademlia.Close()) })
	return p
}

func measurePhases(b *testing.B, p *benchmarkPeer) {
	networks := make([]*wire.Network, benchmarkProviders)
	for index := range networks {
		networks[index] = p.connectProvider(b)
	}
	for _, phase := range []struct {
		name string
		// The provider has saved the keys from firstKey on, of which the last newCount are new.
		firstKey, newCount int
	}{
		{"first", 0, benchmarkKeyCount},
		{"unchanged", 0, 0},
		{"replace1key", 1, 1},
		{"replace1%", 1 + benchmarkKeyCount/100, benchmarkKeyCount / 100},
	} {
		var cpuTime time.Duration
		p.streamBytes.Store(0)
		for index, network := range networks {
			firstKey := 2*index*benchmarkKeyCount + phase.firstKey
			saved, changes := generateKeys(firstKey, benchmarkKeyCount), generateKeys(firstKey+benchmarkKeyCount-phase.newCount, phase.newCount)
			cpuTime += measureCPU(b, func() {
				p.visitPeer(b, network, saved, changes)
				for p.database.Metrics().Compact.NumInProgress+p.database.Metrics().Flush.NumInProgress > 0 {
					time.Sleep(10 * time.Millisecond)
				}
			})
			p.checkSample(b, saved)
		}
		b.ReportMetric(float64(p.streamBytes.Load())/benchmarkProviders, fmt.Sprint(phase.name, "-B/visit"))
		b.ReportMetric(float64(cpuTime)/benchmarkProviders/benchmarkKeyCount, fmt.Sprint(phase.name, "-cpu-ns/record"))
	}
	saved := generateKeys(benchmarkKeyCount/2, benchmarkKeyCount/2)
	b.ReportMetric(float64(measureCPU(b, func() { p.checkSample(b, saved) }))/sampleSize, "cpu-ns/lookup")
	b.ReportMetric(float64(p.database.Metrics().Total().TablesSize)/benchmarkProviders/benchmarkKeyCount, "disk-B/record")
}

func (p *benchmarkPeer) connectProvider(b *testing.B) *wire.Network {
	h, target := newLoopbackHost(b), *host.InfoFromHost(p.kademlia.Host())
	require.NoError(b, h.Connect(b.Context(), target))
	network, err := wire.New(h, wire.Config{
		Protocol: dht.ProtocolDHT, AnnounceAddrs: testAddrs, Bootstrap: func() []peer.AddrInfo { return []peer.AddrInfo{target} },
		MaxConnections: 8, MaxDialRate: 100, DialTimeout: time.Minute, RPCTimeout: time.Minute, IdleTimeout: time.Hour,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, network.Close()) })
	return network
}

// visitPeer does what the announcer does in a slot: one query, then a renewal if it can, or else all keys.
func (p *benchmarkPeer) visitPeer(b *testing.B, network *wire.Network, saved, changes keySet) {
	session, err := network.Open(b.Context(), *host.InfoFromHost(p.kademlia.Host()), transport.Hooks{})
	require.NoError(b, err)
	defer session.Close()
	_, err = session.FindNode(b.Context(), saved[0].key)
	require.NoError(b, err)
	if session.CanRenew() && len(changes) < len(saved) {
		require.NoError(b, session.Renew(b.Context(), newRenewal(wholeKeyspace, saved, changes)))
	} else {
		require.NoError(b, session.Announce(b.Context(), &keySource{keys: saved}))
	}
}

const sampleSize = 1000

func (p *benchmarkPeer) checkSample(b *testing.B, saved keySet) {
	for index := range sampleSize {
		providers, err := p.kademlia.ProviderStore().GetProviders(b.Context(), saved[index*len(saved)/sampleSize].key)
		require.NoError(b, err)
		require.Len(b, providers, 1)
	}
}

func measureCPU(b *testing.B, work func()) time.Duration {
	runtime.GC()
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	work()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}
