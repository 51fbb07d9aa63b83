package interop

import (
	"os"
	"path/filepath"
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

func TestPluginAnnouncesNoBlockThatWasDeletedWithoutIt(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).start()
	kept, deleted := node.addFile(), node.addFile("--pin=false")
	node.daemon.stop(t)
	node.binary = stockBinary
	node.run("repo", "gc")
	node.binary = pluginBinary

	server := joinNewServer(t, node.start())
	server.waitForRecords(t, node.id, kept.root, kept.leaf)
	node.waitForStat(`Findable: +100.00%`)
	require.Zero(t, server.countRecords(t, node.id, deleted.root, deleted.leaf))
}

func TestPluginObservesEveryKindOfDeletion(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "--json", "Experimental.FilestoreEnabled", "true")
	// The filestore accepts files below the repository's parent directory.
	paths, err := filepath.Glob(filepath.Join(writeSmallFiles(t, 1), "*"))
	require.NoError(t, err)
	node.start().run("add", "--nocopy", paths[0])
	online, offline := node.addFile("--pin=false"), node.addFile("--pin=false")
	node.run("routing", "reprovide")
	keyCount := node.countBlocks()

	require.NoError(t, os.Remove(paths[0]))
	node.run("filestore", "verify", "--remove-bad-blocks")
	require.EqualValues(t, keyCount-1, node.getProviderStats(t).Sweep.Schedule.Keys)
	require.NoError(t, os.WriteFile(node.findBlockFile(online.leaf), []byte("damaged"), 0o600))
	node.run("repo", "verify", "--drop")
	require.EqualValues(t, keyCount-2, node.getProviderStats(t).Sweep.Schedule.Keys)
	node.daemon.stop(t)

	markerPath := filepath.Join(node.repoPath, "keysweep", "sync-required")
	require.NoFileExists(t, markerPath)
	require.NoError(t, os.WriteFile(node.findBlockFile(offline.leaf), []byte("damaged"), 0o600))
	node.run("repo", "verify", "--drop")
	require.NoError(t, os.Remove(markerPath))
	node.run("config", "--json", "Plugins.Plugins.keysweep.Disabled", "true")
	node.run("block", "rm", offline.root.String())
	require.FileExists(t, markerPath)
}
