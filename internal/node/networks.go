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

// Protocol returns the network that Stats, Regions, KeyStatus and Verify describe, and whose capacity limits Provide.
func (n *Node) Protocol() protocol.ID { return n.overlays.getPrimary().protocol }

// starter is a node during Open.
type starter struct {
	*Node
	options Options
}

// startOverlays starts announcing on Config.Protocol and on each secondary network.
func (s starter) startOverlays() error {
	first := engine.Config{Protocol: s.config.Protocol, Network: s.options.Virtual.Transport, Bootstrap: s.config.listBootstrapPeers, Logger: s.config.Logger}
	if s.options.Host == nil {
		err := s.startGuard(nil, nil)
		if err == nil {
			s.startOverlay(first)
		}
		return err
	}
	wireConfig := buildWireConfig(s.config, s.resources.pools)
	wireConfig.CheckWrite, wireConfig.Scope = func() error { return s.guard.Check(ownership.ActionSend) }, s.scope
	wireConfig.SavedKeys = engine.SavedKeys{Keys: s.store, Scheduler: s.scheduler}
	network, err := wire.New(s.options.Host, wireConfig)
	if err != nil {
		return fmt.Errorf("create network: %w", err)
	}
	var secondaries []engine.Config
	for _, secondary := range s.config.SecondaryNetworks {
		wireConfig.Protocol, wireConfig.Bootstrap = secondary.Protocol, secondary.BootstrapFunc
		added, err := wire.New(s.options.Host, wireConfig)
		if err != nil {
			return fmt.Errorf("create network %s: %w", secondary.Protocol, err)
		}
		secondaries = append(secondaries, engine.Config{
			Protocol: secondary.Protocol, LedgerNamespace: string(secondary.Protocol), Network: added,
			Bootstrap: secondary.BootstrapFunc, Logger: s.config.Logger.With("protocol", secondary.Protocol),
		})
	}
	// The engine starts after the guard, whose first lookup waits for the restored peer table.
	started := make(chan struct{})
	defer close(started)
	listSeeds := func(position keyspace.Position) (live, bootstrap []peer.AddrInfo, isFailed func(peer.ID) bool) {
		<-started
		live, bootstrap = s.overlays[0].engine.ListSeeds(position)
		return live, bootstrap, s.overlays[0].engine.IsPeerFailed
	}
	if err := s.startGuard(network, listSeeds); err != nil {
		return errors.Join(err, network.Close())
	}
	first.Network = network
	s.startOverlay(first)
	for _, secondary := range secondaries {
		s.startOverlay(secondary)
	}
	return nil
}

// startOverlay completes config with what all networks share, and starts its engine.
func (s starter) startOverlay(config engine.Config) {
	config.Planner = planner.Config{
		Self:      s.self,
		Scope:     s.scope,
		Interval:  s.config.Interval,
		Grace:     s.config.Grace(),
		RecordTTL: s.config.RecordTTL,
		Link:      s.resources.getLink(config.Protocol, s.config.Grace()),
		Seed:      cmp.Or(s.options.Virtual.Seed, rand.Uint64()),
	}
	config.Keys, config.Changes, config.Checkpoints = s.store, s.store.Subscribe(), s.store
	config.Scheduler, config.Now, config.Admission = s.scheduler, s.options.Now, s.admission
	config.LockClock = s.options.Virtual.LockClock
	network := config.Network
	config.Scopes, _ = network.(transport.ScopeKeeper)
	config.Routes, _ = network.(transport.RouteChecker)
	config.Network = gatedNetwork{network, s.Node}
	s.overlays = append(s.overlays, overlay{config.Protocol, engine.Start(config), network})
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
