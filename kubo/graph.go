package kubo

import (
	"context"
	"errors"
	"path/filepath"
	"sync"

	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/provider"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	dssync "github.com/ipfs/go-datastore/sync"
	"github.com/ipfs/kubo/config"
	kubonode "github.com/ipfs/kubo/core/node"
	"github.com/ipfs/kubo/repo"
	"github.com/libp2p/go-libp2p-kad-dht/dual"
	"github.com/libp2p/go-libp2p-kad-dht/provider/keystore"
	routinghelpers "github.com/libp2p/go-libp2p-routing-helpers"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	madns "github.com/multiformats/go-multiaddr-dns"
	"github.com/multiformats/go-multihash"
	"go.uber.org/fx"

	"github.com/keysweep/keysweep/adapter"
	"github.com/keysweep/keysweep/internal/node"
)

// replaceProvider substitutes every value that Kubo's sweeping and legacy
// provider constructors return. fx then never calls those constructors, so
// their state in the repository stays untouched.
func replaceProvider() fx.Option {
	return fx.Options(
		fx.Provide(newCheckedSyncMarker, newRepinTracker, newFormerRoots, newMFSRootReader, newDenylists),
		fx.Decorate(shareHost, newDHTProvider, newUnusedKeystore, provider.NewNoopProvider, newEmptyKeyProvider, observeDeletes, wrapPinner, wrapDAGService),
		fx.Invoke(startServices),
	)
}

// dhtProvider is Kubo's provider interface on keysweep.
type dhtProvider struct {
	*adapter.Provider
	announcer *blockAnnouncer
	settings  settings
}

// ProvideOnce saves keys, and sends the saved ones again. The next sync removes those that are outside Provide.Strategy.
func (p *dhtProvider) ProvideOnce(keys ...multihash.Multihash) error {
	for _, key := range keys {
		// Kubo would print that the key is queued.
		if err := p.announcer.checkAllowed(context.Background(), cid.NewCidV1(cid.Raw, key)); err != nil {
			return err
		}
	}
	return p.StartProviding(true, keys...)
}

// RefreshSchedule does nothing, because every saved key is scheduled.
func (*dhtProvider) RefreshSchedule() error { return nil }

type providerInput struct {
	fx.In
	Lifecycle fx.Lifecycle
	Repo      repo.Repo
	Config    *config.Config
	Resolver  *madns.Resolver
	Marker    *syncMarker
	Denylists denylists
	// These are nil for an offline node.
	Host   host.Host       `optional:"true"`
	Router routing.Routing `optional:"true" name:"initialrouting"`
	DHT    *dual.DHT       `optional:"true"`
}

func newDHTProvider(input providerInput) (kubonode.DHTProvider, error) {
	if _, routingDisabled := input.Router.(routinghelpers.Null); routingDisabled || input.Host == nil {
		return &kubonode.NoopProvider{}, nil
	}
	if input.DHT == nil {
		return nil, errors.New("the keysweep plugin cannot use the router that --routing selects: set Routing.Type instead")
	}
	pluginSettings, err := parseSettings(input.Config.Plugins.Plugins[pluginName].Config)
	if err != nil {
		return nil, newSettingsError(err)
	}
	announcerConfig := newAnnouncerConfig(input.Config, pluginSettings)
	announcerConfig.DataDir = filepath.Join(input.Repo.Path(), pluginName)
	announcerConfig.Resolver = swarm.ResolverFromMaDNS{Resolver: input.Resolver}
	configureNetworks(&announcerConfig, input.DHT)
	announcer, err := openAnnouncer(input, announcerConfig)
	if err != nil {
		return nil, newStartError(announcerConfig.DataDir, err)
	}
	// Stop hooks run in reverse order: this one follows those of the blockstore's writers and precedes the host's.
	input.Lifecycle.Append(fx.StopHook(announcer.Close))
	if !input.Config.Provide.DHT.ResumeEnabled.WithDefault(config.DefaultProvideDHTResumeEnabled) {
		// A stale node sends nothing, but must start so that a sync can heal it. So must one with a full disk.
		if err := announcer.ResendAll(context.Background()); err != nil && !errors.Is(err, node.ErrStale) && !errors.Is(err, node.ErrDiskFull) {
			return nil, errors.Join(err, announcer.Close())
		}
	}
	return &dhtProvider{adapter.New(announcer, logger), announcer, pluginSettings}, nil
}

