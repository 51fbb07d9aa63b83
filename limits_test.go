package keysweep_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
)

func TestSetLimitsChangesAdmissionOfRunningNode(t *testing.T) {
	_, config := startServer(t)
	config.Interval, config.RecordTTL, config.MaxBandwidth = time.Minute, time.Hour, 10_000
	announcer, keys := startAnnouncer(t, startHost(t), config), generateKeys(t, 0, 20_000)
	waitUntil(t, func() bool { return announcer.Stats().Network.Online })
	require.ErrorIs(t, announcer.Provide(t.Context(), keys...), keysweep.ErrCapacity)

	require.ErrorContains(t, announcer.SetLimits(keysweep.Limits{MaxConnections: 5}), "MaxDialRate is 0")
	require.ErrorIs(t, announcer.Provide(t.Context(), keys...), keysweep.ErrCapacity)

	limits := keysweep.Limits{MaxConnections: 5, MaxDialRate: 100}
	require.NoError(t, announcer.SetLimits(limits))
	require.Equal(t, 5, announcer.Stats().Network.MaxConnections)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	waitUntilFindable(t, announcer, keys[0])

	require.NoError(t, announcer.Close())
	require.ErrorIs(t, announcer.SetLimits(limits), keysweep.ErrClosed)
}
