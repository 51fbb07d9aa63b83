package engine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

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

			network.mutex.Lock()
			for _, records := range network.records {
				for _, key := range recent {
					delete(records, string(key))
				}
			}
			network.mutex.Unlock()
			time.Sleep(config.Planner.Grace)
			require.GreaterOrEqual(t, network.countMinHolders(recent...), keyspace.FindableCount, "restartsNode is %v", restartsNode)
		})
	}
}
