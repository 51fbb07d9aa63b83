package engine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// deleteRecords removes keys from every peer.
func (n *fakeNetwork) deleteRecords(keys [][]byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, records := range n.records {
		for _, key := range keys {
			delete(records, string(key))
		}
	}
}

func TestRecordsThatPeersLostFromTheirWriteBuffersAreSentAgain(t *testing.T) {
	for _, restartsNode := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			config, network := newConfig(t)
			network.peers = network.peers[:keyspace.ReplicaCount]
			// No slot renews the records during the test.
			config.Planner.Interval, config.Planner.RecordTTL = 2200*time.Hour, 4800*time.Hour
			saveKeys(t, config, "key", 1000)
			runEngine(t, config, 2*config.Planner.Grace)
			recent := saveKeys(t, config, "recent", 2)
			if restartsNode {
				runEngine(t, config, time.Minute)
			}
			startEngine(t, config)
			time.Sleep(config.Planner.Grace)
			require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(recent...))

			network.deleteRecords(recent)
			time.Sleep(config.Planner.Grace)
			require.GreaterOrEqual(t, network.countMinHolders(recent...), keyspace.FindableCount, "restartsNode is %v", restartsNode)
		})
	}
}

func TestLaterRecordsDoNotHideALostWriteBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		network.peers = network.peers[:keyspace.ReplicaCount]
		config.Planner.Interval, config.Planner.RecordTTL = 2200*time.Hour, 4800*time.Hour
		saveKeys(t, config, "key", 5000)
		startEngine(t, config)
		time.Sleep(2 * config.Planner.Grace)
		recent := saveKeys(t, config, "recent", 1)
		time.Sleep(config.Planner.Grace)

		network.deleteRecords(recent)
		saveKeys(t, config, "later", 1)
		time.Sleep(2 * config.Planner.Grace)
		require.GreaterOrEqual(t, network.countMinHolders(recent...), keyspace.FindableCount)
	})
}
