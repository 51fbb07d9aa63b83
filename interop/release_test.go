//go:build deploy

package interop

import (
	"flag"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var releaseDirectory = flag.String("release", "../dist", "`directory` in which scripts/release.sh has built one platform")

func findReleaseFile(t *testing.T, suffix string) string {
	paths, err := filepath.Glob(filepath.Join(*releaseDirectory, "*"+suffix))
	require.NoError(t, err)
	require.Len(t, paths, 1, "files ending in %s in -release %s", suffix, *releaseDirectory)
	return paths[0]
}

// unpackRelease returns a directory with the content of the release archive.
func unpackRelease(t *testing.T) string {
	directory := t.TempDir()
	runCommand(t, newCommand(t.Context(), "tar", "-xzf", findReleaseFile(t, ".tar.gz"), "-C", directory, "--strip-components=1"), "")
	return directory
}

// newReleasedKuboNode is newKuboNode without stock Kubo.
func newReleasedKuboNode(t *testing.T, releasePath string) *kuboNode {
	node := &kuboNode{t: t, binary: filepath.Join(releasePath, "ipfs"), repoPath: t.TempDir()}
	node.run("init", "--profile=test")
	node.run("config", "--json", "Version.SwarmCheckEnabled", "false")
	node.run("config", "--json", "Import.FastProvideRoot", "false")
	require.NoError(t, node.id.UnmarshalText([]byte(node.run("config", "Identity.PeerID"))))
	return node
}

func TestReleaseArchiveHasPluginAndChangelog(t *testing.T) {
	t.Parallel()
	releasePath, server := unpackRelease(t), startServer(t, lanProtocol)
	require.FileExists(t, filepath.Join(releasePath, "CHANGELOG.md"))
	node := newReleasedKuboNode(t, releasePath).start()
	node.connectTo(server.serverAddr)
	server.waitForRecords(t, node.id, node.addFile().leaf)
	require.NotNil(t, node.getProviderStats(t).Keysweep)
}
