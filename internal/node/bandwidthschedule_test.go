package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

func TestScheduleFollowsTheTimeOfDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule := BandwidthSchedule{{22 * time.Hour, 90 * time.Minute, 300}, {time.Hour, 9 * time.Hour, 100}, {12 * time.Hour, 13 * time.Hour, 5000}}
		resources, err := NewVirtualResources(Limits{MaxConnections: 1, MaxDialRate: 1, MaxBandwidth: 1000})
		require.NoError(t, err)
		defer resources.Close()
		resources.setBandwidthSchedule(schedule)
		minuteCounts := map[int64]int{}
		for range 24 * 60 {
			synctest.Wait()
			minuteCounts[resources.pools.Usage().MaxBandwidth]++
			time.Sleep(time.Minute)
		}
		require.Equal(t, map[int64]int{100: 8 * 60, 300: 3 * 60, 1000: 13 * 60}, minuteCounts)
		require.InDelta(t, (8*100+3*300+13*1000)/24, schedule.ComputeMean(1000), 1)
		require.Zero(t, schedule.ComputeMean(0))
	})
}

func TestInvalidWindowIsRefused(t *testing.T) {
	for _, window := range []BandwidthWindow{{0, 0, 1}, {0, 25 * time.Hour, 1}, {-time.Hour, time.Hour, 1}, {0, time.Second, 1}, {0, time.Hour, 0}} {
		require.ErrorContains(t, BandwidthSchedule{window}.validate(), "BandwidthSchedule entry 0", "%+v", window)
	}
}

func TestOnlyThePublicNetworkHasADefaultLimitOfRecordsPerPeer(t *testing.T) {
	// The addresses are never dialled.
	for addr, expected := range map[string]int64{
		"/dnsaddr/bootstrap.libp2p.io": DefaultMaxRecordsPerPeer, "/ip4/11.0.0.1/tcp/4001": DefaultMaxRecordsPerPeer, "/ip4/10.0.0.1/tcp/4001": 0,
	} {
		config := DefaultConfig()
		config.Bootstrap = []peer.AddrInfo{{Addrs: []multiaddr.Multiaddr{multiaddr.StringCast(addr)}}}
		require.Equal(t, expected, config.getMaxRecordsPerPeer(), addr)
		config.Protocol = "/private/kad/1.0.0"
		require.Zero(t, config.getMaxRecordsPerPeer(), addr)
	}
}
