package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/node"
)

func TestRepairedBackupIsStale(t *testing.T) {
	_, config := startServer(t)
	original := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	require.NoError(t, original.Provide(t.Context(), generateKeys(t, 0, 3)...))
	config.DataDir = t.TempDir()
	require.NoError(t, original.Backup(t.Context(), config.DataDir))
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDir, "keystore", "CHECKPOINT"), []byte("damaged"), 0o600))
	_, err := node.Repair(t.Context(), config.DataDir, node.RepairOptions{})
	require.NoError(t, err)
	require.NotNil(t, startAnnouncer(t, node.Options{Host: startHost(t)}, config).Stats().Stale)
}

func TestRestoreKeepsCallsAfterTheBackup(t *testing.T) {
	_, config := startServer(t)
	original := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	config.DataDir = t.TempDir()
	require.NoError(t, original.Backup(t.Context(), config.DataDir))
	require.NoError(t, original.Provide(t.Context(), generateKeys(t, 0, 1)...))
	restored := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	_, err := restored.Resume(t.Context(), node.ResumeOptions{})
	require.NoError(t, err)
	var violation error
	if len(listKeys(t, restored)) == 0 {
		violation = errors.New("the restored node lacks a key that was confirmed after the backup")
	}
	expectfail.Check(t, "KB7", violation)
}
