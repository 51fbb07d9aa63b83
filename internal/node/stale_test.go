package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

func TestNodeOnBackupIsSilentUntilSyncOrResume(t *testing.T) {
	offlineServer, originalConfig := startServer(t)
	require.NoError(t, offlineServer.Host().Close())
	original, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, originalConfig), generateKeys(t, 0, 30)
	require.NoError(t, original.Provide(t.Context(), keys[:20]...))

	for _, usesSync := range []bool{true, false} {
		server, config := startServer(t)
		require.NoError(t, original.Backup(t.Context(), config.DataDir))
		require.Nil(t, original.Stats().Stale)
		nodeHost := startHost(t)
		require.NoError(t, startAnnouncer(t, node.Options{Host: nodeHost}, config).Close())
		restored := startAnnouncer(t, node.Options{Host: nodeHost}, config)
		require.ErrorIs(t, restored.Provide(t.Context(), keys[20]), node.ErrStale)
		_, err := restored.KeyStatus(t.Context(), keys[0])
		require.ErrorIs(t, err, node.ErrStale)
		_, err = restored.Verify(t.Context(), keys[0])
		require.ErrorIs(t, err, node.ErrStale)
		require.NoError(t, restored.Remove(t.Context(), keys[0]))
		_, err = restored.SyncKeys(t.Context(), keyinput.NewStream(keys[10:]...), node.SyncOptions{DryRun: true})
		require.NoError(t, err)
		stats := restored.Stats()
		require.Equal(t, "backup", stats.Stale.Cause)
		require.Equal(t, node.LimitStale, stats.BindingLimit)
		require.Zero(t, stats.Totals.Dials)

		if usesSync {
			_, err = restored.Sync(t.Context(), keyinput.NewStream(keys[10:]...))
		} else {
			_, err = restored.Resume(t.Context(), node.ResumeOptions{})
		}
		require.NoError(t, err)
		expected := listKeys(t, restored)
		waitUntil(t, func() bool {
			counts, err := restored.CountFindable(t.Context(), keys)
			return err == nil && counts == node.FindableCounts{Findable: int64(len(expected)), Absent: int64(len(keys) - len(expected))}
		})
		require.False(t, hasRecord(server, keys[0]))
		require.Equal(t, !usesSync, hasRecord(server, keys[1]))
		require.NoError(t, restored.Close())
		require.Nil(t, startAnnouncer(t, node.Options{Host: nodeHost}, config).Stats().Stale)
	}
}

func TestSyncLeavesBackupWithDenialsStale(t *testing.T) {
	_, config := startServer(t)
	original, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 3)
	_, err := original.Deny(t.Context(), keys[:1])
	require.NoError(t, err)
	config.DataDir = t.TempDir()
	require.NoError(t, original.Backup(t.Context(), config.DataDir))
	restored := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	_, err = restored.Sync(t.Context(), keyinput.NewStream(keys...))
	require.NoError(t, err)
	require.Contains(t, restored.Stats().Stale.Message, "may lack denials")
	_, err = restored.Deny(t.Context(), keys[1:2])
	require.NoError(t, err)
	_, err = restored.Resume(t.Context(), node.ResumeOptions{})
	require.NoError(t, err)
	require.Equal(t, keys[2:], listKeys(t, restored))
	require.Nil(t, restored.Stats().Stale)
}

func TestEndOfStalenessDiscardsLedgerOnDisk(t *testing.T) {
	_, config := startServer(t)
	fs, nodeHost, keys := vfs.NewCrashableMem(), startHost(t), generateKeys(t, 0, 1)
	original := startOnlineAnnouncer(t, node.Options{Host: nodeHost, FS: fs}, config)
	require.NoError(t, original.Provide(t.Context(), keys...))
	waitUntilFindable(t, original, keys[0])
	require.NoError(t, original.Close())
	// These nodes make no visit, so only the stored ledger can name a holder.
	startSilentNode := func(fs vfs.FS) *node.Node {
		return startAnnouncer(t, node.Options{Host: nodeHost, FS: fs, FirstSync: node.FirstSyncOptions{MayAnnounce: make(chan struct{})}}, config)
	}
	countHolders := func(announcer *node.Node) int {
		status, err := announcer.KeyStatus(t.Context(), keys[0])
		require.NoError(t, err)
		require.NoError(t, announcer.Close())
		return len(status.Holders)
	}
	require.Equal(t, 1, countHolders(startSilentNode(fs)))

	require.NoError(t, ownership.MarkBehind(durable.Directory{FS: fs, Path: config.DataDir}, nodeHost.ID().String()))
	resumed := startSilentNode(fs)
	_, err := resumed.Resume(t.Context(), node.ResumeOptions{})
	require.NoError(t, err)
	crashedFS := fs.CrashClone(vfs.CrashCloneCfg{})
	require.Zero(t, countHolders(resumed))
	require.Zero(t, countHolders(startSilentNode(crashedFS)))
}
