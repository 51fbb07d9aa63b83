package swarm_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

func withClass(class swarm.Class) swarm.Population {
	class.Share = 1
	return swarm.Population{Peers: 4, Classes: []swarm.Class{class}}
}

func TestPeersObserveAVisit(t *testing.T) {
	runOnEachBackend(t, swarm.Population{Peers: 4}, func(t *testing.T, f *fixture) {
		startedAt, session := time.Now(), f.openSession(f.target)
		reply, err := session.GetProviders(t.Context(), f.keys[0])
		require.NoError(t, err)
		require.False(t, reply.HasRecord)
		require.Len(t, reply.Closer, 3)
		source := &keySource{keys: f.keys}
		require.NoError(t, session.Announce(t.Context(), source))
		reply, err = session.GetProviders(t.Context(), f.keys[0])
		require.NoError(t, err)
		require.True(t, reply.HasRecord)
		require.Equal(t, keyCount, f.countRecords())

		observation := f.observeTraffic()
		traffic := observation.Nodes[f.node]
		require.Equal(t, []int64{1, 0, 2, keyCount}, []int64{traffic.Dials, traffic.FailedDials, traffic.Queries, traffic.Records})
		require.Greater(t, traffic.AnnounceBytes, int64(32*keyCount))
		if !session.CanRenew() {
			require.Positive(t, traffic.Acknowledgements)
			require.Equal(t, 2+keyCount+traffic.Acknowledgements, traffic.Messages)
		}
		require.Len(t, observation.Peers, 1)
		require.Positive(t, observation.Peers[0].PeakRecordRate)
		require.Len(t, observation.Receipts, keyCount)
		require.WithinRange(t, observation.Receipts[0].StreamOpenedAt, startedAt, source.firstReadAt)
	})
}

func TestPeakConnectionsExcludesClosedConnections(t *testing.T) {
	runOnEachBackend(t, swarm.Population{Peers: 12}, func(t *testing.T, f *fixture) {
		for _, member := range f.ListMembers() {
			require.NoError(t, f.queryPeer(t.Context(), swarmtest.GetAddrInfo(member)))
		}
		require.LessOrEqual(t, f.observeTraffic().Nodes[f.node].PeakConnections, maxConnections)
		f.waitUntil(func() bool {
			for _, member := range f.ListMembers()[:maxConnections] {
				require.NoError(t, f.queryPeer(t.Context(), swarmtest.GetAddrInfo(member)))
			}
			return f.observeTraffic().Nodes[f.node].PeakConnections == maxConnections
		})
	})
}

func TestRTTAppliesToHandshakesAndQueries(t *testing.T) {
	const rtt = 20 * time.Millisecond
	population := withClass(swarm.Class{Slowdown: 10})
	population.RTT.Median = rtt / 10
	runOnEachBackend(t, population, func(t *testing.T, f *fixture) {
		startedAt, session := time.Now(), f.openSession(f.target)
		handshakeTime := 3 * rtt
		if f.population.QUICShare > 0 {
			handshakeTime = rtt
		}
		require.GreaterOrEqual(t, time.Since(startedAt), handshakeTime)
		startedAt = time.Now()
		_, err := session.FindNode(t.Context(), f.keys[0])
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startedAt), rtt)
	})
}

func TestDialsToUndialablePeersFailAndAreCounted(t *testing.T) {
	for _, refusingShare := range []float64{0, 1} {
		runOnEachBackend(t, swarm.Population{Peers: 4, UndialableShare: 0.2, RefusingShare: refusingShare}, func(t *testing.T, f *fixture) {
			require.NoError(t, f.queryPeer(t.Context(), f.Bootstrap()[0]))
			undialable := slices.DeleteFunc(f.ListMembers(), isLive)[0]
			f.waitUntil(func() bool {
				if refusingShare == 0 {
					f.requireTimeout(swarmtest.GetAddrInfo(undialable))
				} else {
					require.Error(t, f.queryPeer(t.Context(), swarmtest.GetAddrInfo(undialable)))
				}
				traffic := f.observeTraffic().Nodes[f.node]
				require.Equal(t, traffic.Dials-1, traffic.FailedDials)
				require.Equal(t, max(0, traffic.FailedDials-1), traffic.RetriedDials)
				return traffic.RetriedDials > 0
			})
		})
	}
}

