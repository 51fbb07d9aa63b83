//go:build !race

// These simulations take long under the race detector, and test no concurrency.

package engine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
)

// closableNetwork is a fakeNetwork that an Announcer can own.
type closableNetwork struct{ *fakeNetwork }

func (closableNetwork) Close() error { return nil }

func (n *fakeNetwork) clearRecords() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, records := range n.records {
		clear(records)
	}
}

// floorPeriod is the interval plus the grace of startAnnouncer.
const floorPeriod = 120 * time.Second

// startAnnouncer starts a node on 20 peers that take recordTime for a record, and provides keyCount keys.
func startAnnouncer(t *testing.T, keyCount int, recordTime time.Duration) (announcer *node.Node, network *fakeNetwork, keys [][]byte) {
	engineConfig, network := newConfig(t)
	network.peers, network.recordTime = network.peers[:keyspace.ReplicaCount], recordTime
	config := node.DefaultConfig()
	config.DataDir, config.Bootstrap, config.Interval, config.RecordTTL = "/data", network.peers[:1], 110*time.Second, 240*time.Second
	announcer, err := node.Open(config, node.Options{Virtual: node.VirtualOptions{Self: engineConfig.Planner.Self, Transport: closableNetwork{network}, Seed: 1}, FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, announcer.Close()) })
	keys = hashValues(t, "key", keyCount)
	require.NoError(t, announcer.Provide(t.Context(), convertKeys(keys)...))
	return announcer, network, keys
}

func convertKeys(keys [][]byte) (hashes []multihash.Multihash) {
	for _, key := range keys {
		hashes = append(hashes, key)
	}
	return hashes
}

func TestRepeatedResendKeepsTheFloor(t *testing.T) {
	// A peer takes 50 keys a second, so each resend comes before the previous one is delivered.
	for name, test := range map[string]struct {
		keyCount, resentCount int
		delay, period         time.Duration
	}{
		"all keys, during the first announcement": {1000, 1000, 0, 3 * time.Second},
		"all keys, later":                         {600, 600, 30 * time.Second, 3 * time.Second},
		"keys that fit the lane":                  {300, 150, 30 * time.Second, 2500 * time.Millisecond},
		"small calls":                             {300, 100, 30 * time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				announcer, network, keys := startAnnouncer(t, test.keyCount, 20*time.Millisecond)
				time.Sleep(test.delay)
				network.clearRecords()
				for range floorPeriod / test.period {
					_, err := announcer.Resend(t.Context(), convertKeys(keys[:test.resentCount]))
					require.NoError(t, err)
					time.Sleep(test.period)
				}
				require.GreaterOrEqual(t, network.countMinHolders(keys...), keyspace.FindableCount)
			})
		})
	}
}

func TestSlowPeersAtAShortIntervalKeepTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A peer takes 40 s for all keys, and 64 sessions are allowed.
		_, network, keys := startAnnouncer(t, 400, 100*time.Millisecond)
		time.Sleep(floorPeriod)
		network.clearRecords()
		time.Sleep(floorPeriod)
		require.GreaterOrEqual(t, network.countMinHolders(keys...), keyspace.FindableCount)
	})
}
