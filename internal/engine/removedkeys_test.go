package engine_test

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/transport"
)

// reconcilingNetwork is a fakeNetwork of batch peers.
type reconcilingNetwork struct{ *fakeNetwork }

func (n reconcilingNetwork) Open(ctx context.Context, target peer.AddrInfo, admitted func(bool)) (transport.Session, error) {
	session, err := n.fakeNetwork.Open(ctx, target, admitted)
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
	snapshot, err := renewal.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for _, prefix := range renewal.Prefixes {
		saved := map[string]bool{}
		err := snapshot.ScanKeys(prefix.Range(), func(_ keyspace.Position, key []byte) bool {
			saved[string(key)] = true
			return true
		})
		if err != nil {
			return err
		}
		s.network.mutex.Lock()
		maps.DeleteFunc(s.network.records[s.id], func(key string, _ bool) bool { return prefix.Range().Contains(keyspace.Locate([]byte(key))) })
		maps.Copy(s.network.records[s.id], saved)
		s.network.mutex.Unlock()
	}
	return nil
}

func TestBatchPeersDeleteRemovedKeysWithinAnInterval(t *testing.T) {
	const keyCount = 100
	for name, test := range map[string]struct {
		removedCount, backlogCount int
		isOpenBug                  bool
	}{
		"ranges with saved keys":    {5, 0, false},
		"ranges without saved keys": {keyCount - 1, 0, true},
		"backlog":                   {5, 1000, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, network := newConfig(t)
				config.Planner.Interval, config.Planner.Grace, config.Planner.RecordTTL = 110*time.Second, 10*time.Second, 240*time.Second
				network.peers = network.peers[:keyspace.ReplicaCount]
				config.Network = reconcilingNetwork{network}
				removed := saveKeys(t, config, "key", keyCount)[:test.removedCount]
				runEngine(t, config, config.Planner.Grace)
				require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(removed...))
				require.NoError(t, config.Store.Delete(t.Context(), removed))
				if test.backlogCount > 0 {
					network.recordTime = time.Second / 2
					saveKeys(t, config, "backlog", test.backlogCount)
				}
				startEngine(t, config)
				time.Sleep(config.Planner.Interval + 2*config.Planner.Grace)

				recordCount := 0
				for _, key := range removed {
					for _, holder := range network.findClosest(key) {
						if network.hasRecord(holder.ID, key) {
							recordCount++
						}
					}
				}
				var violation error
				if recordCount > 0 {
					violation = fmt.Errorf("batch peers hold %d records of %d removed keys", recordCount, len(removed))
				}
				if test.isOpenBug {
					expectfail.Check(t, "PEER-4", violation)
				} else {
					require.NoError(t, violation)
				}
			})
		})
	}
}
