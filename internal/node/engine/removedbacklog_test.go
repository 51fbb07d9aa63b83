//go:build !race

// These simulations take long under the race detector, and test no concurrency.

package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestBatchPeersDeleteRemovedKeysWithinAnIntervalDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, removed := removeAnnouncedKeys(t, 50)
		network.recordTime = 10 * time.Millisecond
		startEngine(t, config)
		// The backlog takes each peer 75 s, which a sweep can sustain, and outlasts the deadline.
		const backlogDelay = 65 * time.Second
		time.Sleep(backlogDelay)
		require.Greater(t, network.countRecords(removed), len(removed)*keyspace.ReplicaCount/4)
		backlog := saveKeys(t, config, "backlog", 7500)
		time.Sleep(config.Planner.Interval + 2*config.Planner.Grace - backlogDelay)
		require.Zero(t, network.countRecords(removed))
		require.True(t, slices.ContainsFunc(backlog, func(key []byte) bool { return network.countMinHolders(key) == 0 }), "the backlog must remain")
	})
}

func TestBatchPeersDeleteRemovedKeysWithinAnIntervalUnderOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network, removed := removeAnnouncedKeys(t, 5)
		// The backlog takes each peer 500 s.
		network.recordTime = time.Second / 2
		saveKeys(t, config, "backlog", 1000)
		startEngine(t, config)
		time.Sleep(config.Planner.Interval + 2*config.Planner.Grace)
		var violation error
		if recordCount := network.countRecords(removed); recordCount > 0 {
			violation = fmt.Errorf("batch peers hold %d records of %d removed keys", recordCount, len(removed))
		}
		expectfail.Check(t, "PEER-4", violation)
	})
}
