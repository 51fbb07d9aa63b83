package interop

import (
	"crypto/rand"
	"encoding/base32"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"
)

// addBlocks imports a file of leafCount leaves, and returns its content and its root.
func (n *kuboNode) addBlocks(leafCount int, flags ...string) (content, root string) {
	var chunks strings.Builder
	for range leafCount {
		chunks.WriteString(rand.Text())
	}
	return chunks.String(), n.runWithInput(chunks.String(), append([]string{"add", "-Q", fmt.Sprint("--chunker=size-", chunkSize)}, flags...)...)
}

func TestPluginOverCapacityDoesNotBlockKubo(t *testing.T) {
	t.Parallel()
	node, source := newKuboNode(t, pluginBinary), newKuboNode(t, stockBinary).start()
	node.run("config", "--json", settingsKey, `{"MaxBandwidth": 1}`)
	node.start().connectTo(source.getAddr())
	node.addBlocks(500, "--timeout=1m")
	content, root := source.addBlocks(500)
	require.Equal(t, content, node.run("cat", "--timeout=1m", root))
	node.requireFailure("keys were refused", "add", "--fast-provide-wait", "--fast-provide-root=false", "--recursive", writeSmallFiles(t, 3))
	node.waitForStat(`(?s)not keeping up.*CIDs not saved: +[1-9]`)
	require.Regexp(t, `(?s)\nkeysweep_keeping_up 0\n.*\nkeysweep_unsaved_keys [1-9]`, node.scrapeMetrics(t))
	require.Contains(t, node.daemon.readLog(t), "new keys are not announced until a sync saves them")
	node.daemon.stop(t)

	node.run("config", "--json", settingsKey, `{}`)
	node.start().waitForKeyCount(node.countBlocks())
}

func TestPluginAnnouncesNoKeyOfPreviousStrategy(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).start()
	pinned, unpinned := node.addFile(), node.addFile("--pin=false")
	node.daemon.stop(t)

	node.run("config", "Provide.Strategy", "pinned")
	server := joinNewServer(t, node.start())
	server.waitForRecords(t, node.id, pinned.root, pinned.leaf)
	node.waitForStat(`Findable: +100.00%`)
	require.Zero(t, server.countRecords(t, node.id, unpinned.root, unpinned.leaf))
}

func TestPluginKeepsKeysOfIntactPins(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "--json", "Experimental.FilestoreEnabled", "true")
	node.run("config", "Provide.Strategy", "pinned")
	// The filestore accepts files below the repository's parent directory.
	paths, err := filepath.Glob(filepath.Join(writeSmallFiles(t, 12), "*"))
	require.NoError(t, err)
	node.start().run(append([]string{"add", "--nocopy", "--chunker=size-256"}, paths...)...)
	// With two unpinned files, the count tells their removal from that of the damaged one.
	damaged, unpinned := node.addFile(), []addedFile{node.addFile(), node.addFile()}
	const keyCount = 12*5 + 3*fileBlockCount

	require.NoError(t, os.Remove(paths[0]))
	node.run("routing", "reprovide")
	node.waitForKeyCount(keyCount)

	node.run("pin", "rm", unpinned[0].root.String(), unpinned[1].root.String())
	blockPath := node.findBlockFile(damaged.root)
	require.NoError(t, os.Rename(blockPath, blockPath+".moved"))
	node.requireFailure("listing is incomplete", "routing", "reprovide")
	node.requireFailure("listing is incomplete", "provide", "clear")
	node.waitForStat(`Last sync: +failed: .*` + damaged.root.String())
	node.waitForKeyCount(keyCount - 2*fileBlockCount)

	require.NoError(t, os.Rename(blockPath+".moved", blockPath))
	node.daemon.stop(t) // Kubo caches the absence of the block.
	node.start().run("routing", "reprovide")
	node.waitForKeyCount(keyCount - 2*fileBlockCount)
}

// findBlockFile returns the path of block in the flatfs datastore.
func (n *kuboNode) findBlockFile(block cid.Cid) string {
	name := base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(block.Hash())
	paths, err := filepath.Glob(filepath.Join(n.repoPath, "blocks", "*", name+".data"))
	require.NoError(n.t, err)
	require.Len(n.t, paths, 1)
	return paths[0]
}

