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