func TestOutagesSilencePeersAndKeepTheirRecords(t *testing.T) {
	runOnEachBackend(t, swarm.Population{Peers: 4}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.announceKeys(t.Context()))
		info := swarmtest.GetAddrInfo(f.target)
		for _, partition := range []swarm.Partition{{Prefix: string(rune('0' + swarm.Locate([]byte(info.ID))>>63))}, {Share: 1}} {
			require.NoError(t, f.SetPartition(t.Context(), partition))
			f.requireTimeout(info)
			require.NoError(t, f.SetPartition(t.Context(), swarm.Partition{}))
			f.waitUntil(func() bool { return f.queryPeer(t.Context(), info) == nil })
		}
		require.NoError(t, f.SetNodeBlocked(t.Context(), f.node, true))
		f.requireTimeout(info)
		require.NoError(t, f.SetNodeBlocked(t.Context(), f.node, false))
		f.waitUntil(func() bool { return f.queryPeer(t.Context(), info) == nil })
		require.Equal(t, keyCount, f.countRecords())

		require.NoError(t, f.DepartPeers(t.Context(), 1))
		f.requireTimeout(info)
		require.Zero(t, f.countRecords())
	})
}

func TestPeerWithoutDowntimeIsOnlineAfterEachChurnStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The uptime is as short as the shortest offline period, so about half of the steps end within one.
		config := swarmtest.NewConfig(withClass(swarm.Class{Uptime: time.Millisecond}))
		config.Compression = 1000
		f := newMemoryFixture(t, config)
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
			require.NoError(t, f.RunChurn(ctx))
			cancel()
			require.NoError(t, f.queryPeer(t.Context(), swarmtest.GetAddrInfo(f.target)))
		}
	})
}

func TestPeerLosesRecordsAndStoresThemAgain(t *testing.T) {
	runOnEachBackend(t, withClass(swarm.Class{Uptime: time.Second, LosesRecords: true}), func(t *testing.T, f *fixture) {
		require.NoError(t, f.announceKeys(t.Context()))
		f.waitUntil(func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
			defer cancel()
			require.NoError(t, f.RunChurn(ctx))
			return f.countRecords() == 0
		})
		require.NoError(t, f.announceKeys(t.Context()))
		require.Equal(t, keyCount, f.countRecords())
	})
}

func TestRecordRateSlowsATransfer(t *testing.T) {
	for _, resetsStreams := range []bool{false, true} {
		runOnEachBackend(t, withClass(swarm.Class{RecordRate: keyCount * 0.5, ResetsStreams: resetsStreams}), func(t *testing.T, f *fixture) {
			startedAt := time.Now()
			require.NoError(t, f.announceKeys(t.Context()))
			require.Greater(t, time.Since(startedAt), 990*time.Millisecond)
			require.Equal(t, keyCount, f.countRecords())
			require.Equal(t, resetsStreams && f.population.BatchShare == 0, f.observeTraffic().Nodes[f.node].Streams > 1)
		})
	}
}

func TestConnectionIsTrimmedAndTheNextIsRefused(t *testing.T) {
	runOnEachBackend(t, withClass(swarm.Class{TrimAfter: shortTimeout, ConnectionRate: 0.0001}), func(t *testing.T, f *fixture) {
		f.waitUntil(func() bool {
			return f.queryPeer(t.Context(), swarmtest.GetAddrInfo(f.target)) != nil && f.observeTraffic().Nodes[f.node].FailedDials > 0
		})
		traffic := f.observeTraffic().Nodes[f.node]
		require.EqualValues(t, 1, traffic.Dials-traffic.FailedDials)
	})
}

func TestPeersThatNeverStore(t *testing.T) {
	runOnEachBackend(t, withClass(swarm.Class{Discards: true}), func(t *testing.T, f *fixture) {
		require.NoError(t, f.announceKeys(t.Context()))
		require.Zero(t, f.countRecords())
	})
	runOnEachBackend(t, withClass(swarm.Class{NeverReads: true}), func(t *testing.T, f *fixture) {
		require.NoError(t, f.queryPeer(t.Context(), swarmtest.GetAddrInfo(f.target)))
		ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
		defer cancel()
		require.ErrorIs(t, f.announceKeys(ctx), context.DeadlineExceeded)
		require.Zero(t, f.countRecords())
	})
}

func TestFalseRoutesPointAtThePeerItself(t *testing.T) {
	runOnEachBackend(t, withClass(swarm.Class{FalseRouting: true}), func(t *testing.T, f *fixture) {
		reply, err := f.openSession(f.target).FindNode(t.Context(), f.keys[0])
		require.NoError(t, err)
		require.Len(t, reply.Closer, 20)
		require.False(t, slices.ContainsFunc(reply.Closer, func(info peer.AddrInfo) bool { return !info.Addrs[0].Equal(f.target.Addr) }))
		require.Error(t, f.queryPeer(t.Context(), reply.Closer[0]))
		f.waitUntil(func() bool { return f.observeTraffic().Nodes[f.node].FailedDials == 1 })
	})
}