// A listing starts with the daemon.
func TestPluginStopsCleanlyDuringListing(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary, "pebbleds")
	node.run("config", "Provide.Strategy", "pinned")
	node.addBlocks(60_000, "--raw-leaves=false")
	node.start().daemon.stop(t)
	require.NotContains(t, node.daemon.readLog(t), "panic")
	require.NotContains(t, node.daemon.readLog(t), "ERROR")
}

func TestPluginAnnouncesFromRestoredBackupAfterSync(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).enableAPI().start()
	kept, collected := node.addFile(), node.addFile("--pin=false")
	backupPath, dataPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(node.repoPath, "keysweep")
	node.runClient("backup", backupPath)
	node.run("repo", "gc")
	node.daemon.stop(t)
	require.NoError(t, os.RemoveAll(dataPath))
	require.NoError(t, os.Rename(backupPath, dataPath))

	server := joinNewServer(t, node.start())
	node.waitForStat(`not keeping up \(stale\)`)
	node.run("routing", "reprovide")
	server.waitForRecords(t, node.id, kept.leaf)
	node.waitForStat(`Status: +keeping up`)
	require.Zero(t, server.countRecords(t, node.id, collected.leaf))
}

func TestPluginKeepsLaterDenialsOnRestoredBackup(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).enableAPI().start()
	early, late := node.addFile(), node.addFile()
	backupPath, dataPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(node.repoPath, "keysweep")
	node.runClient("deny", early.leaf.String())
	node.runClient("backup", backupPath)
	node.runClient("deny", late.leaf.String())
	node.daemon.stop(t)
	require.NoError(t, os.RemoveAll(dataPath))
	require.NoError(t, os.Rename(backupPath, dataPath))

	require.NotContains(t, node.start().run("provide", "stat", "--enc=json"), "keysweep sync")
	server := joinNewServer(t, node)
	node.run("routing", "reprovide")
	server.waitForRecords(t, node.id, early.root, late.root)
	node.waitForStat(`Findable: +100.00%`)
	require.Zero(t, server.countRecords(t, node.id, early.leaf, late.leaf))
}

func TestPluginNamesDamagedFileAndStartsAfterRepair(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).start()
	file, dataPath := node.addFile(), filepath.Join(node.repoPath, "keysweep")
	node.daemon.stop(t)
	// Without the copy of the denials, only the operator can accept their loss.
	require.NoError(t, os.Remove(filepath.Join(node.repoPath, "keysweep-denials")))
	node.requireFailure(node.removeLastLogSegment(), "daemon")
	node.requireFailure("keysweep repair "+dataPath, "daemon")

	runCommand(t, newCommand(t.Context(), daemonBinary, "repair", dataPath), "")
	server := joinNewServer(t, node.start())
	node.run("routing", "reprovide")
	server.waitForRecords(t, node.id, file.leaf)
	node.waitForStat(`Status: +keeping up`)
}

// removeLastLogSegment damages the stopped node's keystore, and returns the name of the file.
func (n *kuboNode) removeLastLogSegment() string {
	segments, err := filepath.Glob(filepath.Join(n.repoPath, "keysweep", "keystore", "log", "*.wal"))
	require.NoError(n.t, err)
	require.NoError(n.t, os.Remove(segments[len(segments)-1]))
	return filepath.Base(segments[len(segments)-1])
}

func TestPluginRepairsDamagedKeystoreAndKeepsDenials(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).enableAPI().start()
	file := node.addFile()
	node.runClient("deny", file.leaf.String())
	node.daemon.stop(t)
	segment := node.removeLastLogSegment()

	server := joinNewServer(t, node.start())
	require.Contains(t, node.daemon.readLog(t), segment)
	server.waitForRecords(t, node.id, file.root)
	node.waitForStat(`(?s)Status: +keeping up.*Findable: +100.00%`)
	require.Zero(t, server.countRecords(t, node.id, file.leaf))
}
