package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestStreamingCallsStartBeforeTheyWaitForTheWitness(t *testing.T) {
	server, config := startServer(t)
	nodeHost, keys := startHost(t), generateKeys(t, 0, 2)
	require.NoError(t, server.Host().Close())
	announcer := startAnnouncer(t, node.Options{Host: nodeHost, Witness: node.WitnessOptions{Identity: nodeHost.Peerstore().PrivKey(nodeHost.ID())}}, config)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, announcer.Provide(ctx, keys[1]), context.DeadlineExceeded, "calls wait for the witness")

	syncErr, datasetErr := make(chan error, 1), make(chan error, 1)
	go func() {
		_, err := announcer.Sync(t.Context(), streamKeys(keys, nil))
		syncErr <- err
	}()
	go func() {
		_, err := announcer.PutDataset(t.Context(), "a", streamKeys(keys, nil), node.DatasetOptions{Replace: true})
		datasetErr <- err
	}()
	require.Eventually(t, func() bool { return announcer.Stats().Sync.Phase != "" }, 10*time.Second, time.Millisecond, "later calls override the sync")
	require.Eventually(t, func() bool {
		_, err := announcer.RemoveDataset(t.Context(), "a")
		return err == nil
	}, 10*time.Second, time.Millisecond, "a removal cancels the write")
	require.NoError(t, announcer.Close())
	require.ErrorIs(t, <-syncErr, node.ErrClosed)
	// The write ends at once if the removal precedes its wait for the witness.
	if err := <-datasetErr; !errors.Is(err, node.ErrDatasetRemoved) {
		require.ErrorIs(t, err, node.ErrClosed)
	}
}
