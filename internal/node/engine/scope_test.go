package engine_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/engine"
)

// scopedNetwork is a fakeNetwork that records the visited peers and the anchors, and can cut off a prefix.
type scopedNetwork struct {
	*fakeNetwork
	visited     map[peer.ID]bool
	anchors     []peer.ID
	unreachable *keyspace.Prefix
}

func (n *scopedNetwork) Retain(anchors []peer.ID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.anchors = anchors
}

func (n *scopedNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	n.mutex.Lock()
	n.visited[target.ID] = true
	isUnreachable := n.unreachable != nil && n.unreachable.Contains(keyspace.Locate([]byte(target.ID)))
	n.mutex.Unlock()
	if isUnreachable {
		hooks.Admitted(true)
		return nil, errors.Join(errors.New("connection refused"), waitFor(ctx, roundTripTime))
	}
	return n.fakeNetwork.Open(ctx, target, hooks)
}

const scopedPeerCount = 400

// newScopedConfig returns an engine that has the keys of one eighth of the keyspace, and bootstraps from outside it.
func newScopedConfig(t *testing.T, containsSelf bool) (engine.Config, *scopedNetwork, [][]byte) {
	config, fake := newConfig(t)
	for _, id := range hashValues(t, "further peer", scopedPeerCount-peerCount) {
		fake.peers, fake.records[peer.ID(id)] = append(fake.peers, peer.AddrInfo{ID: peer.ID(id), Addrs: fake.addrs}), map[string]bool{}
	}
	position := keyspace.Locate([]byte(config.Planner.Self))
	if !containsSelf {
		position = ^position
	}
	scope, network := keyspace.NewPrefix(position, 3), &scopedNetwork{fakeNetwork: fake, visited: map[peer.ID]bool{}}
	config.Planner.Scope, config.Network = scope, network
	bootstrap := fake.findClosest(keyspace.NewPrefix(position^1<<30, 3).FindKey())[:1]
	config.Bootstrap = func() []peer.AddrInfo { return bootstrap }
	keys := slices.DeleteFunc(hashValues(t, "key", 4000), func(key []byte) bool { return !scope.Contains(keyspace.Locate(key)) })
	require.NoError(t, getStore(config).Put(t.Context(), keys))
	return config, network, keys
}

func TestScopedEngineVisitsOnlyItsPartOfTheNetwork(t *testing.T) {
	for name, containsSelf := range map[string]bool{"with its own ID": true, "without its own ID": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, network, keys := newScopedConfig(t, containsSelf)
				e := startWithFeed(config)
				time.Sleep(time.Hour)
				report := e.GetReport()
				require.NoError(t, e.Close())
				require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(keys...))
				require.Less(t, len(network.visited), scopedPeerCount/5)
				require.Equal(t, containsSelf, len(network.anchors) > 0)
				require.InEpsilon(t, scopedPeerCount, report.EstimatedSize, 0.35)
				require.NotEmpty(t, report.Regions)
				for _, region := range report.Regions {
					require.True(t, region.Prefix.Length >= 3 && config.Planner.Scope.Contains(region.Prefix.Start), region.Prefix)
				}
			})
		})
	}
}

func TestUnreachableScopeIsNoOutageOfTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, keys := newScopedConfig(t, false)
		e := startEngine(t, config)
		time.Sleep(time.Hour)
		network.mutex.Lock()
		network.unreachable = &config.Planner.Scope
		network.peers = slices.DeleteFunc(slices.Clone(network.peers), func(info peer.AddrInfo) bool {
			return network.unreachable.Contains(keyspace.Locate([]byte(info.ID)))
		})
		network.mutex.Unlock()
		time.Sleep(config.Planner.Grace * 2)
		require.True(t, e.GetReport().Online)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(keys...))
	})
}
