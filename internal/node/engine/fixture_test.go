package engine_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/engine"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

const peerCount, roundTripTime = 40, 100 * time.Millisecond

var errStreamReset = errors.New("stream reset")

func hashValues(t *testing.T, name string, count int) (hashes [][]byte) {
	for index := range count {
		hash, err := multihash.Sum(fmt.Append(nil, name, index), multihash.SHA2_256, -1)
		require.NoError(t, err)
		hashes = append(hashes, hash)
	}
	return hashes
}

// fakeNetwork has peerCount peers with complete routing tables. It needs the virtual time of testing/synctest.
type fakeNetwork struct {
	transport.Network
	peers []peer.AddrInfo

	mutex   sync.Mutex
	addrs   []multiaddr.Multiaddr
	records map[peer.ID]map[string]bool
	// recordCount counts repeated records too.
	recordCount int
	// recordTime is the time that a peer takes for one record.
	recordTime time.Duration
	// resetAfter, unless 0, is the number of records after which a stream is reset.
	resetAfter int
	// movedAddrs holds the only address of each peer that has changed it.
	movedAddrs map[peer.ID]multiaddr.Multiaddr
	// omittedCount counts the peers that replies named without addresses.
	omittedCount int
}

func (n *fakeNetwork) Retain([]peer.ID) {}

func (n *fakeNetwork) Usage() transport.Usage { return transport.Usage{MaxSessions: 64, DialRate: 200} }

func (n *fakeNetwork) Addrs() []multiaddr.Multiaddr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.addrs
}

func (n *fakeNetwork) setAddrs(addrs ...multiaddr.Multiaddr) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.addrs = addrs
}

// takeRecordCount returns the records since its previous call.
func (n *fakeNetwork) takeRecordCount() (count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	count, n.recordCount = n.recordCount, 0
	return count
}

func (n *fakeNetwork) findClosest(key []byte) []peer.AddrInfo {
	position := keyspace.Locate(key)
	return slices.SortedFunc(slices.Values(n.peers), func(a, b peer.AddrInfo) int {
		return cmp.Compare(keyspace.Locate([]byte(a.ID))^position, keyspace.Locate([]byte(b.ID))^position)
	})[:keyspace.ReplicaCount]
}

func (n *fakeNetwork) hasRecord(id peer.ID, key []byte) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.records[id][string(key)]
}

// countMinHolders returns the fewest holders that any of keys has among its closest peers.
func (n *fakeNetwork) countMinHolders(keys ...[]byte) int {
	count := keyspace.ReplicaCount
	for _, key := range keys {
		count = min(count, len(slices.DeleteFunc(n.findClosest(key), func(info peer.AddrInfo) bool { return !n.hasRecord(info.ID, key) })))
	}
	return count
}

func (n *fakeNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	hooks.NotifyAdmitted(true)
	n.mutex.Lock()
	addr, hasMoved := n.movedAddrs[target.ID]
	n.mutex.Unlock()
	if hasMoved && !multiaddr.Contains(target.Addrs, addr) {
		return nil, errors.New("connection refused")
	}
	return fakeSession{network: n, id: target.ID, hasAddrs: hooks.HasAddrs}, waitFor(ctx, roundTripTime)
}

func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

type fakeSession struct {
	transport.Session
	network  *fakeNetwork
	id       peer.ID
	hasAddrs func(peer.ID) bool
}

// listCloser omits the addresses that the engine does not ask for.
func (s fakeSession) listCloser(key []byte) []peer.AddrInfo {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	closer := s.network.findClosest(key)
	for index, info := range closer {
		if s.hasAddrs != nil && s.hasAddrs(info.ID) {
			closer[index].Addrs = nil
			s.network.omittedCount++
		} else if addr, hasMoved := s.network.movedAddrs[info.ID]; hasMoved {
			closer[index].Addrs = []multiaddr.Multiaddr{addr}
		}
	}
	return closer
}

func (s fakeSession) Close()         {}
func (s fakeSession) CanRenew() bool { return false }

func (s fakeSession) FindNode(ctx context.Context, key []byte) (transport.Reply, error) {
	return transport.Reply{Closer: s.listCloser(key)}, waitFor(ctx, roundTripTime)
}

func (s fakeSession) GetProviders(ctx context.Context, key []byte) (transport.Reply, error) {
	return transport.Reply{Closer: s.listCloser(key), HasRecord: s.network.hasRecord(s.id, key)}, waitFor(ctx, roundTripTime)
}

func (s fakeSession) Announce(ctx context.Context, source transport.KeySource) error {
	n := s.network
	for after, sentCount := []byte(nil), 0; n.resetAfter == 0 || sentCount < n.resetAfter; {
		keys, err := source.ReadKeys(after, 10)
		if len(keys) == 0 {
			return err
		}
		if err := waitFor(ctx, time.Duration(len(keys))*n.recordTime); err != nil {
			return err
		}
		n.mutex.Lock()
		for _, key := range keys {
			n.records[s.id][string(key)] = true
		}
		n.recordCount += len(keys)
		n.mutex.Unlock()
		after, sentCount = keys[len(keys)-1], sentCount+len(keys)
		source.Acknowledge(after, len(keys))
	}
	return errStreamReset
}

// newConfig returns the config of an engine with an empty store.
func newConfig(t *testing.T) (engine.Config, *fakeNetwork) {
	addrs := []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/1")}
	network := &fakeNetwork{addrs: addrs, records: map[peer.ID]map[string]bool{}}
	for _, id := range hashValues(t, "peer", peerCount) {
		network.peers, network.records[peer.ID(id)] = append(network.peers, peer.AddrInfo{ID: peer.ID(id), Addrs: addrs}), map[string]bool{}
	}
	store, err := keystore.Open("store", keystore.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return engine.Config{
		Planner:  planner.Config{Self: peer.ID(hashValues(t, "node", 1)[0]), Interval: 22 * time.Hour, Grace: 2 * time.Hour, RecordTTL: 48 * time.Hour, Seed: 1},
		Protocol: "/ipfs/kad/1.0.0", Keys: store, Checkpoints: store, Network: network, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
		Bootstrap: func() []peer.AddrInfo { return network.peers[:1] },
	}, network
}

func saveKeys(t *testing.T, config engine.Config, name string, count int) [][]byte {
	keys := hashValues(t, name, count)
	require.NoError(t, getStore(config).Put(t.Context(), keys))
	return keys
}

func startEngine(t *testing.T, config engine.Config) *engine.Engine {
	e := startWithFeed(config)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	return e
}

// runEngine starts an engine and closes it after duration.
func runEngine(t *testing.T, config engine.Config, duration time.Duration) {
	e := startWithFeed(config)
	time.Sleep(duration)
	require.NoError(t, e.Close())
}

// getStore returns the store of a config from newConfig.
func getStore(config engine.Config) *keystore.Store { return config.Keys.(*keystore.Store) }

// startWithFeed starts an engine with a new subscription to the store of config.
func startWithFeed(config engine.Config) *engine.Engine {
	config.Changes = getStore(config).Subscribe()
	return engine.Start(config)
}
