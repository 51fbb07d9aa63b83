package bench

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/ipfs/go-cid"
	pebbleds "github.com/ipfs/go-ds-pebble"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/provider"
	"github.com/libp2p/go-libp2p-kad-dht/provider/keystore"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/app/keyinput"
)

const (
	upstreamModule = "github.com/libp2p/go-libp2p-kad-dht"
	// perKeyConcurrency is how many Provide calls the per-key announcer runs at once.
	perKeyConcurrency = 64
)

// upstreamConfig configures one of go-libp2p-kad-dht's announcers.
type upstreamConfig struct {
	// Announcer is Sweeping or PerKey.
	Announcer string
	DataDir   string
	Bootstrap string
	// Workers is SweepingProvider's worker count.
	Workers int
}

// provideFunc provides one batch of keys through some interface.
type provideFunc func(ctx context.Context, keys []multihash.Multihash) error

// serveUpstream runs an upstream announcer without resource limits, behind the
// ready line and the provide endpoint of "keysweep serve". It returns only on
// failure, and the process must then exit.
func serveUpstream(ctx context.Context, config upstreamConfig) error {
	router, err := joinNetwork(ctx, config.Bootstrap)
	if err != nil {
		return err
	}
	provide := newPerKeyProvider(router)
	if config.Announcer == Sweeping {
		if provide, err = newSweepingProvider(ctx, router, config); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", loopbackAPI)
	if err != nil {
		return err
	}
	fmt.Printf(readyFormat+"\n", "http://"+listener.Addr().String(), router.PeerID())
	return http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		keys, err := keyinput.CollectKeys(keyinput.ReadLines(request.Body))
		if err == nil {
			err = provide(request.Context(), keys)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprint(writer, "{}")
	}))
}

// joinNetwork returns a DHT client with a refreshed routing table.
func joinNetwork(ctx context.Context, bootstrapAddr string) (*dht.IpfsDHT, error) {
	bootstrap, err := peer.AddrInfoFromString(bootstrapAddr)
	if err != nil {
		return nil, err
	}
	h, err := libp2p.New(libp2p.ListenAddrStrings(loopbackListen), libp2p.DisableMetrics(),
		libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.ConnectionManager(connmgr.NullConnMgr{}))
	if err != nil {
		return nil, err
	}
	router, err := dht.New(h, dht.Mode(dht.ModeClient), dht.BootstrapPeers(*bootstrap))
	if err != nil {
		return nil, err
	}
	if err := h.Connect(ctx, *bootstrap); err != nil {
		return nil, err
	}
	if _, err := router.RoutingTable().TryAddPeer(bootstrap.ID, true, false); err != nil {
		return nil, err
	}
	return router, <-router.ForceRefresh()
}

func newPerKeyProvider(router *dht.IpfsDHT) provideFunc {
	return func(ctx context.Context, keys []multihash.Multihash) error {
		var group errgroup.Group
		group.SetLimit(perKeyConcurrency)
		for _, key := range keys {
			group.Go(func() error { return router.Provide(ctx, cid.NewCidV1(cid.Raw, key), true) })
		}
		return group.Wait()
	}
}

func newSweepingProvider(ctx context.Context, router *dht.IpfsDHT, config upstreamConfig) (provideFunc, error) {
	datastore, err := pebbleds.NewDatastore(config.DataDir)
	if err != nil {
		return nil, err
	}
	keys, err := keystore.NewKeystore(datastore)
	if err != nil {
		return nil, err
	}
	sweeper, err := provider.New(
		provider.WithHost(router.Host()), provider.WithRouter(router), provider.WithMessageSender(router.MessageSender()),
		provider.WithSelfAddrs(router.Host().Addrs), provider.WithKeystore(keys),
		provider.WithMaxWorkers(config.Workers), provider.WithDedicatedPeriodicWorkers(0),
		provider.WithSkipBootstrapReprovide(true), // Otherwise it sends every key twice.
	)
	if err != nil {
		return nil, err
	}
	// Keys provided before it has measured its prefix length would wait for their region's slot.
	for ; ; time.Sleep(observationPeriod) {
		if stats, err := sweeper.Stats(ctx); err != nil {
			return nil, err
		} else if stats.Schedule.AvgPrefixLength >= 0 {
			break
		}
	}
	return func(_ context.Context, keys []multihash.Multihash) error {
		return sweeper.StartProviding(false, keys...)
	}, nil
}

// describeUpstream returns the version of go-libp2p-kad-dht in this executable.
func describeUpstream() string {
	build, _ := debug.ReadBuildInfo()
	for _, module := range build.Deps {
		if module.Path == upstreamModule && module.Replace != nil {
			return module.Version + " corrected"
		} else if module.Path == upstreamModule {
			return module.Version + " as shipped"
		}
	}
	return "unknown version"
}
