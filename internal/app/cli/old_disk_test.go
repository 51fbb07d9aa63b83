package cli

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

// startUpload sends the first lines of a request, and returns once the node reads them. finish sends the rest, and returns the status.
func startUpload(t *testing.T, method, url, lines string) (finish func(lines string) int) {
	body, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	request.Header.Set("Expect", "100-continue")
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if response, err := http.DefaultClient.Do(request); assert.NoError(t, err) {
			defer response.Body.Close()
			status <- response.StatusCode
		}
	}()
	_, err = io.WriteString(bodyWriter, lines)
	require.NoError(t, err)
	return func(lines string) int {
		_, err := io.WriteString(bodyWriter, lines)
		require.NoError(t, err)
		require.NoError(t, bodyWriter.Close())
		return <-status
	}
}

func TestUploadFailsIfNodeIsSupersededBeforeItsCommit(t *testing.T) {
	setServeEnvironment(t)
	t.Setenv("KEYSWEEP_INTERVAL", "10s")
	owner, keys, backupDirectory := startNode(t), apitest.NewKeys(20), filepath.Join(t.TempDir(), "backup")
	requireResult(t, runCommand(t, "", "backup", "--api", owner.api, backupDirectory), 0)
	lines := apitest.FormatLines(keys[:10])
	uploads := map[string]func(string) int{
		"addition":    startUpload(t, http.MethodPost, owner.api+"/v1/dataset?name=added", lines),
		"replacement": startUpload(t, http.MethodPut, owner.api+"/v1/dataset?name=replaced", lines),
		"sync":        startUpload(t, http.MethodPost, owner.api+"/v1/sync", lines),
	}
	requireResult(t, runCommand(t, "", "resume", "--take-over", "--api", startNode(t, "--data-dir", backupDirectory).api), 0)
	waitUntilStale(t, owner, "another machine has taken this identity")
	for name, finish := range uploads {
		assert.Equal(t, http.StatusServiceUnavailable, finish(apitest.FormatLines(keys[10:])), name)
	}
}

func TestOldDiskConfirmsNothingAfterRestartOfThePeer(t *testing.T) {
	_, dataDirectory := setServeEnvironment(t)
	t.Setenv("KEYSWEEP_PROTOCOL", "/private/kad/1.0.0") // Otherwise the stock peer holds the witness too.
	peerDirectory, oldDirectory := t.TempDir(), t.TempDir()
	holder := startPeer(t, peerDirectory, loopbackMultiaddr)
	startNode(t, "--bootstrap", holder.getBootstrapAddr()).stop()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(dataDirectory)))
	node, lines := startNode(t, "--bootstrap", holder.getBootstrapAddr()), apitest.FormatLines(apitest.NewKeys(1))
	requireResult(t, runCommand(t, lines, "deny", "--api", node.api), 0)
	node.stop()
	holder.stop()

	holder = startPeer(t, peerDirectory, loopbackMultiaddr)
	old := startNode(t, "--bootstrap", holder.getBootstrapAddr(), "--data-dir", oldDirectory)
	requireResult(t, runCommand(t, lines, "provide", "--api", old.api), exitUnavailable, "its disk is older")
}

func TestBackupOfFormatOneIsStale(t *testing.T) {
	_, dataDirectory := setServeEnvironment(t)
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS("../daemon/testdata/node-191be65")))
	// A backup has the same files, except the locks. The ledger holds an address that is not the test's own.
	for _, name := range []string{"LOCK", "keystore/LOCK", "keystore/state.wal"} {
		require.NoError(t, os.Remove(filepath.Join(dataDirectory, name)))
	}
	lines := apitest.FormatLines(apitest.NewKeys(1))
	for range 2 {
		node := startNode(t)
		requireResult(t, runCommand(t, lines, "provide", "--api", node.api), exitUnavailable, "it started on a backup")
		node.stop()
	}
	node := startNode(t)
	requireResult(t, runCommand(t, "", "resume", "--api", node.api), 0, "resumed")
	node.stop()
	requireResult(t, runCommand(t, lines, "provide", "--api", startNode(t).api), 0)
}
