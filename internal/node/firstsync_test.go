package node_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestAnnouncingWaitsForTheRemovalsOfASyncOverCapacity(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 30_000)
	require.NoError(t, errors.Join(announcer.Provide(t.Context(), keys[:2]...), announcer.Close()))
	server, serverConfig := startServer(t)
	config.Bootstrap, config.Interval, config.RecordTTL, config.MaxBandwidth = serverConfig.Bootstrap, time.Minute, time.Hour, 1000
	mayAnnounce := make(chan struct{})
	parts := node.Options{Host: startHost(t), FirstSync: node.FirstSyncOptions{MayAnnounce: mayAnnounce, AfterRemovals: sync.OnceFunc(func() { close(mayAnnounce) })}}
	announcer = startAnnouncer(t, parts, config)

	errListing := errors.New("listing failed")
	_, err := announcer.Sync(t.Context(), streamKeys(keys[1:2], errListing))
	require.ErrorIs(t, err, errListing)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = announcer.Verify(ctx, keys[0])
	require.ErrorIs(t, err, context.DeadlineExceeded)

	_, err = announcer.Sync(t.Context(), streamKeys(keys[1:], nil))
	require.ErrorIs(t, err, node.ErrCapacity)
	require.NotContains(t, listKeys(t, announcer), keys[0])
	waitUntil(t, func() bool { return hasRecord(server, keys[1]) })
	require.False(t, hasRecord(server, keys[0]))
}
