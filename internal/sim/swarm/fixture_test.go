package swarm_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/nodehost"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/memory"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

const (
	// keyCount exceeds the write buffer of a stock server.
	keyCount       = 300
	maxConnections = 3
	longTimeout    = 30 * time.Second
	shortTimeout   = 50 * time.Millisecond
)

// fixture is a swarm, one node's network, and a live peer that is not a bootstrap peer.
type fixture struct {
	*swarm.Swarm
	t          *testing.T
	node       peer.ID
	network    transport.Network
	target     swarm.Member
	keys       [][]byte
	population swarm.Population
}

// runOnEachBackend runs test in memory and on each kind of peer on sockets, which must all behave alike.
func runOnEachBackend(t *testing.T, population swarm.Population, test func(*testing.T, *fixture)) {
	config := swarmtest.NewConfig(population)
	config.LogReceipts, config.Compression = true, 1000
	runConfigOnEachBackend(t, config, test)
}

func runConfigOnEachBackend(t *testing.T, baseConfig swarm.Config, test func(*testing.T, *fixture)) {
	for _, backend := range []struct {
		name                  string
		inMemory              bool
		kind                  swarm.Kind
		batchShare, quicShare float64
	}{
		{name: "memory", inMemory: true},
		{name: "memory batch", inMemory: true, batchShare: 1},
		{name: "stock"},
		{name: "stock QUIC", quicShare: 1},
		{name: "lightweight", kind: swarm.KindLightweight},
		{name: "batch", batchShare: 1},
	} {
		config := baseConfig
		config.Population.Kind, config.Population.BatchShare, config.Population.QUICShare = backend.kind, backend.batchShare, backend.quicShare
		t.Run(backend.name, func(t *testing.T) {
			t.Parallel()
			if backend.inMemory {
				synctest.Test(t, func(t *testing.T) { test(t, newMemoryFixture(t, config)) })
			} else {
				test(t, newSocketFixture(t, config))
			}
		})
	}
}

func newFixture(t *testing.T, config swarm.Config, shard swarm.Shard) *fixture {
	peers, err := swarm.New(t.Context(), config, shard)
	require.NoError(t, err)
	f := &fixture{Swarm: peers, t: t, population: config.Population}
	for _, member := range peers.ListMembers() {
		if member.Live {
			f.target = member
		}
	}
	for _, key := range swarmtest.MakeKeys(keyCount) {
		f.keys = append(f.keys, key)
	}
	return f
}

func newMemoryFixture(t *testing.T, config swarm.Config) *fixture {
	shard, err := memory.NewShard(config)
	swarmtest.CloseOnCleanup(t, shard, err)
	f := newFixture(t, config, shard)
	f.node = peer.ID(f.keys[0])
	f.network = shard.NewNetwork(f.node, wire.Config{
		MaxConnections: maxConnections, MaxDialRate: 1000,
		DialTimeout: longTimeout, RPCTimeout: longTimeout, IdleTimeout: longTimeout,
	})
	swarmtest.CloseOnCleanup(t, f.network, nil)
	return f
}

func newSocketFixture(t *testing.T, config swarm.Config) *fixture {
	shard, err := sockets.NewShard(config, sockets.Options{})
	swarmtest.CloseOnCleanup(t, shard, err)
	f := newFixture(t, config, shard)
	identity, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(t, err)
	h, err := nodehost.New(nodehost.Config{
		Identity: identity, ListenAddrs: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")},
		MaxConnections: maxConnections + 1, DialTimeout: longTimeout,
	})
	swarmtest.CloseOnCleanup(t, h, err)
	f.node = h.ID()
	f.network, err = wire.New(h, wire.Config{
		Protocol: swarm.Protocol, Bootstrap: f.Bootstrap, MaxConnections: maxConnections + 1, MaxDialRate: 1000,
		DialTimeout: longTimeout, RPCTimeout: longTimeout, IdleTimeout: longTimeout,
	})
	swarmtest.CloseOnCleanup(t, f.network, err)
	return f
}

func (f *fixture) openSession(member swarm.Member) transport.Session {
	session, err := f.network.Open(f.t.Context(), swarmtest.GetAddrInfo(member), transport.Hooks{})
	require.NoError(f.t, err)
	f.t.Cleanup(session.Close)
	return session
}

func (f *fixture) visitPeer(ctx context.Context, info peer.AddrInfo, use func(transport.Session) error) error {
	session, err := f.network.Open(ctx, info, transport.Hooks{})
	if err != nil {
		return err
	}
	defer session.Close()
	return use(session)
}

func (f *fixture) queryPeer(ctx context.Context, info peer.AddrInfo) error {
	return f.visitPeer(ctx, info, func(session transport.Session) error {
		_, err := session.FindNode(ctx, f.keys[0])
		return err
	})
}

func (f *fixture) announceKeys(ctx context.Context) error {
	return f.visitPeer(ctx, swarmtest.GetAddrInfo(f.target), func(session transport.Session) error { return session.Announce(ctx, &keySource{keys: f.keys}) })
}

func (f *fixture) requireTimeout(info peer.AddrInfo) {
	ctx, cancel := context.WithTimeout(f.t.Context(), shortTimeout)
	defer cancel()
	require.Error(f.t, f.queryPeer(ctx, info))
	deadline, _ := ctx.Deadline()
	require.False(f.t, time.Now().Before(deadline), "the query failed before its timeout")
}

func (f *fixture) countRecords() int {
	held, err := f.ReadRecords(f.t.Context(), []swarm.RecordQuery{{Peer: f.target.Index, Node: f.node, Keys: f.keys}})
	require.NoError(f.t, err)
	return len(slices.DeleteFunc(held[0], func(isHeld bool) bool { return !isHeld }))
}

func (f *fixture) observeTraffic() swarm.Observation {
	observation, err := f.Observe(f.t.Context())
	require.NoError(f.t, err)
	return observation
}

// waitUntil polls condition on the test's goroutine, so that it may use require.
func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(longTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "condition is false after %v", longTimeout)
	}
}

// keySource implements transport.KeySource.
type keySource struct {
	keys        [][]byte
	firstReadAt time.Time
}

func (s *keySource) ReadKeys(after []byte, limit int) ([][]byte, error) {
	if s.firstReadAt.IsZero() {
		s.firstReadAt = time.Now()
	}
	rest := s.keys[1+slices.IndexFunc(s.keys, func(key []byte) bool { return bytes.Equal(key, after) }):]
	return rest[:min(limit, len(rest))], nil
}

func (s *keySource) Acknowledge([]byte, int) {}
