package interop

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPluginSavesBlockThatIsAddedAgainAfterCollection(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).start()
	collected := node.addFile("--pin=false")
	node.run("repo", "gc")
	node.waitForKeyCount(node.countBlocks())
	node.runWithInput(collected.content[:chunkSize], "block", "put")
	node.waitForKeyCount(node.countBlocks())
	node.waitForStat(`Last sync: +none`)
}

func TestPluginAnnouncesBesideUnreadablePinAfterOfflineDeletion(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "Provide.Strategy", "pinned")
	intact, damaged, deleted := node.addFile(), node.addFile(), node.addFile()
	node.start().run("routing", "reprovide")
	node.daemon.stop(t)
	node.run("pin", "rm", deleted.root.String())
	node.run("repo", "gc")
	require.NoError(t, os.Remove(node.findBlockFile(damaged.root)))

	server := joinNewServer(t, node.start())
	server.waitForRecords(t, node.id, intact.root, intact.leaf)
	node.waitForStat(`Findable: +100.00%`)
	require.Zero(t, server.countRecords(t, node.id, deleted.root, deleted.leaf))
}

func TestPluginAnnouncesBesideUnreadablePinAfterChangeOfStrategy(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).start()
	intact, damaged, unpinned := node.addFile(), node.addFile(), node.addFile("--pin=false")
	node.daemon.stop(t)
	node.run("config", "Provide.Strategy", "pinned")
	require.NoError(t, os.Remove(node.findBlockFile(damaged.root)))

	server := joinNewServer(t, node.start())
	server.waitForRecords(t, node.id, intact.root, intact.leaf)
	node.waitForStat(`(?s)Findable: +100.00%.*Last sync: +failed: .*` + damaged.root.String())
	require.Zero(t, server.countRecords(t, node.id, unpinned.root, unpinned.leaf))
}
