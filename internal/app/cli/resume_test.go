package cli

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func waitUntilStale(t *testing.T, node runningNode, reason string) {
	t.Helper()
	require.Eventually(t, func() bool {
		return strings.Contains(runCommand(t, "", "stats", "--api", node.api).stdout, "stale: "+reason)
	}, time.Minute, 20*time.Millisecond)
}

func countAnnouncedKeys(t *testing.T, server *dht.IpfsDHT, keys []multihash.Multihash) (count int) {
	for _, key := range keys {
		providers, err := server.ProviderStore().GetProviders(t.Context(), key)
		require.NoError(t, err)
		count += min(len(providers), 1)
	}
	return count
}

func TestOldDiskAnnouncesNoRemovedKey(t *testing.T) {
	server, dataDirectory := setServeEnvironment(t)
	keys, oldDirectory := apitest.NewKeys(30), t.TempDir()
	// The node has no peer while it saves the keys, so only a node on the copy could announce the removed ones.
	stoppedServer, stoppedAddress := startStockPeer(t)
	require.NoError(t, stoppedServer.Host().Close())
	node := startNode(t, "--bootstrap", stoppedAddress)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:20]), "provide", "--api", node.api, "--wait", "300ms"), exitCheckFailed, "0 of 20 keys confirmed")
	node.stop()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(dataDirectory)))
	node = startNode(t, "--bootstrap", stoppedAddress)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:10]), "remove", "--api", node.api), 0)
	node.stop()
	node = startNode(t)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[10:20]), "provide", "--api", node.api, "--wait", "1m"), 0)
	require.Equal(t, 10, countAnnouncedKeys(t, server, keys))
	node.stop()

	replacement := startNode(t, "--data-dir", oldDirectory)
	waitUntilStale(t, replacement, "its disk is older")
	response, err := http.Get(replacement.api + "/readyz")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "not ready: the node is stale")
	requireResult(t, runCommand(t, apitest.FormatLines(keys), "provide", "--api", replacement.api), exitUnavailable, "stale", "keysweep sync")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[10:]), "sync", "--api", replacement.api), 0)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[10:]), "provide", "--api", replacement.api, "--wait", "1m"), 0)
	require.Zero(t, countAnnouncedKeys(t, server, keys[:10]))
	require.Equal(t, 20, countAnnouncedKeys(t, server, keys[10:]))

	waitUntilStale(t, startNode(t), "another machine has taken this identity")
	requireResult(t, runCommand(t, "", "resume", "--api", replacement.api), 0, "was not stale")
}

func TestRestoreDrillNeedsTakeOverToSilenceTheOwner(t *testing.T) {
	setServeEnvironment(t)
	t.Setenv("KEYSWEEP_INTERVAL", "10s")
	owner, lines, backupDirectory := startNode(t), apitest.FormatLines(apitest.NewKeys(5)), filepath.Join(t.TempDir(), "backup")
	requireResult(t, runCommand(t, lines, "provide", "--api", owner.api, "--wait", "1m"), 0)
	requireResult(t, runCommand(t, "", "backup", "--api", owner.api, backupDirectory), 0)
	drill := startNode(t, "--data-dir", backupDirectory)
	requireResult(t, runCommand(t, lines, "sync", "--api", drill.api), 0, "still stale: another machine")
	requireResult(t, runCommand(t, "", "resume", "--api", drill.api), exitFailure, "--take-over")
	requireResult(t, runCommand(t, lines, "provide", "--api", owner.api), 0)

	requireResult(t, runCommand(t, "", "resume", "--take-over", "--api", drill.api), 0, "resumed")
	waitUntilStale(t, owner, "another machine has taken this identity")
	requireResult(t, runCommand(t, lines, "provide", "--api", drill.api), 0)
}

func TestIdentityFileOutlivesTheDataDirectory(t *testing.T) {
	_, dataDirectory := setServeEnvironment(t)
	identityFile, backupDirectory := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "backup")
	node := startNode(t, "--identity-file", identityFile)
	requireResult(t, runCommand(t, "", "backup", "--api", node.api, backupDirectory), 0)
	node.stop()
	require.NoFileExists(t, filepath.Join(dataDirectory, "identity"))
	require.NoFileExists(t, filepath.Join(backupDirectory, "identity"))
	requireResult(t, runCommand(t, "", "serve"), exitFailure, "--identity-file")

	replacement := startNode(t, "--identity-file", identityFile, "--data-dir", t.TempDir())
	require.Equal(t, node.peerID, replacement.peerID)
	waitUntilStale(t, replacement, "its disk is older")
	requireResult(t, runCommand(t, "", "resume", "--api", replacement.api), 0, "resumed")

	otherDirectory := t.TempDir()
	startNode(t, "--data-dir", otherDirectory).stop()
	requireResult(t, runCommand(t, "", "serve", "--identity-file", identityFile, "--data-dir", otherDirectory), exitFailure, "does not hold the data directory's identity")
}
