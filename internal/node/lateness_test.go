package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestTransfersOvertakeSmallCallsWhileRecordsAreLate(t *testing.T) {
	_, config := startServer(t)
	offline, keys := config, generateKeys(t, 0, 5001)
	offline.Bootstrap, offline.BootstrapFunc = nil, func() []peer.AddrInfo { return nil }
	announcer := startAnnouncer(t, node.Options{Host: startHost(t)}, offline)
	require.NoError(t, errors.Join(announcer.Provide(t.Context(), keys[1:]...), announcer.Close()))

	// The grace is 2 s, and the keys take several minutes.
	config.Interval, config.RecordTTL, config.MaxBandwidth = 22*time.Second, time.Hour, 2000
	announcer = startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	callUntilLate := func(expected bool) {
		waitUntil(t, func() bool {
			return announcer.Remove(t.Context(), keys[0]) == nil && node.AreTransfersLate(announcer) == expected
		})
	}
	callUntilLate(true)
	require.NoError(t, announcer.SetLimits(node.Limits{MaxConnections: config.MaxConnections, MaxDialRate: config.MaxDialRate}))
	require.NoError(t, announcer.Remove(t.Context(), keys...))
	callUntilLate(false)
}
