package engine_test

import (
	"context"
	"errors"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/engine"
)

// reconcilingNetwork is a fakeNetwork of batch peers.
type reconcilingNetwork struct{ *fakeNetwork }

func (n reconcilingNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	session, err := n.fakeNetwork.Open(ctx, target, hooks)
	return reconcilingSession{session, n.fakeNetwork, target.ID}, err
}

type reconcilingSession struct {
	transport.Session
	network *fakeNetwork
	id      peer.ID
}

func (reconcilingSession) CanRenew() bool { return true }

// Renew replaces the peer's records in the prefixes with the saved keys.
func (s reconcilingSession) Renew(ctx context.Context, renewal transport.Renewal) error {
	if err := s.Announce(ctx, renewal.Changes); err != nil {
		return err
	}
	return s.reconcileRecords(renewal.Prefixes, renewal.OpenSnapshot, true)
}

func (s reconcilingSession) reconcileRecords(prefixes []keyspace.Prefix, openSnapshot func() (transport.Snapshot, error), addsSavedKeys bool) error {
	snapshot, err := openSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for _, prefix := range prefixes {
		saved := map[string]bool{}
		err := snapshot.ScanKeys(prefix.Range(), func(_ keyspace.Position, key []byte) bool {
			saved[string(key)] = true
			return true
		})
		if err != nil {
			return err
		}
		s.network.mutex.Lock()
		maps.DeleteFunc(s.network.records[s.id], func(key string, _ bool) bool {
			return !saved[key] && prefix.Range().Contains(keyspace.Locate([]byte(key)))
		})
		if addsSavedKeys {
			maps.Copy(s.network.records[s.id], saved)
		}
		s.network.mutex.Unlock()
	}
	return nil
}

// Prune deletes the peer's records of unsaved keys in the prefixes.
func (s reconcilingSession) Prune(_ context.Context, prefixes []keyspace.Prefix, openSnapshot func() (transport.Snapshot, error)) error {
	return s.reconcileRecords(prefixes, openSnapshot, false)
}

// removeAnnouncedKeys announces 100 keys to batch peers, stops the engine and removes removedCount of them.
func removeAnnouncedKeys(t *testing.T, removedCount int) (config engine.Config, network *fakeNetwork, removed [][]byte) {
	config, network = newConfig(t)
	config.Planner.Interval, config.Planner.Grace, config.Planner.RecordTTL = 110*time.Second, 10*time.Second, 240*time.Second
	network.peers = network.peers[:keyspace.ReplicaCount]
	config.Network = reconcilingNetwork{network}
	removed = saveKeys(t, config, "key", 100)[:removedCount]
	runEngine(t, config, config.Planner.Grace)
	require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(removed...))
	require.NoError(t, getStore(config).Delete(t.Context(), removed))
	return config, network, removed
}

func (n *fakeNetwork) countRecords(keys [][]byte) (recordCount int) {
	for _, key := range keys {
		recordCount += n.countMinHolders(key)
	}
	return recordCount
}

func TestBatchPeersDeleteRemovedKeysWithinAnInterval(t *testing.T) {
	for name, removedCount := range map[string]int{"ranges with saved keys": 5, "ranges without saved keys": 99, "no saved key": 100} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, network, removed := removeAnnouncedKeys(t, removedCount)
				startEngine(t, config)
				time.Sleep(config.Planner.Interval + 2*config.Planner.Grace)
				require.Zero(t, network.countRecords(removed))
			})
		})
	}
}

func requireRenewedHoldersLackKeys(t *testing.T, e *engine.Engine, network *fakeNetwork, removed [][]byte, renewedAfter time.Time) {
	renewedCount := 0
	for _, key := range removed {
		for _, holder := range e.GetKeyReport(keyspace.Locate(key), 1).Holders {
			if !holder.SentAfter.Before(renewedAfter) {
				renewedCount++
				require.False(t, network.hasRecord(holder.ID, key))
			}
		}
	}
	require.Greater(t, renewedCount, len(removed))
}

func TestRenewalDuringABacklogDeletesRemovedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, removed := removeAnnouncedKeys(t, 50)
		// Without an address the engine releases no key, so the renewal begins with the whole backlog held.
		addrs := network.Addrs()
		network.setAddrs()
		network.recordTime = 20 * time.Millisecond
		backlog, e := saveKeys(t, config, "backlog", 3000), startEngine(t, config)
		restartedAt := time.Now()
		require.NoError(t, e.ResendAll())
		network.setAddrs(addrs...)
		time.Sleep(2 * config.Planner.Grace)
		require.Zero(t, network.countMinHolders(backlog...), "the backlog must remain")
		require.Zero(t, e.Counters.Renewals.Load(), "no renewal may go by digest")
		requireRenewedHoldersLackKeys(t, e, network, removed, restartedAt)
	})
}

// restoreOldDisks replaces the records of every peer with those of keys.
func (n *fakeNetwork) restoreOldDisks(keys [][]byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, records := range n.records {
		clear(records)
		for _, key := range keys {
			records[string(key)] = true
		}
	}
}

