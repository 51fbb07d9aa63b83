package kubo

import (
	"errors"
	"path/filepath"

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
	"github.com/multiformats/go-multihash"
	"go.uber.org/fx"

	"github.com/keysweep/keysweep/adapter"
)

// replaceProvider substitutes every value that Kubo's sweeping and legacy
// provider constructors return. fx then never calls those constructors, so
// their state in the repository stays untouched.
func replaceProvider() fx.Option {
	return fx.Decorate(newDHTProvider, newUnusedKeystore, provider.NewNoopProvider, redirectKeyProvider, observeDeletes)
}

// dhtProvider is Kubo's provider interface on keysweep.
type dhtProvider struct {
	*adapter.Provider
	announcer *dualAnnouncer
}

// ProvideOnce saves keys. The next sync removes those that are outside Provide.Strategy.
func (p *dhtProvider) ProvideOnce(keys ...multihash.Multihash) error {
	return p.StartProviding(false, keys...)
}

// RefreshSchedule does nothing, because every saved key is scheduled.
func (*dhtProvider) RefreshSchedule() error { return nil }

type providerInput struct {
	fx.In
	Lifecycle fx.Lifecycle
	Repo      repo.Repo
	Config    *config.Config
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
	announcerConfig, err := newAnnouncerConfig(input.Config)
	if err != nil {
		return nil, err
	}
	announcerConfig.DataDir = filepath.Join(input.Repo.Path(), pluginName)
	bootstrapPeers, err := input.Config.BootstrapPeersWithAutoConf()
	if err != nil {
		return nil, err
	}
	announcer, err := openDualAnnouncer(input.Host, announcerConfig, newNetworkSelector(input.DHT, bootstrapPeers))
	if err != nil {
		return nil, err
	}
	// Stop hooks run in reverse order: this one follows those of the blockstore's writers and precedes the host's.
	input.Lifecycle.Append(fx.StopHook(announcer.Close))
	return &dhtProvider{adapter.New(announcer, logger), announcer}, nil
}

// newUnusedKeystore returns the in-memory keystore on which the hooks of Kubo's sweeping provider operate.
func newUnusedKeystore() (*keystore.ResettableKeystore, error) {
	return keystore.NewResettableKeystore(dssync.MutexWrap(datastore.NewMapDatastore()))
}

type keyProviderInput struct {
	fx.In
	Lifecycle fx.Lifecycle
	Provider  node.DHTProvider
	// KeyProvider lists the keys of Provide.Strategy. It is nil for an offline node.
	KeyProvider provider.KeyChanFunc `optional:"true"`
}

// redirectKeyProvider gives the strategy's keys to keysweep, and an empty listing to Kubo's own hooks.
func redirectKeyProvider(input keyProviderInput) provider.KeyChanFunc {
	if active, ok := input.Provider.(*dhtProvider); ok {
		input.Lifecycle.Append(fx.StartStopHook(func() { active.SetKeyProvider(input.KeyProvider) }, active.Close))
	}
	return provider.NewConcatProvider()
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
