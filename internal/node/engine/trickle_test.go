package engine_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// connectedNetwork has an open connection to every peer.
type connectedNetwork struct{ *fakeNetwork }

func (n connectedNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	return n.fakeNetwork.Open(ctx, target, transport.Hooks{Admitted: func(bool) { hooks.NotifyAdmitted(false) }})
}

func TestQueriesOfATrickleGrowLessThanItsKeys(t *testing.T) {
	countQueries := func(keyCount int) (queryCount uint64) {
		synctest.Test(t, func(t *testing.T) {
			config, network := newConfig(t)
			config.Network = connectedNetwork{network}
			saveKeys(t, config, "key", 50)
			e := startEngine(t, config)
			time.Sleep(time.Minute)
			initialCount := e.Counters.Queries.Load()
			var keys [][]byte
			for index := range keyCount {
				keys = append(keys, saveKeys(t, config, fmt.Sprint("trickle", index), 1)...)
				time.Sleep(24 * time.Second / time.Duration(keyCount))
			}
			queryCount = e.Counters.Queries.Load() - initialCount
			time.Sleep(3 * time.Minute)
			require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(keys...))
		})
		return queryCount
	}
	var violation error
	if smallCount, largeCount := countQueries(5), countQueries(20); largeCount > 3*smallCount {
		violation = fmt.Errorf("5 keys took %d queries, and 20 keys %d", smallCount, largeCount)
	}
	expectfail.Check(t, "PLAN-25", violation)
}
