package swarm_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

func TestPartitionOfAShareCoversTheKeyspaceAndNewcomers(t *testing.T) {
	peers, _ := startSwarm(t, swarm.Population{Peers: 1000})
	require.NoError(t, peers.SetPartition(t.Context(), swarm.Partition{Share: 0.2}))
	require.NoError(t, peers.JoinPeers(t.Context(), 1))
	require.InDelta(t, 1600, countMembers(peers, isLive), 50)
	require.InDelta(t, 200, countMembers(peers, func(m swarm.Member) bool { return !m.Live && m.Index >= 1000 }), 40)
	require.InDelta(t, 200, countMembers(peers, func(m swarm.Member) bool { return !m.Live && swarm.Locate([]byte(m.ID))>>63 == 0 }), 40)
	require.NoError(t, peers.SetPartition(t.Context(), swarm.Partition{}))
	require.Equal(t, 2000, countMembers(peers, isLive))
}

func TestOnlyAPartitionByPrefixChangesRoutingTables(t *testing.T) {
	for _, partition := range []swarm.Partition{{Share: 0.5}, {Prefix: "1"}} {
		synctest.Test(t, func(t *testing.T) {
			f := newMemoryFixture(t, swarmtest.NewConfig(swarm.Population{Peers: 20}))
			require.NoError(t, f.SetPartition(t.Context(), partition))
			time.Sleep(time.Hour)
			live := slices.DeleteFunc(f.ListMembers(), func(m swarm.Member) bool { return !m.Live })
			require.Less(t, len(live), 20)
			reply, err := f.openSession(live[0]).FindNode(t.Context(), f.keys[0])
			require.NoError(t, err)
			expectedCount := 19
			if partition.Prefix != "" {
				expectedCount = len(live) - 1
			}
			require.Len(t, reply.Closer, expectedCount)
		})
	}
}

func TestSlowdownDelaysThePeersOfAnEqualPartitionUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMemoryFixture(t, swarmtest.NewConfig(swarm.Population{Peers: 20}))
		require.NoError(t, f.SetPartition(t.Context(), swarm.Partition{Share: 0.5}))
		members := f.ListMembers()
		require.InDelta(t, 10, countMembers(f.Swarm, isLive), 9)
		require.NoError(t, f.SetPartition(t.Context(), swarm.Partition{}))
		for _, slowdown := range []swarm.Slowdown{{Share: 0.5, Latency: time.Second}, {Share: 0.5, RecordLatency: 50 * time.Millisecond}, {}} {
			require.NoError(t, f.SetSlowdown(t.Context(), slowdown))
			for _, f.target = range members {
				var expected time.Duration
				if !f.target.Live {
					// The dial takes four round trips, the stream one and the acknowledgement one.
					expected = 6*slowdown.Latency + keyCount*slowdown.RecordLatency
				}
				startedAt := time.Now()
				require.NoError(t, f.announceKeys(t.Context()))
				require.Equal(t, expected, time.Since(startedAt).Round(time.Second))
			}
		}
	})
}
