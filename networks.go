package keysweep

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/node/engine"
	"github.com/keysweep/keysweep/internal/node/priority"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

// SecondaryNetwork is a further Kademlia network on which every key is announced, such as a LAN DHT.
type SecondaryNetwork struct {
	// Protocol is the network's Kademlia protocol ID.
	Protocol protocol.ID
	// BootstrapFunc is Config.BootstrapFunc for this network. It is required, and may return no peers.
	BootstrapFunc func() []peer.AddrInfo
}

func (c Config) validateSecondaryNetworks() error {
	protocols := []protocol.ID{c.Protocol}
	for index, secondary := range c.SecondaryNetworks {
		if !strings.HasPrefix(string(secondary.Protocol), "/") || slices.Contains(protocols, secondary.Protocol) {
			return fmt.Errorf(`invalid config: SecondaryNetworks[%d].Protocol is %q, must be unique and start with "/"`, index, secondary.Protocol)
		}
		if secondary.BootstrapFunc == nil {
			return fmt.Errorf("invalid config: SecondaryNetworks[%d].BootstrapFunc is nil, must be set", index)
		}
		protocols = append(protocols, secondary.Protocol)
	}
	return nil
}

func (c Config) listBootstrapPeers() []peer.AddrInfo {
	if c.BootstrapFunc == nil {
		return c.Bootstrap
	}
	return slices.Concat(c.Bootstrap, c.BootstrapFunc())
}

// overlay is the engine and the transport of one Kademlia network.
type overlay struct {
	protocol protocol.ID
	engine   *engine.Engine
	network  transport.Network
}

// getPrimary returns the overlay that admission and reports describe: the first that has had a live peer. It stays
// primary when it goes offline, also after a restart within the TTL, so that a secondary network does not hide the outage.
func (a *Announcer) getPrimary() overlay {
	return a.overlays[max(0, slices.IndexFunc(a.overlays, func(o overlay) bool { return o.engine.HasBeenOnline() }))]
}

// Protocol returns the network that Stats, Regions, KeyStatus and Verify describe, and whose capacity
// limits Provide. It is Config.Protocol, unless only a secondary network has had a live peer.
func (a *Announcer) Protocol() protocol.ID { return a.getPrimary().protocol }

// startOverlays starts announcing on Config.Protocol and on each secondary network.
func (a *Announcer) startOverlays(parts engine.Parts) error {
	first := engine.Config{Protocol: a.config.Protocol, Network: parts.Transport, Bootstrap: a.config.listBootstrapPeers, Logger: a.config.Logger}
	if parts.Host == nil {
		err := a.startGuard(parts, nil, nil)
		if err == nil {
			a.startOverlay(parts, first)
		}
		return err
	}
	wireConfig := buildWireConfig(a.config, a.scheduler)
	wireConfig.CheckWrite = a.checkOwnership
	wireConfig.SavedKeys = engine.SavedKeys{Store: a.store, Scheduler: a.scheduler}
	network, err := wire.New(parts.Host, wireConfig)
	if err != nil {
		return fmt.Errorf("create network: %w", err)
	}
	// The engine starts after the guard, whose first lookup waits for the restored peer table.
	started := make(chan struct{})
	defer close(started)
	listSeeds := func(position keyspace.Position) (live, bootstrap []peer.AddrInfo, isFailed func(peer.ID) bool) {
		<-started
		live, bootstrap = a.overlays[0].engine.ListSeeds(position)
		return live, bootstrap, a.overlays[0].engine.IsPeerFailed
	}
	if err := a.startGuard(parts, network, listSeeds); err != nil {
		return errors.Join(err, network.Close())
	}
	first.Network = network
	a.startOverlay(parts, first)
	for _, secondary := range a.config.SecondaryNetworks {
		a.startOverlay(parts, engine.Config{
			Protocol:        secondary.Protocol,
			LedgerNamespace: string(secondary.Protocol),
			Network:         network.AddProtocol(secondary.Protocol, secondary.BootstrapFunc),
			Bootstrap:       secondary.BootstrapFunc,
			Logger:          a.config.Logger.With("protocol", secondary.Protocol),
		})
	}
	return nil
}

// startOverlay completes config with what all networks share, and starts its engine.
func (a *Announcer) startOverlay(parts engine.Parts, config engine.Config) {
	config.Planner = planner.Config{
		Self:      parts.Self,
		Interval:  a.config.Interval,
		Grace:     a.config.Grace(),
		RecordTTL: a.config.RecordTTL,
		Seed:      cmp.Or(parts.Seed, rand.Uint64()),
	}
	config.Store, config.Scheduler, config.Now, config.Admission = a.store, a.scheduler, parts.Now, &a.admission
	network := config.Network
	config.Scopes, _ = network.(transport.ScopeKeeper)
	config.Routes, _ = network.(transport.RouteChecker)
	config.Network = a.guard.GateNetwork(network)
	if a.mayAnnounce != nil {
		config.Network = delayedNetwork{config.Network, a.mayAnnounce}
	}
	a.overlays = append(a.overlays, overlay{config.Protocol, engine.Start(config), network})
}

// closeOverlays stops every engine, and then closes the connections, which the first transport owns.
func (a *Announcer) closeOverlays() (err error) {
	for _, o := range a.overlays {
		err = errors.Join(err, o.engine.Close())
	}
	return errors.Join(err, a.overlays[0].network.Close())
}

func buildWireConfig(config Config, scheduler *priority.Scheduler) wire.Config {
	return wire.Config{
		Protocol:       config.Protocol,
		AnnounceAddrs:  config.AnnounceAddrs,
		Bootstrap:      config.listBootstrapPeers,
		Resolver:       config.Resolver,
		MaxConnections: config.MaxConnections,
		MaxDialRate:    config.MaxDialRate,
		MaxBandwidth:   config.MaxBandwidth,
		DialTimeout:    config.DialTimeout,
		RPCTimeout:     config.RPCTimeout,
		IdleTimeout:    min(config.Interval/100, 5*time.Second),
		ProgressPeriod: min(config.Grace()/120, config.RPCTimeout),
		YieldDial:      func() { scheduler.Yield(priority.Dial) },
		Logger:         config.Logger,
	}
}
