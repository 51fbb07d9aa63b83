package node

import (
	"cmp"
	"context"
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
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/replication/ownership"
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
func (n *Node) getPrimary() overlay {
	return n.overlays[max(0, slices.IndexFunc(n.overlays, func(o overlay) bool { return o.engine.HasBeenOnline() }))]
}

// Protocol returns the network that Stats, Regions, KeyStatus and Verify describe, and whose capacity limits Provide.
func (n *Node) Protocol() protocol.ID { return n.getPrimary().protocol }

// startOverlays starts announcing on Config.Protocol and on each secondary network.
func (n *Node) startOverlays(options Options) error {
	first := engine.Config{Protocol: n.config.Protocol, Network: options.Virtual.Transport, Bootstrap: n.config.listBootstrapPeers, Logger: n.config.Logger}
	if options.Host == nil {
		err := n.startGuard(options, nil, nil)
		if err == nil {
			n.startOverlay(options, first)
		}
		return err
	}
	wireConfig := buildWireConfig(n.config, n.resources.pools)
	wireConfig.CheckWrite, wireConfig.Scope = func() error { return n.guard.Check(ownership.ActionSend) }, n.scope
	wireConfig.SavedKeys = engine.SavedKeys{Keys: n.store, Scheduler: n.scheduler}
	network, err := wire.New(options.Host, wireConfig)
	if err != nil {
		return fmt.Errorf("create network: %w", err)
	}
	var secondaries []engine.Config
	for _, secondary := range n.config.SecondaryNetworks {
		wireConfig.Protocol, wireConfig.Bootstrap = secondary.Protocol, secondary.BootstrapFunc
		added, err := wire.New(options.Host, wireConfig)
		if err != nil {
			return fmt.Errorf("create network %s: %w", secondary.Protocol, err)
		}
		secondaries = append(secondaries, engine.Config{
			Protocol: secondary.Protocol, LedgerNamespace: string(secondary.Protocol), Network: added,
			Bootstrap: secondary.BootstrapFunc, Logger: n.config.Logger.With("protocol", secondary.Protocol),
		})
	}
	// The engine starts after the guard, whose first lookup waits for the restored peer table.
	started := make(chan struct{})
	defer close(started)
	listSeeds := func(position keyspace.Position) (live, bootstrap []peer.AddrInfo, isFailed func(peer.ID) bool) {
		<-started
		live, bootstrap = n.overlays[0].engine.ListSeeds(position)
		return live, bootstrap, n.overlays[0].engine.IsPeerFailed
	}
	if err := n.startGuard(options, network, listSeeds); err != nil {
		return errors.Join(err, network.Close())
	}
	first.Network = network
	n.startOverlay(options, first)
	for _, secondary := range secondaries {
		n.startOverlay(options, secondary)
	}
	return nil
}

// startOverlay completes config with what all networks share, and starts its engine.
func (n *Node) startOverlay(options Options, config engine.Config) {
	config.Planner = planner.Config{
		Self:      n.self,
		Scope:     n.scope,
		Interval:  n.config.Interval,
		Grace:     n.config.Grace(),
		RecordTTL: n.config.RecordTTL,
		Link:      n.resources.getLink(config.Protocol, n.config.Grace()),
		Seed:      cmp.Or(options.Virtual.Seed, rand.Uint64()),
	}
	config.Keys, config.Changes, config.Checkpoints = n.store, n.store.Subscribe(), n.store
	config.Scheduler, config.Now, config.Admission = n.scheduler, options.Now, n.admission
	config.LockClock = options.Virtual.LockClock
	network := config.Network
	config.Scopes, _ = network.(transport.ScopeKeeper)
	config.Routes, _ = network.(transport.RouteChecker)
	config.Network = gatedNetwork{network, n}
	n.overlays = append(n.overlays, overlay{config.Protocol, engine.Start(config), network})
}

// gatedNetwork is a network whose Open waits until the node may send, and whose Usage has only the node's share of the dial rate.
type gatedNetwork struct {
	transport.Network
	node *Node
}

func (s gatedNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	if err := s.node.guard.Wait(ctx, ownership.ActionSend); err != nil {
		return nil, err
	}
	return s.Network.Open(ctx, target, hooks)
}

func (s gatedNetwork) Usage() transport.Usage {
	usage := s.Network.Usage()
	usage.DialRate *= s.node.resources.getDialShare(s.node)
	return usage
}

// closeOverlays stops every engine and its transport.
func (n *Node) closeOverlays() (err error) {
	for _, o := range n.overlays {
		err = errors.Join(err, o.engine.Close(), o.network.Close())
	}
	return err
}

func buildWireConfig(config Config, pools *wire.Pools) wire.Config {
	return wire.Config{
		Protocol:       config.Protocol,
		AnnounceAddrs:  config.AnnounceAddrs,
		Bootstrap:      config.listBootstrapPeers,
		Resolver:       config.Resolver,
		Pools:          pools,
		DialTimeout:    config.DialTimeout,
		RPCTimeout:     config.RPCTimeout,
		IdleTimeout:    min(config.Interval/100, 5*time.Second),
		ProgressPeriod: min(config.Grace()/120, config.RPCTimeout),
		Logger:         config.Logger,
	}
}
