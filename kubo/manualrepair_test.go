package kubo

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

// repairLostAllow denies and allows key in a new repository, loses the log segment with the allow, and repairs the keystore.
func repairLostAllow(t *testing.T, key, denied multihash.Multihash, options node.RepairOptions) (repoPath string) {
	repoPath = t.TempDir()
	announcer, dataDir := startPlugin(t, repoPath), filepath.Join(repoPath, pluginName)
	denyKeys(t, announcer, key, denied)
	require.NoError(t, announcer.Close())
	announcer = startPlugin(t, repoPath)
	_, err := announcer.Allow(t.Context(), []multihash.Multihash{key})
	require.NoError(t, err)
	require.NoError(t, announcer.Close())
	segments, err := filepath.Glob(filepath.Join(dataDir, keystoreDirectory, "log", "*.wal"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(segments[len(segments)-1]))
	_, err = node.Repair(t.Context(), dataDir, options)
	require.NoError(t, err)
	return repoPath
}

func TestCopyRestoresAllowAfterManualRepair(t *testing.T) {
	allowed, denied := computeKey("allowed"), computeKey("denied")
	for _, options := range []node.RepairOptions{{}, {AcceptLoss: true}} {
		announcer := startPlugin(t, repairLostAllow(t, allowed, denied, options))
		syncKeys(t, announcer, allowed, denied)
		requireSavedKeys(t, announcer, allowed)
	}
}

func TestManualRepairKeepsDenialsIfAnOlderPluginHasRun(t *testing.T) {
	allowed, denied := computeKey("allowed"), computeKey("denied")
	repoPath := repairLostAllow(t, allowed, denied, node.RepairOptions{})
	// That plugin may have denied the key again.
	replaceStrategyFile(t, repoPath)
	announcer := startPlugin(t, repoPath)
	syncKeys(t, announcer, allowed, denied)
	requireSavedKeys(t, announcer)
}
