package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

// Only the Kubo plugin has a second copy of the denials, which shows that the backup lacks none.
func TestBackupWithDenialNeedsResumeAfterCompleteSync(t *testing.T) {
	_, config := startServer(t)
	original, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 2)
	_, err := original.Deny(t.Context(), keys[:1])
	require.NoError(t, err)
	config.DataDir = t.TempDir()
	require.NoError(t, original.Backup(t.Context(), config.DataDir))
	restored := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	_, err = restored.Sync(t.Context(), streamKeys(keys[1:], nil))
	require.NoError(t, err)
	require.ErrorIs(t, restored.Provide(t.Context(), keys[1]), node.ErrStale)
	_, err = restored.Resume(t.Context(), node.ResumeOptions{})
	require.NoError(t, err)
	require.NoError(t, restored.Provide(t.Context(), keys[1]))
}