// newStartError does not wrap err, because Kubo prints only the innermost wrapped error.
func newStartError(dataDir string, err error) error {
	message := "start the keysweep plugin: " + err.Error()
	if errors.Is(err, node.ErrCorrupt) {
		message += "; run `keysweep repair " + dataDir + "`, or delete that directory and with it the denials that " + denialsFile + " lacks"
	}
	return errors.New(message)
}

// newUnusedKeystore returns the in-memory keystore on which the hooks of Kubo's sweeping provider operate.
func newUnusedKeystore() (*keystore.ResettableKeystore, error) {
	return keystore.NewResettableKeystore(dssync.MutexWrap(datastore.NewMapDatastore()))
}

// newEmptyKeyProvider returns the listing on which the hooks of Kubo's own providers operate.
func newEmptyKeyProvider() provider.KeyChanFunc { return provider.NewConcatProvider() }

// startServices gives the strategy's keys to keysweep, and starts its metrics and its API.
// The stop hooks precede those of everything that lister reads.
func startServices(lifecycle fx.Lifecycle, nodeProvider kubonode.DHTProvider, lister strategyLister) error {
	active, ok := nodeProvider.(*dhtProvider)
	if !ok {
		return nil
	}
	var workers sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	lifecycle.Append(fx.StopHook(func() { cancel(); workers.Wait() }))
	lifecycle.Append(fx.StartStopHook(func() {
		workers.Go(func() { runHeartbeat(ctx, lister.Marker) })
		removeShardTimes(lister.Marker)
		active.SetKeySource(active.announcer.newKeySource(lister))
		if active.announcer.isWaitingForSync.Load() {
			workers.Go(func() { active.runFirstSync(ctx, uncachedBlocks{lister.Blocks, lister.Datastore}) })
		}
	}, active.Close))
	serveAPI(lifecycle, active)
	return exportMetrics(lifecycle, active)
}

// runFirstSync runs the sync that announcing waits for. The provider logs a failure and retries.
func (p *dhtProvider) runFirstSync(ctx context.Context, blocks blockstore.Blockstore) {
	switch err := p.Reprovide(ctx); {
	case err == nil:
	case !p.announcer.hasNewStrategy:
		// The keys of deleted blocks can be found without a complete listing.
		if p.announcer.removeAllAbsent(ctx, blocks) == nil {
			p.announcer.startAnnouncing()
		}
	case errors.As(err, new(unreadableBlockError)):
		_ = p.Reprovide(ctx) // The second sync skips a block that is still unreadable.
	}
}

// observeDeletes wraps the blockstore that `ipfs repo gc` and `ipfs block rm` use.
func observeDeletes(lifecycle fx.Lifecycle, blocks blockstore.GCBlockstore, nodeProvider kubonode.DHTProvider, marker *syncMarker, store datastore.Datastore) blockstore.GCBlockstore {
	active, ok := nodeProvider.(*dhtProvider)
	if !ok {
		return markingBlockstore{blocks, marker}
	}
	observed := newRemovingBlockstore(markingBlockstore{blocks, marker}, func(ctx context.Context, blocks blockstore.Blockstore, candidates []cid.Cid) error {
		return active.announcer.RemoveAbsent(ctx, uncachedBlocks{blocks, store}, candidates)
	})
	lifecycle.Append(fx.StopHook(observed.Close))
	return observed
}
