package engine_test

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/engine"
)

// bufferedNetwork has stock servers, which write their records to disk 256 at a time. The fields use the mutex of fakeNetwork.
type bufferedNetwork struct {
	*fakeNetwork
	buffered, onDisk map[peer.ID]map[string]bool
	crashCount       int
	// isConnected makes each visit find an open connection, as if another component of the host had dialled.
	isConnected bool
	// crashingKey, unless empty, makes a server crash after it has first acknowledged that key.
	crashingKey string
	hasCrashed  map[peer.ID]bool
	// isRedialed makes the transfer resume after that crash.
	isRedialed bool
	// resettingKey, unless empty, makes a server reset the stream after it has first acknowledged that key.
	resettingKey string
	hasReset     map[peer.ID]bool
}

// startBufferedNetwork starts an engine whose servers hold keyCount keys, and have passed an audit. No slot comes during a test.
func startBufferedNetwork(t *testing.T, keyCount int, isConnected bool) (*engine.Engine, engine.Config, *bufferedNetwork) {
	config, fake := newConfig(t)
	fake.peers = fake.peers[:keyspace.ReplicaCount]
	network := &bufferedNetwork{
		fakeNetwork: fake, isConnected: isConnected,
		buffered: map[peer.ID]map[string]bool{}, onDisk: map[peer.ID]map[string]bool{}, hasCrashed: map[peer.ID]bool{}, hasReset: map[peer.ID]bool{},
	}
	for _, info := range fake.peers {
		network.buffered[info.ID], network.onDisk[info.ID] = map[string]bool{}, map[string]bool{}
	}
	config.Network, config.Planner.Interval, config.Planner.RecordTTL = network, 2200*time.Hour, 4800*time.Hour
	saveKeys(t, config, "key", keyCount)
	e := startEngine(t, config)
	time.Sleep(2 * config.Planner.Grace)
	return e, config, network
}

func (n *bufferedNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	session, err := n.fakeNetwork.Open(ctx, target, transport.Hooks{Admitted: func(bool) { hooks.NotifyAdmitted(!n.isConnected) }})
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return bufferedSession{session, n, target.ID, strconv.Itoa(n.crashCount)}, err
}

func (n *bufferedNetwork) crashServers() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.crashCount++
	for id := range n.buffered {
		n.dropBuffer(id)
	}
}

func (n *bufferedNetwork) dropBuffer(id peer.ID) {
	n.records[id] = maps.Clone(n.onDisk[id])
	clear(n.buffered[id])
}

// storeRecord reports whether the server id is still up.
func (n *bufferedNetwork) storeRecord(id peer.ID, key string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.records[id][key], n.buffered[id][key] = true, true; len(n.buffered[id]) == 256 {
		maps.Copy(n.onDisk[id], n.buffered[id])
		clear(n.buffered[id])
	}
	if key != n.crashingKey || n.hasCrashed[id] {
		return true
	}
	n.hasCrashed[id] = true
	n.dropBuffer(id)
	return false
}

func (n *bufferedNetwork) takeReset(id peer.ID, key string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isReset := key == n.resettingKey && !n.hasReset[id]
	n.hasReset[id] = n.hasReset[id] || isReset
	return isReset
}

type bufferedSession struct {
	transport.Session
	network      *bufferedNetwork
	id           peer.ID
	connectionID string
}

func (s bufferedSession) FindNode(ctx context.Context, key []byte) (transport.Reply, error) {
	reply, err := s.Session.FindNode(ctx, key)
	reply.ConnectionID = s.connectionID
	return reply, err
}

func (s bufferedSession) GetProviders(ctx context.Context, key []byte) (transport.Reply, error) {
	reply, err := s.Session.GetProviders(ctx, key)
	reply.ConnectionID = s.connectionID
	return reply, err
}

func (s bufferedSession) Announce(_ context.Context, source transport.KeySource) error {
	for after := []byte(nil); ; {
		keys, err := source.ReadKeys(after, 256)
		if len(keys) == 0 {
			return err
		}
		for _, after = range keys {
			source.Acknowledge(after, 1)
			if s.network.storeRecord(s.id, string(after)) {
				if s.network.takeReset(s.id, string(after)) {
					return errStreamReset
				}
				continue
			}
			if !s.network.isRedialed {
				return errStreamReset
			}
			source.(transport.RedialObserver).RecordRedial()
		}
	}
}

// saveAndSendKeys returns once every server holds the new keys.
func (n *bufferedNetwork) saveAndSendKeys(t *testing.T, config engine.Config, name string, count int) [][]byte {
	keys := saveKeys(t, config, name, count)
	time.Sleep(config.Planner.Grace / 4)
	require.Equal(t, keyspace.ReplicaCount, n.countMinHolders(keys...))
	return keys
}