// removeKeysBetweenSlots is removeAnnouncedKeys for half of the keys, with an interval so long that no slot renews a record during a test.
func removeKeysBetweenSlots(t *testing.T) (config engine.Config, network *fakeNetwork, saved, removed [][]byte) {
	config, network = newConfig(t)
	config.Planner.Interval, config.Planner.RecordTTL = 2200*time.Hour, 4800*time.Hour
	network.recordTime = time.Second
	network.peers = network.peers[:keyspace.ReplicaCount]
	config.Network = reconcilingNetwork{network}
	keys := saveKeys(t, config, "key", 100)
	runEngine(t, config, config.Planner.Grace)
	require.NoError(t, getStore(config).Delete(t.Context(), keys[50:]))
	return config, network, keys[:50], keys[50:]
}

func TestResendToABatchPeerDeletesRemovedKeys(t *testing.T) {
	for _, cause := range []string{"old disk", "changed interval"} {
		t.Run(cause, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, network, saved, removed := removeKeysBetweenSlots(t)
				if cause == "old disk" {
					network.restoreOldDisks(removed)
				} else {
					config.Planner.Interval -= time.Hour
				}
				network.takeRecordCount()
				e := startEngine(t, config)
				time.Sleep(3 * config.Planner.Grace)
				require.GreaterOrEqual(t, network.takeRecordCount(), keyspace.ReplicaCount*len(saved))
				require.Zero(t, e.Counters.Renewals.Load(), "no renewal may go by digest")
				require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(saved...))
				require.Zero(t, network.countRecords(removed))
			})
		})
	}
}

// failingPruneNetwork is a reconcilingNetwork whose peers each fail their first Prune.
type failingPruneNetwork struct {
	reconcilingNetwork
	failedPeers *sync.Map
}

func (n failingPruneNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	session, err := n.reconcilingNetwork.Open(ctx, target, hooks)
	return failingPruneSession{session.(reconcilingSession), n.failedPeers}, err
}

type failingPruneSession struct {
	reconcilingSession
	failedPeers *sync.Map
}

func (s failingPruneSession) Prune(ctx context.Context, prefixes []keyspace.Prefix, openSnapshot func() (transport.Snapshot, error)) error {
	if _, hasFailed := s.failedPeers.LoadOrStore(s.id, true); !hasFailed {
		return errors.New("stream reset during a comparison")
	}
	return s.reconcilingSession.Prune(ctx, prefixes, openSnapshot)
}

func TestFailedComparisonIsRepeatedBeforeTheNextRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, _, removed := removeKeysBetweenSlots(t)
		config.Network = failingPruneNetwork{reconcilingNetwork{network}, &sync.Map{}}
		// Without an address the engine releases no key, so the first renewals are plain transfers.
		addrs := network.Addrs()
		network.setAddrs()
		saveKeys(t, config, "backlog", 1000)
		e := startEngine(t, config)
		require.NoError(t, e.ResendAll())
		network.setAddrs(addrs...)
		time.Sleep(config.Planner.Grace)
		require.Positive(t, e.Counters.FailedVisits.Load(), "a comparison must have failed")
		require.Zero(t, network.countRecords(removed))
	})
}

func TestPlainRenewalDeletesRemovedKeysOfAnOldDiskThatPassesAudits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, removed := removeAnnouncedKeys(t, 50)
		network.recordTime = 20 * time.Millisecond
		e := startEngine(t, config)
		time.Sleep(config.Planner.Interval + 2*config.Planner.Grace)
		require.Zero(t, network.countRecords(removed))
		// Without an address the engine releases no key, so the renewals are plain transfers.
		addrs := network.Addrs()
		network.setAddrs()
		time.Sleep(config.Planner.Grace)
		network.restoreOldDisks(hashValues(t, "key", 100))
		saveKeys(t, config, "backlog", 3000)
		time.Sleep(time.Second)
		require.NoError(t, e.ResendAll())
		restoredAt := time.Now()
		network.setAddrs(addrs...)
		time.Sleep(2 * config.Planner.Grace)
		requireRenewedHoldersLackKeys(t, e, network, removed, restoredAt)
	})
}

func TestDroppedLedgerDeletesRemovedKeysWithoutASavedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, removed := removeAnnouncedKeys(t, 100)
		config.Planner.Interval -= time.Second
		startEngine(t, config)
		time.Sleep(config.Planner.Interval + 2*config.Planner.Grace)
		require.Zero(t, network.countRecords(removed))
	})
}

// emptyCheckpoints has lost every checkpoint, as after a repair of the keystore.
type emptyCheckpoints struct{ engine.CheckpointStore }

func (emptyCheckpoints) ReadState(func(string, []byte) error) error { return nil }

func TestResendWithoutACheckpointDeletesRemovedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, saved, removed := removeKeysBetweenSlots(t)
		config.Checkpoints = emptyCheckpoints{config.Checkpoints}
		e := startEngine(t, config)
		time.Sleep(3 * config.Planner.Grace)
		require.Zero(t, e.Counters.Renewals.Load(), "no renewal may go by digest")
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(saved...))
		require.Zero(t, network.countRecords(removed))
	})
}
