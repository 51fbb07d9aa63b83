package kubo

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

func denyKeys(t *testing.T, announcer *blockAnnouncer, keys ...multihash.Multihash) {
	_, err := announcer.Deny(t.Context(), keys)
	require.NoError(t, err)
}

func syncKeys(t *testing.T, announcer *blockAnnouncer, keys ...multihash.Multihash) {
	_, err := announcer.Sync(t.Context(), streamKeys(nil, keys...))
	require.NoError(t, err)
}

// restoreBackup replaces the data directory of a new repository by a backup with the denials before, after which change has run.
func restoreBackup(t *testing.T, before []multihash.Multihash, change func(*blockAnnouncer)) (repoPath string) {
	repoPath = t.TempDir()
	announcer, backupPath, dataDir := startAnnouncer(t, repoPath), filepath.Join(t.TempDir(), "backup"), filepath.Join(repoPath, pluginName)
	denyKeys(t, announcer, before...)
	require.NoError(t, announcer.Backup(t.Context(), backupPath))
	change(announcer)
	require.NoError(t, announcer.Close())
	require.NoError(t, os.RemoveAll(dataDir))
	require.NoError(t, os.Rename(backupPath, dataDir))
	return repoPath
}

func TestSyncEndsStalenessOfBackupAndKeepsLaterDenials(t *testing.T) {
	early, late, other := computeKey("early"), computeKey("late"), computeKey("other")
	for _, before := range [][]multihash.Multihash{nil, {early}} {
		announcer := startAnnouncer(t, restoreBackup(t, before, func(announcer *blockAnnouncer) { denyKeys(t, announcer, early, late) }))
		require.NotNil(t, announcer.Stats().Stale)
		syncKeys(t, announcer, early, late, other)
		require.Nil(t, announcer.Stats().Stale)
		requireSavedKeys(t, announcer, other)
	}
}

func TestBackupWithDenialsNeedsResumeWithoutACurrentCopy(t *testing.T) {
	denied := computeKey("denied")
	for name, change := range map[string]func(*testing.T, *blockAnnouncer){
		"missing": func(t *testing.T, a *blockAnnouncer) { require.NoError(t, a.denials.directory.RemoveFile(denialsFile)) },
		"damaged": func(t *testing.T, a *blockAnnouncer) {
			require.NoError(t, a.denials.directory.WriteFile(denialsFile, append(computeKey("denied"), "sum?"...)))
		},
		"restored": func(t *testing.T, a *blockAnnouncer) {
			content, err := a.denials.directory.ReadFile(denialsFile)
			require.NoError(t, err)
			require.NoError(t, a.denials.directory.WriteFile(denialsFile, content))
		},
		"lacks a denial": func(t *testing.T, a *blockAnnouncer) {
			_, err := a.Allow(t.Context(), []multihash.Multihash{denied})
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			repoPath := restoreBackup(t, []multihash.Multihash{denied}, func(announcer *blockAnnouncer) { change(t, announcer) })
			announcer := startAnnouncer(t, repoPath)
			denyKeys(t, announcer, computeKey("repeated by the operator"))
			require.NoError(t, announcer.Close())

			announcer = startAnnouncer(t, repoPath)
			syncKeys(t, announcer, denied)
			require.NotNil(t, announcer.Stats().Stale)
			_, err := announcer.Resume(t.Context(), node.ResumeOptions{})
			require.NoError(t, err)
			require.Len(t, readDenialCopy(announcer.denials.directory).keys, 2)
		})
	}
}

func TestBackupWithoutDenialsNeedsResumeWithoutACurrentCopy(t *testing.T) {
	denied := computeKey("denied")
	announcer := startPlugin(t, restoreBackup(t, nil, func(announcer *blockAnnouncer) {
		denyKeys(t, announcer, denied)
		require.NoError(t, announcer.denials.directory.RemoveFile(denialsFile))
	}))
	syncKeys(t, announcer, denied)
	require.NotNil(t, announcer.Stats().Stale)
	_, err := announcer.Resume(t.Context(), node.ResumeOptions{})
	require.NoError(t, err)
	require.Nil(t, announcer.Stats().Stale)
}

func TestCopyThatIsRestoredFromHardLinksIsNotCurrent(t *testing.T) {
	announcer, backup := startAnnouncer(t, t.TempDir()), durable.Directory{FS: vfs.Default, Path: t.TempDir()}
	for _, name := range []string{denialsFile, stampFile} {
		require.NoError(t, os.Link(announcer.denials.directory.Join(name), backup.Join(name)))
	}
	denyKeys(t, announcer, computeKey("denied"))
	require.False(t, readDenialCopy(backup).isCurrent.Load())
	require.True(t, readDenialCopy(announcer.denials.directory).isCurrent.Load())
}

func TestDenialsAndAllowsOutlastTheDataDirectory(t *testing.T) {
	repoPath, denied, allowed := t.TempDir(), computeKey("denied"), computeKey("allowed")
	announcer := startAnnouncer(t, repoPath)
	denyKeys(t, announcer, denied, allowed)
	_, err := announcer.Allow(t.Context(), []multihash.Multihash{allowed})
	require.NoError(t, err)
	require.NoError(t, announcer.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(repoPath, pluginName)))

	announcer = startAnnouncer(t, repoPath)
	syncKeys(t, announcer, denied, allowed)
	requireSavedKeys(t, announcer, allowed)
}

func TestDenialsOutlastAStartOnAnOlderBackup(t *testing.T) {
	allowed, denied := computeKey("allowed"), computeKey("denied")
	repoPath := restoreBackup(t, []multihash.Multihash{allowed}, func(announcer *blockAnnouncer) {
		_, err := announcer.Allow(t.Context(), []multihash.Multihash{allowed})
		require.NoError(t, err)
		denyKeys(t, announcer, denied)
	})
	require.NoError(t, startAnnouncer(t, repoPath).Close())
	require.NoError(t, os.RemoveAll(filepath.Join(repoPath, pluginName)))
	announcer := startAnnouncer(t, repoPath)
	syncKeys(t, announcer, denied)
	requireSavedKeys(t, announcer)
}

func TestCopyUndoesDenialThatARepairHasRevived(t *testing.T) {
	announcer, denied, revived := startAnnouncer(t, t.TempDir()), computeKey("denied"), computeKey("revived")
	denyKeys(t, announcer, denied)
	_, err := announcer.Node.Deny(t.Context(), []multihash.Multihash{revived})
	require.NoError(t, err)
	require.NoError(t, announcer.mergeDenials(t.Context(), true))
	syncKeys(t, announcer, denied, revived)
	requireSavedKeys(t, announcer, revived)
}
