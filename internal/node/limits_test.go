package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestSetLimitsChangesAdmissionOfRunningNode(t *testing.T) {
	_, config := startServer(t)
	config.Interval, config.RecordTTL, config.MaxBandwidth = time.Minute, time.Hour, 10_000
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 20_000)
	waitUntil(t, func() bool { return announcer.Stats().Network.Online })
	require.ErrorIs(t, announcer.Provide(t.Context(), keys...), node.ErrCapacity)

	require.ErrorContains(t, announcer.SetLimits(node.Limits{MaxConnections: 5}), "MaxDialRate is 0")
	require.ErrorIs(t, announcer.Provide(t.Context(), keys...), node.ErrCapacity)

	limits := node.Limits{MaxConnections: 5, MaxDialRate: 100}
	require.NoError(t, announcer.SetLimits(limits))
	require.Equal(t, 5, announcer.Stats().Network.MaxConnections)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	waitUntilFindable(t, announcer, keys[0])

	require.NoError(t, announcer.Close())
	require.ErrorIs(t, announcer.SetLimits(limits), node.ErrClosed)
}

func TestKeysBeyondTheRecordsPerPeerAreRefusedAndSavedOnesStay(t *testing.T) {
	_, config := startServer(t)
	config.MaxRecordsPerPeer = 1000
	announcer, keys := startOnlineAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 1001)
	require.NoError(t, announcer.Provide(t.Context(), keys[:1000]...))
	err := announcer.Provide(t.Context(), keys...)
	require.ErrorIs(t, err, node.ErrCapacity)
	require.ErrorContains(t, err, "--select entities")
	require.Equal(t, node.LimitPeerRecords, announcer.Stats().BindingLimit)
	require.NoError(t, announcer.Provide(t.Context(), keys[:1000]...))
	waitUntilFindable(t, announcer, keys[999])
}

func TestScheduleLimitsTheBandwidthAndItsMeanAdmitsKeys(t *testing.T) {
	_, config := startServer(t)
	hour := time.Duration(time.Now().Hour()) * time.Hour
	config.MaxBandwidth, config.BandwidthSchedule = 24_000, node.BandwidthSchedule{{Start: hour, End: (hour + 12*time.Hour) % (24 * time.Hour), MaxBandwidth: 1000}}
	announcer := startOnlineAnnouncer(t, node.Options{Host: startHost(t)}, config)
	scheduled := announcer.Stats()
	require.EqualValues(t, 1000, scheduled.Network.MaxBandwidth)

	config.DataDir, config.MaxBandwidth, config.BandwidthSchedule = t.TempDir(), 12_500, nil
	require.InEpsilon(t, startOnlineAnnouncer(t, node.Options{Host: startHost(t)}, config).Stats().CapacityKeys, scheduled.CapacityKeys, 0.05)

	require.NoError(t, announcer.SetLimits(node.Limits{MaxConnections: 5, MaxDialRate: 100}))
	require.EqualValues(t, 1000, announcer.Stats().Network.MaxBandwidth)
	require.EqualValues(t, -1, announcer.Stats().CapacityKeys, "half of the day has no limit")
}
