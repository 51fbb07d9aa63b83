package kubo

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/provider"
	"github.com/ipfs/go-datastore"
	dssync "github.com/ipfs/go-datastore/sync"
	"github.com/ipfs/kubo/config"
	"github.com/ipfs/kubo/core/node"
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

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/adapter"
)

// replaceProvider substitutes every value that Kubo's sweeping and legacy
// provider constructors return. fx then never calls those constructors, so
// their state in the repository stays untouched.
func replaceProvider() fx.Option {
	return fx.Options(
		fx.Decorate(newDHTProvider, newUnusedKeystore, provider.NewNoopProvider, newEmptyKeyProvider, observeDeletes),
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
		if err := p.announcer.checkAllowed(context.Background(), key); err != nil {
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
	// Blocker is nil if content blocking is disabled.
	Blocker *nopfs.Blocker `optional:"true"`
	// These are nil for an offline node.
	Host   host.Host       `optional:"true"`
	Router routing.Routing `optional:"true" name:"initialrouting"`
	DHT    *dual.DHT       `optional:"true"`
}

func newDHTProvider(input providerInput) (node.DHTProvider, error) {
	if _, routingDisabled := input.Router.(routinghelpers.Null); routingDisabled || input.Host == nil {
		return &node.NoopProvider{}, nil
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
	if err := prepareDataDir(announcerConfig.DataDir, input.Config); err != nil {
		return nil, newStartError(announcerConfig.DataDir, err)
	}
	announcer := &blockAnnouncer{denylists: denylists{input.Blocker}}
	if announcer.Announcer, err = keysweep.New(input.Host, announcerConfig); err != nil {
		return nil, newStartError(announcerConfig.DataDir, err)
	}
	// Stop hooks run in reverse order: this one follows those of the blockstore's writers and precedes the host's.
	input.Lifecycle.Append(fx.StopHook(announcer.Close))
	if !input.Config.Provide.DHT.ResumeEnabled.WithDefault(config.DefaultProvideDHTResumeEnabled) {
		// A stale node sends nothing, but must start so that a sync can heal it.
		if err := announcer.ResendAll(context.Background()); err != nil && !errors.Is(err, keysweep.ErrStale) {
			return nil, errors.Join(err, announcer.Close())
		}
	}
	return &dhtProvider{adapter.New(announcer, logger), announcer, pluginSettings}, nil
}

// newStartError does not wrap err, because Kubo prints only the innermost wrapped error.
func newStartError(dataDir string, err error) error {
	message := "start the keysweep plugin: " + err.Error()
	if errors.Is(err, keysweep.ErrCorrupt) {
		message += "; run `keysweep repair " + dataDir + "`, or delete that directory and with it all denials"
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
func startServices(lifecycle fx.Lifecycle, nodeProvider node.DHTProvider, lister strategyLister) error {
	active, ok := nodeProvider.(*dhtProvider)
	if !ok {
		return nil
	}
	lifecycle.Append(fx.StartStopHook(func() { active.SetKeySource(lister.listKeys) }, active.Close))
	serveAPI(lifecycle, active)
	return exportMetrics(lifecycle, active)
}

// observeDeletes wraps the blockstore that `ipfs repo gc` and `ipfs block rm` use.
func observeDeletes(lifecycle fx.Lifecycle, blocks blockstore.GCBlockstore, nodeProvider node.DHTProvider) blockstore.GCBlockstore {
	active, ok := nodeProvider.(*dhtProvider)
	if !ok {
		return blocks
	}
	observed := newRemovingBlockstore(blocks, active.announcer.RemoveAbsent)
	lifecycle.Append(fx.StopHook(observed.Close))
	return observed
}
