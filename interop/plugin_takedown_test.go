package interop

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeDenylist writes one of Kubo's denylists, which Kubo itself loads at its next start.
func (n *kuboNode) writeDenylist(rules string) {
	directory := filepath.Join(n.repoPath, "denylists")
	require.NoError(n.t, os.MkdirAll(directory, 0o700))
	require.NoError(n.t, os.WriteFile(filepath.Join(directory, "test.deny"), []byte(rules), 0o600))
}

func TestPluginAnnouncesNoKeyOnKuboDenylist(t *testing.T) {
	t.Parallel()
	// Kubo is still loading a list of this size when the first listing starts.
	var padding strings.Builder
	for index := range 200_000 {
		fmt.Fprintf(&padding, "//%064x\n", index)
	}
	for _, strategy := range []string{"all", "pinned"} {
		t.Run(strategy, func(t *testing.T) {
			node := newKuboNode(t, pluginBinary)
			node.run("config", "Provide.Strategy", strategy)
			kept, blocked, doubleHashed := node.addFile(), node.addFile(), node.addFile()
			node.writeDenylist(padding.String() + fmt.Sprintf("/ipfs/%s\n//%x\n", blocked.root, sha256.Sum256([]byte(doubleHashed.root.String()+"/"))))
			server := joinNewServer(t, node.start())
			server.waitForRecords(t, node.id, kept.root, blocked.leaf) // Bitswap still serves the leaves of a blocked root.
			node.run("routing", "reprovide")
			node.waitForStat(`Findable: +100.00%`)
			require.Zero(t, server.countRecords(t, node.id, blocked.root, doubleHashed.root))
		})
	}
}

func TestPluginRemovesSavedKeyOnKuboDenylist(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "Provide.Strategy", "roots")
	blocked := node.start().addFile()
	node.waitForKeyCount(1)
	node.daemon.stop(t)
	node.writeDenylist(fmt.Sprintf("/ipfs/%s\n", blocked.root))
	node.start().run("routing", "reprovide")
	node.waitForKeyCount(0)
	node.connectTo(formatAddr(newHost(t))) // `provide once` needs a connection.
	node.requireFailure("is on a denylist", "provide", "once", blocked.root.String())
	node.requireFailure("is on a denylist", "routing", "provide", blocked.root.String())
}

func TestPluginSyncsBesideABlockedMFSDirectory(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "Provide.Strategy", "pinned+mfs")
	node.writeDenylist("")
	node.start().run("files", "mkdir", "/site")
	node.runWithInput("page", "files", "write", "--create", "/site/index.html")
	site, unpinned := node.run("files", "stat", "--hash", "/site"), node.addFile()
	node.run("routing", "reprovide")
	node.waitForKeyCount(3 + fileBlockCount)

	node.writeDenylist(fmt.Sprintf("/ipfs/%s\n", site))
	require.Eventually(t, func() bool { return node.newCommand("block", "stat", site).Run() != nil }, time.Minute, pollPeriod)
	node.run("pin", "rm", unpinned.root.String())
	node.run("routing", "reprovide")
	node.waitForKeyCount(2)
	node.requireFailure("blocked", "block", "get", site)
}

func TestPluginKeepsDenialsAcrossSyncsAndStrategies(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).enableAPI().start()
	denied := node.addFile()
	node.runClient("deny", denied.leaf.String())
	node.runWithInput(denied.content[:chunkSize], "block", "put")
	node.run("routing", "reprovide")
	node.waitForKeyCount(node.countBlocks() - 1)
	node.daemon.stop(t)

	node.run("config", "Provide.Strategy", "pinned")
	server := joinNewServer(t, node.start())
	node.waitForKeyCount(fileBlockCount - 1)
	server.waitForRecords(t, node.id, denied.root)
	node.requireFailure("is denied", "provide", "once", denied.leaf.String())
	node.waitForStat(`Findable: +100.00%`)
	require.Zero(t, server.countRecords(t, node.id, denied.leaf))

	node.runClient("allow", denied.leaf.String())
	node.run("routing", "reprovide")
	server.waitForRecords(t, node.id, denied.leaf)
}

func TestPluginKeepsKuboFromAnnouncingDeniedRoot(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).enableAPI().start()
	denied, other := node.addFile(), node.addFile()
	node.runClient("deny", denied.root.String())
	server := joinNewServer(t, node)
	server.waitForRecords(t, node.id, other.root)
	directory := t.TempDir()
	contentPath, carPath := filepath.Join(directory, "content"), filepath.Join(directory, "content.car")
	car, err := node.newCommand("dag", "export", denied.root.String()).Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(carPath, car, 0o600))
	require.NoError(t, os.WriteFile(contentPath, []byte(denied.content), 0o600))

	for _, arguments := range [][]string{
		{"add", "--cid-version=1", fmt.Sprint("--chunker=size-", chunkSize), contentPath},
		{"dag", "import", carPath},
		{"pin", "add", denied.root.String()},
		{"pin", "update", other.root.String(), denied.root.String()},
	} {
		node.run("pin", "rm", denied.root.String())
		// Only some of these commands fail if the provide does.
		_ = node.newCommand(append(arguments, "--fast-provide-root", "--fast-provide-wait")...).Run()
		require.Contains(t, node.run("pin", "ls", "--type=recursive"), denied.root.String(), arguments)
		require.Zero(t, server.countRecords(t, node.id, denied.root), arguments)
	}
	node.requireFailure("is denied", "add", "--cid-version=1", fmt.Sprint("--chunker=size-", chunkSize), "--fast-provide-root", "--fast-provide-wait", contentPath)
}

func TestPluginAppliesDenylistThatIsCreatedAfterTheStart(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).start()
	blocked := node.addFile()
	node.writeDenylist(fmt.Sprintf("/ipfs/%s\n", blocked.root))
	node.run("routing", "reprovide")
	require.EqualValues(t, node.countBlocks()-1, node.getProviderStats(t).Sweep.Schedule.Keys)
}
