package engine_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// networkPair reaches the peers of two networks that do not know each other.
type networkPair struct {
	*fakeNetwork
	other *fakeNetwork
}

func (n networkPair) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	if n.other.records[target.ID] != nil {
		return n.other.Open(ctx, target, hooks)
	}
	return n.fakeNetwork.Open(ctx, target, hooks)
}

func TestNewBootstrapPeersDecideWhichSavedPeersAreUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, first := newConfig(t)
		second := &fakeNetwork{records: map[peer.ID]map[string]bool{}}
		for _, id := range hashValues(t, "other peer", peerCount) {
			second.peers, second.records[peer.ID(id)] = append(second.peers, peer.AddrInfo{ID: peer.ID(id), Addrs: first.addrs}), map[string]bool{}
		}
		config.Network = networkPair{first, second}
		keys := saveKeys(t, config, "key", 100)
		runWithBootstrap := func(bootstrap peer.AddrInfo, duration time.Duration) {
			config.Bootstrap = func() []peer.AddrInfo { return []peer.AddrInfo{bootstrap} }
			runEngine(t, config, duration)
		}
		runWithBootstrap(first.peers[0], time.Minute)

		runWithBootstrap(second.peers[0], time.Millisecond)
		runWithBootstrap(second.peers[0], 10*time.Minute)
		require.GreaterOrEqual(t, second.countMinHolders(keys...), keyspace.FindableCount)

		// The saved peers of the first network do not make it the current one.
		keys = saveKeys(t, config, "later key", 100)
		runWithBootstrap(first.peers[1], 10*time.Minute)
		require.GreaterOrEqual(t, first.countMinHolders(keys...), keyspace.FindableCount)
	})
}

// faultyNetwork can go offline, report dials of other users, and delay Usage.
type faultyNetwork struct {
	*fakeNetwork
	isOffline  atomic.Bool
	dialCount  atomic.Uint64
	usageDelay atomic.Int64
}

func (n *faultyNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	if n.dialCount.Add(1); n.isOffline.Load() {
		hooks.NotifyAdmitted(true)
		return nil, errors.New("no route")
	}
	return n.fakeNetwork.Open(ctx, target, hooks)
}

func (n *faultyNetwork) Usage() transport.Usage {
	time.Sleep(time.Duration(n.usageDelay.Swap(0)))
	usage := n.fakeNetwork.Usage()
	usage.Dials = n.dialCount.Load()
	return usage
}

func TestUnansweredDialsOfOtherUsersRevealAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, peers := newConfig(t)
		network := &faultyNetwork{fakeNetwork: peers}
		config.Network = network
		e := startEngine(t, config)
		time.Sleep(time.Minute)
		network.isOffline.Store(true)
		network.dialCount.Add(20)
		time.Sleep(40 * time.Second)
		require.False(t, e.GetReport().Online, "the node is online after 20 dials without an answer")
	})
}

func TestOutdatedReportIsNotReturnedForASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, peers := newConfig(t)
		network := &faultyNetwork{fakeNetwork: peers}
		config.Network = network
		e := startEngine(t, config)
		require.False(t, e.GetReport().Online)
		time.Sleep(22 * time.Second)
		network.usageDelay.Store(int64(200 * time.Millisecond))
		require.True(t, e.GetReport().Online)
	})
}
