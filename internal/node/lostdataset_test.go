package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

func TestSyncRemovesKeysOfLostDatasetOnlyWithAllowShrink(t *testing.T) {
	_, config := startServer(t)
	h, keys := startHost(t), generateKeys(t, 0, 5000)
	announcer := startAnnouncer(t, node.Options{Host: h}, config)
	_, err := announcer.PutDataset(t.Context(), "collection", keyinput.NewStream(keys...), node.DatasetOptions{Replace: true})
	require.NoError(t, err)
	require.NoError(t, announcer.Close())

	// This loses the second of two commits, which accepts the staged keys.
	segment := filepath.Join(config.DataDir, "keystore", "log", "0000000000000001.wal")
	content, err := os.ReadFile(segment)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(segment, int64(bytes.LastIndex(content, []byte("collection")))))
	repaired, err := node.Repair(t.Context(), config.DataDir, node.RepairOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 4096, repaired.Keys)

	announcer = startAnnouncer(t, node.Options{Host: h}, config)
	for _, options := range []node.SyncOptions{{DryRun: true}, {}, {AllowShrink: true, DryRun: true}, {AllowShrink: true}} {
		require.NotEmpty(t, announcer.Stats().Damage)
		require.EqualValues(t, 4096, announcer.Stats().Keys)
		expected := node.SyncResult{Unchanged: 4000, Held: 96}
		if options.AllowShrink {
			expected = node.SyncResult{Unchanged: 4000, Removed: 96}
		}
		result, err := announcer.SyncKeys(t.Context(), keyinput.NewStream(keys[:4000]...), options)
		require.NoError(t, err)
		require.Equal(t, expected, result)
	}
	require.Empty(t, announcer.Stats().Damage)
}
