package node

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestRestoresShareHalfOfTheBandwidthWhileANodeAnnounces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resources, err := NewVirtualResources(Limits{MaxConnections: 1, MaxDialRate: 1, MaxBandwidth: 16 << 20})
		require.NoError(t, err)
		measureRestores := func() time.Duration {
			var restores sync.WaitGroup
			startedAt := time.Now()
			for range 10 {
				restores.Go(func() { assert.NoError(t, resources.waitForRestore(t.Context(), 8<<20)) })
			}
			restores.Wait()
			return time.Since(startedAt)
		}
		require.Zero(t, measureRestores())
		resources.addNode(&Node{})
		require.InDelta(t, 10, measureRestores().Seconds(), 0.2)
	})
}

func TestDialRateIsSharedByTheSizeOfTheScopes(t *testing.T) {
	resources, err := NewVirtualResources(Limits{MaxConnections: 1, MaxDialRate: 1})
	require.NoError(t, err)
	large, small := &Node{scope: keyspace.Prefix{Length: 4}}, &Node{scope: keyspace.Prefix{Length: 6}}
	resources.addNode(large)
	resources.addNode(small)
	require.InDelta(t, 0.8, resources.getDialShare(large), 1e-9)
	resources.removeNode(large)
	require.InDelta(t, 1, resources.getDialShare(small), 1e-9)
}
