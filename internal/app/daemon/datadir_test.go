package daemon

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/httpapi"
)

func loadIdentity(t *testing.T, fs vfs.FS, path string) crypto.PrivKey {
	t.Helper()
	dataDir, err := OpenDataDir(fs, path, IdentityOptions{})
	require.NoError(t, err)
	require.NoError(t, dataDir.Close())
	return dataDir.Identity
}

func TestIdentitySurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	identity := loadIdentity(t, fs, "/var/lib/node")
	require.True(t, identity.Equals(loadIdentity(t, fs.CrashClone(vfs.CrashCloneCfg{}), "/var/lib/node")))
}

func TestPowerLossDuringFirstStartLeavesUsableDirectory(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	loadIdentity(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		for range 20 {
			loadIdentity(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), "/node")
		}
		return nil
	})), "/node")
}

func TestCorruptIdentityIsNeverReplaced(t *testing.T) {
	directory := t.TempDir()
	loadIdentity(t, vfs.Default, directory)
	path := filepath.Join(directory, identityFileName)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range original {
		flipped := slices.Clone(original)
		flipped[offset] ^= 1
		for _, corrupt := range [][]byte{flipped, original[:offset]} {
			require.NoError(t, os.WriteFile(path, corrupt, 0o600))
			_, err := OpenDataDir(vfs.Default, directory, IdentityOptions{AllowNew: true})
			require.ErrorContains(t, err, path+" is corrupt")
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, corrupt, content)
		}
	}
}

func TestIdentityIsReadableOnlyByItsOwner(t *testing.T) {
	directory := t.TempDir()
	loadIdentity(t, vfs.Default, directory)
	info, err := os.Stat(filepath.Join(directory, identityFileName))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestBackupIsCompleteOrAbsent(t *testing.T) {
	fs, backupErr := vfs.NewCrashableMem(), errors.New("disk full")
	var isFailing atomic.Bool
	isFailing.Store(true)
	announcer := apitest.StartAnnouncer(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "/backups") {
			return backupErr
		}
		return nil
	})))
	node := nodeWithIdentity{nodeWithDenylists{Node: announcer}, fs, loadIdentity(t, fs, "/node")}
	require.ErrorIs(t, node.Backup(t.Context(), "/backups/first"), backupErr)
	names, err := fs.List("/backups")
	require.NoError(t, err)
	require.Empty(t, names)

	isFailing.Store(false)
	require.NoError(t, node.Backup(t.Context(), "/backups/first"))
	require.True(t, node.identity.Equals(loadIdentity(t, fs.CrashClone(vfs.CrashCloneCfg{}), "/backups/first")))
	require.ErrorIs(t, node.Backup(t.Context(), "/backups/first"), httpapi.ErrInvalidDirectory)
}