func TestTransferAfterACrashChecksTheLastRecord(t *testing.T) {
	for name, test := range map[string]struct{ isConnected, removesLastKey, changesAddrs, resendsOldKey, restoresOldKey bool }{
		"new keys":                        {},
		"connection of another component": {isConnected: true},
		"last key removed":                {removesLastKey: true},
		"older record sent again":         {changesAddrs: true},
		"older key resent":                {resendsOldKey: true},
		"older key saved again":           {restoresOldKey: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			e, config, network := startBufferedNetwork(t, 1024, test.isConnected)
			recent := network.saveAndSendKeys(t, config, "recent", 2)
			if test.removesLastKey {
				require.NoError(t, getStore(config).Delete(t.Context(), network.saveAndSendKeys(t, config, "removed", 1)))
			}
			oldKeys := hashValues(t, "key", 1)
			if test.resendsOldKey {
				e.ReportResentKeys(oldKeys)
				_, err := getStore(config).Resend(t.Context(), oldKeys)
				require.NoError(t, err)
				time.Sleep(config.Planner.Grace / 4)
			}
			if test.restoresOldKey {
				require.NoError(t, getStore(config).Delete(t.Context(), oldKeys))
				network.saveAndSendKeys(t, config, "key", 1)
			}
			if test.changesAddrs {
				network.setAddrs(multiaddr.StringCast("/ip4/127.0.0.1/tcp/2"))
				time.Sleep(config.Planner.Grace / 4)
			}

			network.crashServers()
			require.Zero(t, network.countMinHolders(recent...), name)
			network.saveAndSendKeys(t, config, "later", 1)
			require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(recent...), name)
		})
	}
}

func TestCrashDuringATransferLosesNoKey(t *testing.T) {
	for _, isRedialed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			_, config, network := startBufferedNetwork(t, 1024, false)
			network.mutex.Lock()
			network.crashingKey, network.isRedialed = string(hashValues(t, "recent", 1)[0]), isRedialed
			network.mutex.Unlock()
			network.saveAndSendKeys(t, config, "recent", 100)
		})
	}
}

func sortByPosition(keys [][]byte) [][]byte {
	slices.SortFunc(keys, func(a, b []byte) int { return cmp.Compare(keyspace.Locate(a), keyspace.Locate(b)) })
	return keys
}

func TestTransferThatFailsAfterARedialLosesNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, config, network := startBufferedNetwork(t, 1024, false)
		keys := sortByPosition(hashValues(t, "recent", 100))
		network.mutex.Lock()
		network.crashingKey, network.isRedialed, network.resettingKey = string(keys[30]), true, string(keys[60])
		network.mutex.Unlock()
		network.saveAndSendKeys(t, config, "recent", len(keys))
	})
}

func TestCrashLosesNoKeyAfterTheLastOfATransferWasRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, config, network := startBufferedNetwork(t, 1024, false)
		keys := sortByPosition(network.saveAndSendKeys(t, config, "recent", 400))
		require.NoError(t, getStore(config).Delete(t.Context(), keys[399:]))
		network.crashServers()
		require.Zero(t, network.countMinHolders(keys[:399]...))
		network.saveAndSendKeys(t, config, "later", 1)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(keys[:399]...))
	})
}

func TestSecondCrashAfterAResendLosesNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, config, network := startBufferedNetwork(t, 1024, false)
		recent := network.saveAndSendKeys(t, config, "recent", 200)
		network.crashServers()
		network.saveAndSendKeys(t, config, "later", 1)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(recent...))

		network.crashServers()
		network.saveAndSendKeys(t, config, "latest", 1)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(recent...))
	})
}

func TestCrashLosesNoKeyThatWasRemovedBeforeItWasSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, config, network := startBufferedNetwork(t, 1024, false)
		// The servers write the keys "flushed" to disk, but never the key "restored".
		require.NoError(t, getStore(config).Delete(t.Context(), saveKeys(t, config, "restored", 1)))
		time.Sleep(config.Planner.Grace / 4)
		network.saveAndSendKeys(t, config, "flushed", 2)
		network.mutex.Lock()
		for id, keys := range network.buffered {
			maps.Copy(network.onDisk[id], keys)
			delete(network.onDisk[id], string(hashValues(t, "restored", 1)[0]))
			clear(keys)
		}
		network.mutex.Unlock()
		restored := network.saveAndSendKeys(t, config, "restored", 1)

		network.crashServers()
		require.Zero(t, network.countMinHolders(restored...))
		network.saveAndSendKeys(t, config, "later", 1)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(restored...))
	})
}
