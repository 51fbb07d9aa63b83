package kubo

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/go-datastore"
	dssync "github.com/ipfs/go-datastore/sync"
	"github.com/ipfs/kubo/config"
	serialize "github.com/ipfs/kubo/config/serialize"
	"github.com/ipfs/kubo/repo"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

type mockRepo struct {
	repo.Mock
	path string
}

func (r *mockRepo) Path() string { return r.path }

// startPlugin is startAnnouncer by way of openAnnouncer, on a repository without blocks, whose denylists Kubo has not loaded.
func startPlugin(t *testing.T, repoPath string) *blockAnnouncer {
	repository := &mockRepo{repo.Mock{D: dssync.MutexWrap(datastore.NewMapDatastore())}, repoPath}
	config := node.DefaultConfig()
	config.DataDir, config.BootstrapFunc = filepath.Join(repoPath, pluginName), func() []peer.AddrInfo { return nil }
	announcer, err := openAnnouncer(providerInput{
		Repo: repository, Config: &repository.C, Marker: newSyncMarker(repository), Host: startLoopbackHost(t),
		Denylists: newDenylists(denylistInput{Repo: repository, Blocker: &nopfs.Blocker{}}),
	}, config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = announcer.Close() })
	return announcer
}

// replaceStrategyFile does what each start of the plugin of commit 8a274e8 does.
func replaceStrategyFile(t *testing.T, repoPath string) {
	require.NoError(t, serialize.WriteConfigFile(filepath.Join(repoPath, pluginName, strategyFile), "all"))
}

// allowInKeystore ends the denial of key, and leaves the copy as it is.
func allowInKeystore(t *testing.T, repoPath string, key multihash.Multihash) {
	store, err := keystore.Open(filepath.Join(repoPath, pluginName, keystoreDirectory), keystore.Options{})
	require.NoError(t, err)
	_, err = store.Catalog().Allow(t.Context(), [][]byte{key}, catalog.DenialOptions{})
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

func TestAllowUnderAnOlderPluginOutlastsTheUpgrade(t *testing.T) {
	repoPath, allowed, denied := t.TempDir(), computeKey("allowed"), computeKey("denied")
	announcer := startPlugin(t, repoPath)
	denyKeys(t, announcer, allowed, denied)
	require.NoError(t, announcer.Close())
	replaceStrategyFile(t, repoPath)
	allowInKeystore(t, repoPath, allowed)
	isCurrent := readDenialCopy(durable.Directory{FS: vfs.Default, Path: repoPath}).isCurrent.Load()

	for range 2 {
		announcer = startPlugin(t, repoPath)
		syncKeys(t, announcer, allowed, denied)
		requireSavedKeys(t, announcer, allowed)
		require.NoError(t, announcer.Close())
		require.NoError(t, os.RemoveAll(filepath.Join(repoPath, pluginName)))
	}
	require.False(t, isCurrent, "a repair would have trusted a copy that may lack denials of the older plugin")
}

func TestCopyRestoresDenialWithoutEvidenceOfAnAllow(t *testing.T) {
	denied := computeKey("denied")
	for name, loseDenial := range map[string]func(t *testing.T, repoPath string, earlierOrigin []byte){
		"no older plugin has run": func(t *testing.T, repoPath string, _ []byte) { allowInKeystore(t, repoPath, denied) },
		"the keystore was deleted": func(t *testing.T, repoPath string, _ []byte) {
			replaceStrategyFile(t, repoPath)
			require.NoError(t, os.RemoveAll(filepath.Join(repoPath, pluginName, keystoreDirectory)))
		},
		"the changed files were restored": func(t *testing.T, repoPath string, earlierOrigin []byte) {
			replaceStrategyFile(t, repoPath)
			allowInKeystore(t, repoPath, denied)
			require.NoError(t, os.WriteFile(filepath.Join(repoPath, pluginName, keystoreDirectory, originFile), earlierOrigin, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			repoPath := t.TempDir()
			announcer := startPlugin(t, repoPath)
			earlierOrigin, err := os.ReadFile(filepath.Join(repoPath, pluginName, keystoreDirectory, originFile))
			require.NoError(t, err)
			denyKeys(t, announcer, denied)
			require.NoError(t, announcer.Close())
			loseDenial(t, repoPath, earlierOrigin)

			announcer = startPlugin(t, repoPath)
			syncKeys(t, announcer, denied)
			requireSavedKeys(t, announcer)
		})
	}
}

func TestKeystoreThatIsRestoredInPlaceBeforeAnOlderPluginRunsGetsLaterDenials(t *testing.T) {
	repoPath, backupPath, denied := t.TempDir(), t.TempDir(), computeKey("denied")
	keystorePath, formatPath := filepath.Join(repoPath, pluginName, keystoreDirectory), filepath.Join(repoPath, keystoreFormatFile)
	require.NoError(t, startPlugin(t, repoPath).Close())
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(keystorePath)))
	announcer := startPlugin(t, repoPath)
	denyKeys(t, announcer, denied)
	require.NoError(t, announcer.Close())
	// As with rsync, the unchanged FORMAT keeps its inode.
	require.NoError(t, errors.Join(os.Rename(filepath.Join(keystorePath, keystoreFormatFile), formatPath), os.RemoveAll(keystorePath),
		os.CopyFS(keystorePath, os.DirFS(backupPath)), os.Rename(formatPath, filepath.Join(keystorePath, keystoreFormatFile))))
	replaceStrategyFile(t, repoPath)

	announcer = startPlugin(t, repoPath)
	syncKeys(t, announcer, denied)
	requireSavedKeys(t, announcer)
}

func TestFailedStartWithANewStrategyKeepsTheCopyCurrent(t *testing.T) {
	repository := &mockRepo{path: t.TempDir()}
	require.NoError(t, startPlugin(t, repository.path).Close())
	repository.C.Provide.Strategy = config.NewOptionalString("pinned")
	invalidConfig := node.Config{DataDir: filepath.Join(repository.path, pluginName), Interval: -1}
	_, err := openAnnouncer(providerInput{Repo: repository, Config: &repository.C, Marker: newSyncMarker(repository), Host: startLoopbackHost(t)}, invalidConfig)
	require.Error(t, err)
	require.True(t, readDenialCopy(durable.Directory{FS: vfs.Default, Path: repository.path}).isCurrent.Load())
}
